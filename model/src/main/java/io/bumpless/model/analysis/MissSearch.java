package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks for a schedule that really misses a deadline, where the bound only says that one might.
 *
 * <p>The bound lets a long step delay a path at each visit to one of its workers, so it exceeds the
 * deadline for some networks that meet it. See journal/schedulability.md.
 */
final class MissSearch {
  private static final int MIN_SCENARIO_COUNT = 4;
  private static final int MAX_SCENARIO_COUNT = 256;

  /** Limits the time of a search on a large network. */
  private static final int MAX_STEP_COUNT = 240_000;

  /**
   * A simulated cycle must leave this much of its deadline, for the schedules that were not tried.
   */
  private static final int RESERVE_PERCENT = 10;

  private static final long SEED = 1;

  /** The cycle with the least margin in one schedule. */
  record Outcome(String substation, long marginUs) {}

  /**
   * Worst-case durations. Each group is sealed as late as possible, except with {@code
   * earlyProbability}: then it may run ahead and block the previous tick of other groups.
   */
  private static final class WorstCase implements Scenario {
    private final Map<String, Long> sealedTimesUs = new HashMap<>();
    private final RandomGenerator random;
    private final double earlyProbability;
    private final String lostWorker;

    WorstCase(RandomGenerator random, double earlyProbability, String lostWorker) {
      this.random = random;
      this.earlyProbability = earlyProbability;
      this.lostWorker = lostWorker;
    }

    @Override
    public long getSealedUs(SubstationSpec substation, int tick, long latestUs) {
      return sealedTimesUs.computeIfAbsent(
          tick + " " + Objects.requireNonNullElse(substation.group(), substation.name()),
          _ -> random.nextDouble() < earlyProbability ? random.nextLong(latestUs) : latestUs);
    }

    @Override
    public long getDurationUs(long worstCaseUs) {
      return worstCaseUs;
    }

    @Override
    public boolean isLost(String worker) {
      return worker.equals(lostWorker);
    }
  }

  private MissSearch() {}

  /** Describes a schedule in which a cycle misses its deadline or comes close, if one is found. */
  static Optional<String> findMiss(Workload workload) {
    long deadlineUs = workload.graphs().getLast().getMode().timing().deadlineUs();
    return simulateSchedules(workload)
        .filter(outcome -> outcome.marginUs() < deadlineUs * RESERVE_PERCENT / 100)
        .findFirst()
        .map(
            outcome ->
                "a simulated cycle of substation %s takes %s, and must leave %d%% of its deadline"
                    .formatted(
                        outcome.substation(),
                        CycleBound.formatDuration(deadlineUs - outcome.marginUs()),
                        RESERVE_PERCENT));
  }

  /** Lazily runs a fixed series of adverse schedules. */
  static Stream<Outcome> simulateSchedules(Workload workload) {
    List<JobGraph> ticks = workload.listTicks(2);
    long stepCount =
        ticks.stream()
            .flatMap(graph -> graph.getComponents().stream())
            .mapToLong(replicas -> replicas.jobs.size())
            .sum();
    int scenarioCount =
        Math.clamp(MAX_STEP_COUNT / stepCount, MIN_SCENARIO_COUNT, MAX_SCENARIO_COUNT);
    RandomGenerator random = new SplittableRandom(SEED);
    return IntStream.range(0, scenarioCount)
        .mapToObj(
            index -> {
              String lostWorker =
                  workload.workers().get(index / 2 % workload.workers().size()).name;
              double earlyProbability =
                  index < 2 * workload.workers().size() && index % 2 == 0 ? 0 : 0.5;
              Scenario scenario = new WorstCase(random, earlyProbability, lostWorker);
              Map<String, Long> marginsUs =
                  ScheduleSimulation.computeMarginsUs(workload.costs(), ticks, scenario);

              Map.Entry<String, Long> worst =
                  Collections.min(marginsUs.entrySet(), Map.Entry.comparingByValue());
              return new Outcome(worst.getKey(), worst.getValue());
            });
  }
}
