package io.bumpless.model.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Networks;
import io.bumpless.model.PlacedNetworks;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.placement.Placement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResponseTimesPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 600);
  private static final int[] RATES_HZ = {20, 60, 200};

  @Test
  void noScheduleWithShorterStepsOrALostWorkerExceedsTheBound() {
    int boundedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int workerCount = random.nextInt(1, 10);
      Topology topology = Networks.createTopology(workerCount, 2_000L * random.nextInt(3));
      CostModel costs = new CostModel(topology);
      int rateHz = RATES_HZ[random.nextInt(RATES_HZ.length)];
      Timing timing = new Timing(rateHz, 100_000, random.nextLong(1_200_000 / rateHz));
      Mode mode =
          new RandomModes(random, workerCount)
              .createGraph(timing, workerCount >= 6 && seed % 2 == 0);
      ResponseTimes bounds = new ModeAnalysis(topology, mode).computeSteadyTimes();
      if (!bounds.isConverged() || bounds.getMaxLoadUs() > CostModel.getPeriodUs(timing)) {
        continue;
      }
      boundedCount++;
      for (int lostIndex = 0; lostIndex < 10; lostIndex++) {
        Map<String, Long> marginsUs =
            new ScheduleSimulation(costs, mode, "w" + lostIndex, random).computeMarginsUs();
        if (lostIndex >= workerCount) {
          assertThat(marginsUs).hasSameSizeAs(mode.substations());
        }
        for (Map.Entry<String, Long> margin : marginsUs.entrySet()) {
          assertThat(bounds.indexMarginsUs().get(margin.getKey()))
              .as("seed %d, substation %s", seed, margin.getKey())
              .isLessThanOrEqualTo(margin.getValue());
        }
      }
    }
    assertThat(boundedCount).isGreaterThan(SEED_COUNT * 9 / 10);
  }

  @Test
  void sharedScheduleAtHighUtilizationKeepsToItsBound() {
    Topology topology = Networks.createTopology(45, 15_000);
    Placement.Result placed =
        Placement.planInitialNetwork(topology, PlacedNetworks.createGrid(4, 500));

    checkSimulatedMargins(topology, placed.mode());
  }

  @Test
  void workerWithHundredsOfJobsKeepsToItsRoundedBound() {
    Topology topology = Networks.createTopology(3, 0);
    Random random = new Random(1);
    Mode scattered =
        PlacedNetworks.createGrid(4, 40)
            .mapTasks(
                task -> {
                  String[] inputs = task.inputs().toArray(String[]::new);
                  return PlacedNetworks.createTask(
                          Networks.createComponent(task.name(), task.wcetUs(), 1, inputs))
                      .withSchedule(List.of("w" + random.nextInt(3)), random.nextLong(5_000));
                });

    checkSimulatedMargins(topology, scattered);
  }

  private static void checkSimulatedMargins(Topology topology, Mode mode) {
    ResponseTimes bounds = new ModeAnalysis(topology, mode).computeSteadyTimes();
    assertThat(bounds.isConverged()).isTrue();
    Map<String, Long> boundsUs = bounds.indexMarginsUs();
    for (int seed = 0; seed < 6; seed++) {
      Map<String, Long> marginsUs =
          new ScheduleSimulation(new CostModel(topology), mode, "w" + (3 + seed), new Random(seed))
              .computeMarginsUs();

      assertThat(marginsUs)
          .hasSameSizeAs(mode.substations())
          .allSatisfy(
              (name, marginUs) -> assertThat(boundsUs.get(name)).isLessThanOrEqualTo(marginUs));
    }
  }
}
