package io.bumpless.rig.run;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.Trigger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Fires each event of a scenario once, on the timer thread. Events at one time fire in file order.
 */
final class EventScheduler {
  private final List<Scenario.Event> waitingEvents;
  private final BackgroundTasks tasks;
  private final Consumer<Action> executor;

  EventScheduler(List<Scenario.Event> events, BackgroundTasks tasks, Consumer<Action> executor) {
    this.waitingEvents = new ArrayList<>(events);
    this.tasks = tasks;
    this.executor = executor;
  }

  void scheduleTimedEvents(long warmupEndUs) {
    scheduleEvents(trigger -> trigger instanceof Trigger.AtTime, warmupEndUs);
  }

  /** Schedules the events that wait for {@code state} or an earlier one. */
  void handleTransition(String changeId, ChangeState state) {
    scheduleEvents(
        trigger ->
            trigger instanceof Trigger.OnChange condition
                && condition.changeId().equals(changeId)
                && (state.isFinal() || state.compareTo(condition.state()) >= 0),
        WallClock.getUnixUs());
  }

  private synchronized void scheduleEvents(Predicate<Trigger> isMet, long baseUs) {
    Map<Long, List<Scenario.Event>> eventsByDelayUs =
        waitingEvents.stream()
            .filter(event -> isMet.test(event.trigger()))
            .collect(
                Collectors.groupingBy(
                    event -> event.trigger().delayUs(), TreeMap::new, Collectors.toList()));
    waitingEvents.removeIf(event -> isMet.test(event.trigger()));
    eventsByDelayUs.forEach(
        (delayUs, events) ->
            tasks.runAt(
                baseUs + delayUs,
                "firing an event",
                () -> events.forEach(event -> executor.accept(event.action()))));
  }
}
