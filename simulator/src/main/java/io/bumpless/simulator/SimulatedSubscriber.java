package io.bumpless.simulator;

import io.bumpless.client.subscription.SubscriptionEvent;
import io.bumpless.client.subscription.SubscriptionRole;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Plays a historian through the production client, and records its events. */
final class SimulatedSubscriber implements SubscriptionRole.Listener {
  private final List<SubscriptionEvent> events = new ArrayList<>();
  private boolean isReading = true;

  SimulatedSubscriber(Testbed testbed, String node, List<String> components, Duration every) {
    testbed
        .simulation
        .addNode(
            node,
            environment ->
                new SubscriptionRole(
                    environment, () -> testbed.getNames(NodeRole.GATEWAY), components, every, this))
        .start();
  }

  /** While it does not read, its queue is full. */
  void setReading(boolean isReading) {
    this.isReading = isReading;
  }

  <T extends SubscriptionEvent> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns a check that each output so far is that of the sequential interpreter. */
  HistoryChecker.TickCheck createCheck() {
    Map<Long, List<SubscriptionEvent.Output>> outputsByTick =
        listEvents(SubscriptionEvent.Output.class).stream()
            .collect(Collectors.groupingBy(SubscriptionEvent.Output::tick));
    return (tick, reference) -> {
      for (SubscriptionEvent.Output output : outputsByTick.getOrDefault(tick, List.of())) {
        Value expected = reference.getOutput(output.component());
        if (expected.kind() != (output.hasFailed() ? ValueKind.FAILED : ValueKind.PRESENT)
            || !Arrays.equals(expected.copyPayload(), output.payload())) {
          throw new AssertionError("P6: a subscriber got a wrong output: " + output);
        }
      }
    };
  }

  @Override
  public boolean offerEvents(List<SubscriptionEvent> offered) {
    return isReading && events.addAll(offered);
  }
}
