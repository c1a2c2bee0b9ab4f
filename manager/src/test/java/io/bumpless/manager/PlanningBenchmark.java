package io.bumpless.manager;

import static io.bumpless.manager.ManagerBenchmark.getName;
import static io.bumpless.manager.ManagerBenchmark.measureCpuMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the leader's CPU time for planning edits of one component among 24,000: {@code
 * scripts/test PlanningBenchmark}. Each edit is applied before the next is planned.
 */
class PlanningBenchmark {
  private static final int SUBSTATION_COUNT = 4_000;
  private static final int AREA_SIZE = 20;
  private static final int REPEAT_COUNT = 4;

  private final Map<String, List<Long>> timesMs = new LinkedHashMap<>();

  @ParameterizedTest
  @CsvSource({"12, false", "12, true", "300, true"})
  void measureCpuTime(int workerCount, boolean isConnected) {
    ManagerFixture cluster = new ManagerFixture(workerCount);
    ManagerBenchmark.createGrid(cluster.network, SUBSTATION_COUNT);
    if (isConnected) {
      connectAreas(cluster.network);
    }
    cluster.applyChange("initial");
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      String name = getName(0, AREA_SIZE * repeat);
      measureEdit(cluster, "version", network -> network.getComponent(name).version = "2");
      measureEdit(cluster, "wcet", network -> network.getComponent(name).wcetUs++);
      measureEdit(cluster, "addition", network -> network.addComponent("after-" + name, name));
    }
    System.out.printf("workers=%d connected=%b plan_ms=%s%n", workerCount, isConnected, timesMs);
  }

  private void measureEdit(ManagerFixture cluster, String kind, Consumer<TestNetwork> edit) {
    List<Long> samplesMs = timesMs.computeIfAbsent(kind, _ -> new ArrayList<>());
    Network base = cluster.network.build();
    edit.accept(cluster.network);
    ChangeRequest request =
        new ChangeRequest(kind + samplesMs.size(), cluster.network.build(), null, false, "")
            .withBase(base)
            .withoutUneditedEntries();
    // The assignments of the previous change are not part of the measurement.
    cluster.runSeconds(1);
    samplesMs.add(measureCpuMs(() -> previewChange(cluster, request)));
    cluster.awaitResult(cluster.service.submitChange(ManagerFixture.USER, request));
    cluster.awaitState(request.id(), ChangeState.APPLIED);
  }

  private static void previewChange(ManagerFixture cluster, ChangeRequest request) {
    assertThat(
            cluster
                .awaitResult(cluster.service.previewChange(ManagerFixture.USER, request))
                .plan()
                .refusals())
        .isEmpty();
  }

  /** Adds a component that reads every area, and feeds one substation of each. */
  private static void connectAreas(TestNetwork network) {
    int[] firstIndexes =
        IntStream.iterate(0, index -> index < SUBSTATION_COUNT, index -> index + AREA_SIZE)
            .toArray();
    network.addComponent("wide-area", "");
    network.getComponent("wide-area").inputs =
        IntStream.of(firstIndexes).mapToObj(index -> getName(2, index)).toList();
    for (int index : firstIndexes) {
      network.getComponent(getName(3, index)).inputs = List.of(getName(2, index), "wide-area");
    }
  }
}
