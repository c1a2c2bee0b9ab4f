package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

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

  /** Returns true if a simulated cycle misses its deadline, or comes close to it. */
  static boolean findsMiss(Workload workload) {
    Timing timing = workload.graphs().getLast().getMode().timing();
    return findLeastMarginUs(workload) < timing.deadlineUs() * RESERVE_PERCENT / 100;
  }

  /** Returns the least margin of any cycle in a fixed series of adverse schedules. */
  static long findLeastMarginUs(Workload workload) {
    List<JobGraph> ticks = workload.listTicks(2);
    long stepCount =
        ticks.stream()
            .flatMap(graph -> graph.getComponents().stream())
            .mapToLong(replicas -> replicas.jobs.size())
            .sum();
    int scenarioCount =
        Math.clamp(MAX_STEP_COUNT / stepCount, MIN_SCENARIO_COUNT, MAX_SCENARIO_COUNT);
    RandomGenerator random = new SplittableRandom(SEED);
    long marginUs = Long.MAX_VALUE;
    for (int index = 0; index < scenarioCount; index++) {
      String lostWorker = workload.workers().get(index / 2 % workload.workers().size()).name;
      double earlyProbability = index < 2 * workload.workers().size() && index % 2 == 0 ? 0 : 0.5;
      Scenario scenario = new WorstCase(random, earlyProbability, lostWorker);
      Map<String, Long> marginsUs =
          ScheduleSimulation.computeMarginsUs(workload.costs(), ticks, scenario);
      marginUs = Math.min(marginUs, Collections.min(marginsUs.values()));
    }
    return marginUs;
  }
}
