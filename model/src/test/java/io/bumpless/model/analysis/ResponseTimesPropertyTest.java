package io.bumpless.model.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Networks;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ResponseTimesPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("analysis.seedCount", 1_000);
  private static final int SCENARIO_COUNT = 10;
  private static final int[] RATES_HZ = {20, 60, 200};

  @Test
  void noSimulatedResponseTimeExceedsItsBound() {
    int boundedCount = 0;
    int pipelinedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      int workerCount = random.nextInt(1, 8);
      Workload workload = createWorkload(random, workerCount);
      ResponseTimes times = ResponseTimes.compute(workload);
      if (!times.isBounded()) {
        continue;
      }
      boundedCount++;
      if (times.cycles().stream().anyMatch(cycle -> cycle.boundUs() > 3 * times.periodUs())) {
        pipelinedCount++;
      }
      Map<String, Long> boundMarginsUs = new HashMap<>();
      times
          .cycles()
          .forEach(
              cycle -> boundMarginsUs.merge(cycle.substation(), cycle.getMarginUs(), Math::min));
      for (int index = 0; index < SCENARIO_COUNT; index++) {
        Map<String, Long> marginsUs =
            ScheduleSimulation.computeMarginsUs(
                workload.costs(), workload.listTicks(4), new RandomScenario(random, workerCount));
        assertThat(
                marginsUs.keySet().stream()
                    .filter(name -> marginsUs.get(name) < boundMarginsUs.get(name)))
            .as("substations over their bound with seed=%d", seed)
            .isEmpty();
      }
    }
    assertThat(boundedCount).isGreaterThan(SEED_COUNT / 2);
    assertThat(pipelinedCount).isGreaterThan(SEED_COUNT / 50);
    System.out.printf(
        "%d bounded workloads, %d longer than three periods%n", boundedCount, pipelinedCount);
  }

  @Test
  void boundOfAGridIsWithinHalfAgainItsWorstSimulatedCycle() {
    DoubleSummaryStatistics ratios = new DoubleSummaryStatistics();
    DoubleSummaryStatistics ratiosAfterSealing = new DoubleSummaryStatistics();
    for (int seed = 0; seed < 12; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      int workerCount = random.nextInt(4, 13);
      Mode grid =
          new RandomModes(random, workerCount)
              .createGrid(random.nextInt(2, 9), random.nextInt(2, 4));
      CostModel costs = new CostModel(Networks.createTopology(workerCount, 0));
      Workload workload = Workload.create(costs, List.of(grid), Set.of(), true);
      long boundUs = grid.timing().deadlineUs() - ResponseTimes.compute(workload).getMarginUs();
      long simulatedUs =
          grid.timing().deadlineUs()
              - MissSearch.simulateSchedules(workload)
                  .mapToLong(MissSearch.Outcome::marginUs)
                  .min()
                  .orElseThrow();
      long sealedUs = costs.getSealedUs(grid.timing());
      ratios.accept((double) boundUs / simulatedUs);
      ratiosAfterSealing.accept((double) (boundUs - sealedUs) / (simulatedUs - sealedUs));
    }
    System.out.printf("bound / simulated: %s; after sealing: %s%n", ratios, ratiosAfterSealing);
    assertThat(ratios.getMin()).isGreaterThanOrEqualTo(1);
    assertThat(ratios.getMax()).isLessThanOrEqualTo(1.5);
  }

  @Test
  void deadlinesAreProvenAtTheReportedInputWait() {
    int conditionalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      int workerCount = random.nextInt(1, 8);
      CostModel costs = new CostModel(Networks.createTopology(workerCount, 0));
      Mode mode = new RandomModes(random, workerCount).createGraph(Networks.TIMING);
      ResponseTimes times =
          ResponseTimes.compute(Workload.create(costs, List.of(mode), Set.of(), true));
      long waitUs = times.getProvenInputWaitUs(mode.timing());
      if (!times.isSchedulable() && waitUs >= 0) {
        conditionalCount++;
        Timing timing = new Timing(mode.timing().rateHz(), mode.timing().deadlineUs(), waitUs);
        Mode earlier = new Mode(timing, mode.substations(), mode.tasks());
        assertThat(
                ResponseTimes.compute(Workload.create(costs, List.of(earlier), Set.of(), true))
                    .getMarginUs())
            .as("margin with seed=%d", seed)
            .isNotNegative();
      }
    }
    assertThat(conditionalCount).isGreaterThan(SEED_COUNT / 50);
  }

  private static Workload createWorkload(RandomGenerator random, int workerCount) {
    int rateHz = RATES_HZ[random.nextInt(RATES_HZ.length)];
    RandomModes generator = new RandomModes(random, workerCount);
    List<Mode> modes = new ArrayList<>();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      modes.add(
          generator.createGraph(new Timing(rateHz, 100_000, random.nextLong(1_500_000 / rateHz))));
    }
    return Workload.create(
        new CostModel(
            Networks.createTopology(
                workerCount, random.nextBoolean() ? 0 : random.nextLong(5_000))),
        List.of(
            modes.getFirst().addHostsOf(modes.getLast()),
            modes.getLast().addHostsOf(modes.getFirst())),
        Set.of("w0"),
        random.nextBoolean());
  }
}
