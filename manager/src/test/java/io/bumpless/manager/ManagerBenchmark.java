package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the leader's CPU time on large grids: {@code scripts/test ManagerBenchmark}. The times
 * include the fake nodes, which run on the same thread.
 */
class ManagerBenchmark {
  private static final int REGION_SUBSTATION_COUNT = 20;
  private static final int STAGE_COUNT = 6;
  private static final int REPEAT_COUNT = 5;

  @ParameterizedTest
  @CsvSource({"400, 6", "4000, 60", "4000, 1000"})
  void measureCpuTime(int substationCount, int workerCount) {
    ManagerFixture cluster = new ManagerFixture(workerCount);
    createGrid(cluster.network, substationCount);
    long initialMs = measureCpuMs(() -> cluster.applyChange("initial"));
    var _ = cluster.takeCheckpoint();
    List<Long> planMs = new ArrayList<>();
    List<Long> applyMs = new ArrayList<>();
    List<Long> idleMs = new ArrayList<>();
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      String version = "version-" + repeat;
      for (int index = 0; index < 50; index++) {
        cluster.network.getComponent(getName(1, 4 * index)).version = version;
      }
      Network network = cluster.network.build();
      planMs.add(
          measureCpuMs(
              () ->
                  assertThat(
                          cluster
                              .awaitResult(cluster.service.planChange(network))
                              .changedComponents())
                      .hasSize(50)));
      applyMs.add(measureCpuMs(() -> cluster.applyChange(version)));
      idleMs.add(measureCpuMs(() -> cluster.runSeconds(4)) / 4);
    }
    System.out.printf(
        "components=%d workers=%d initial_ms=%d plan_ms=%s apply_ms=%s idle_ms_per_s=%s%n",
        cluster.network.components.size(), workerCount, initialMs, planMs, applyMs, idleMs);
  }

  /** Each substation has a chain of stages. In each region, one component joins all the chains. */
  static void createGrid(TestNetwork network, int substationCount) {
    createGrid(network, substationCount, false);
  }

  /** If {@code isConnected}, one further component joins all regions in the same tick. */
  static void createGrid(TestNetwork network, int substationCount, boolean isConnected) {
    network.substations.clear();
    network.components.clear();
    for (int index = 0; index < substationCount; index++) {
      String substation = "sub-" + index;
      int firstIndex = index - index % REGION_SUBSTATION_COUNT;
      network.substations.put(
          substation, new SubstationSpec(substation, getName(STAGE_COUNT - 1, index), null));
      network.addComponent(getName(0, index), substation);
      for (int stage = 1; stage < STAGE_COUNT; stage++) {
        network.addComponent(
            getName(stage, index), getName(stage - 1, stage == 3 ? firstIndex : index));
      }
      network.getComponent(getName(2, firstIndex)).inputs =
          IntStream.rangeClosed(firstIndex, index).mapToObj(member -> getName(1, member)).toList();
    }
    if (isConnected) {
      network.addComponent("wide-area", "");
      List<Integer> firstIndexes =
          IntStream.iterate(
                  0, index -> index < substationCount, index -> index + REGION_SUBSTATION_COUNT)
              .boxed()
              .toList();
      network.getComponent("wide-area").inputs =
          firstIndexes.stream().map(index -> getName(2, index)).toList();
      firstIndexes.forEach(
          index ->
              network.getComponent(getName(3, index)).inputs =
                  List.of(getName(2, index), "wide-area"));
    }
  }

  static String getName(int stage, int substationIndex) {
    return "stage-" + stage + "-" + substationIndex;
  }

  static long measureCpuMs(Runnable action) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1_000_000;
  }
}
