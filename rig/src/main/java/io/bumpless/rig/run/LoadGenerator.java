package io.bumpless.rig.run;

import static java.util.Objects.requireNonNull;

import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.feed.Feed;
import io.bumpless.rig.history.CycleRecorder;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Sends every input at its time, whatever became of earlier ones. If it falls behind, it sends the
 * overdue inputs at once, and the delay counts against their cycles.
 */
final class LoadGenerator {
  /** Payloads are generated this long before their tick, so that sending starts on time. */
  private static final long PREPARATION_US = 5_000;

  /** Send times are rounded down to a multiple of this, to bound wake-ups under jitter. */
  private static final long SEND_RESOLUTION_US = 250;

  private final Scenario scenario;
  private final FeedRoster roster;
  private final CycleRecorder recorder;
  private final Consumer<List<SensorInput>> sender;
  private final NavigableMap<Long, List<SensorInput>> inputsBySendTimeUs = new TreeMap<>();

  LoadGenerator(
      Scenario scenario,
      FeedRoster roster,
      CycleRecorder recorder,
      Consumer<List<SensorInput>> sender) {
    this.scenario = scenario;
    this.roster = roster;
    this.recorder = recorder;
    this.sender = sender;
  }

  /** Returns once the last input of {@code period} is sent. */
  void sendLoad(LoadPeriod period) throws InterruptedException {
    for (long tick = period.firstTick(); tick <= period.lastTick(); tick++) {
      long preparationUs = scenario.getTiming().getStartUs(tick) - PREPARATION_US;
      sendInputsBefore(preparationUs);
      WallClock.sleepUntil(preparationUs);
      prepareTick(tick, tick - period.firstTick());
    }
    sendInputsBefore(Long.MAX_VALUE);
  }

  private void prepareTick(long tick, long tickIndex) {
    Timing timing = scenario.getTiming();
    List<String> substations = roster.getSubstations();
    Set<String> unsentSubstations = new HashSet<>();
    for (String substation : substations) {
      Feed.Sample sample =
          scenario
              .getFeed(substation)
              .createSample(scenario.seed(), substation, tickIndex, timing.rateHz());
      if (sample.isDropped()) {
        unsentSubstations.add(substation);
        continue;
      }
      long sendTimeUs =
          timing.getStartUs(tick) + sample.delayUs() / SEND_RESOLUTION_US * SEND_RESOLUTION_US;
      List<SensorInput> inputs =
          inputsBySendTimeUs.computeIfAbsent(sendTimeUs, _ -> new ArrayList<>());
      inputs.add(new SensorInput(substation, tick, sample.payload()));
      if (sample.isDuplicated()) {
        inputs.add(inputs.getLast());
      }
    }
    recorder.openTick(tick, substations, unsentSubstations);
  }

  private void sendInputsBefore(long endUs) throws InterruptedException {
    while (!inputsBySendTimeUs.isEmpty() && inputsBySendTimeUs.firstKey() < endUs) {
      WallClock.sleepUntil(inputsBySendTimeUs.firstKey());
      sender.accept(requireNonNull(inputsBySendTimeUs.pollFirstEntry()).getValue());
    }
  }
}
