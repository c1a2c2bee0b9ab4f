package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateExportRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker's wrong state becomes no saved state. */
class WrongSavedStateTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsTheRightRestorePointWhileTheThirdReplicaIsDown(boolean isRemoved) {
    ComponentSpec relay =
        new ComponentSpec(createProbe("a-relay", 1, "a").definition(), 1, List.of("worker-1"));
    fixture.applyNetwork(createNetwork(relay, createProbe("estimator", 1, "a", 0, 1, 2)));
    Map<String, List<Integer>> digestsByWorker = recordRestorePointDigests();
    fixture.simulation.getNode("worker-2").crash();
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    ChangeRequest change =
        new ChangeRequest(
            "change",
            isRemoved
                ? createNetwork(relay)
                : createNetwork(relay, createProbe("estimator", 2, "a", 0, 1, 2)),
            null,
            true,
            "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", change));
    fixture.runSeconds(5);

    fixture.testbed.callLeader(service -> service.commitChange("operator", change.id()));
    corruptState("worker-0");
    ChangeStatus applied =
        fixture.testbed.awaitChange(service -> service.submitChange("operator", change));
    fixture.waitForCutAfter(applied.activationTick());
    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(10);

    int expectedDigest = requireNonNull(digestsByWorker.get("worker-1")).getFirst();
    assertThat(digestsByWorker.get("worker-0")).first().isNotEqualTo(expectedDigest);
    assertThat(digestsByWorker.values())
        .hasSize(3)
        .allSatisfy(digests -> assertThat(digests).last().isEqualTo(expectedDigest));
  }

  @ParameterizedTest
  @CsvSource({"worker-0, worker-1", "worker-1, worker-0"})
  void recomputesARestorePointOnWhichTwoReplicasDiffer(String wrongWorker, String correctWorker) {
    ComponentSpec relay =
        new ComponentSpec(createProbe("a-relay", 1, "a").definition(), 1, List.of("worker-2"));
    ComponentSpec pair =
        new ComponentSpec(
            createProbe("estimator", 1, "a").definition(), 2, List.of("worker-0", "worker-1"));
    fixture.applyNetwork(createNetwork(relay, pair));
    Map<String, List<Integer>> digestsByWorker = recordRestorePointDigests();
    ChangeRequest change = new ChangeRequest("change", createNetwork(relay), null, true, "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", change));
    fixture.runSeconds(5);

    fixture.testbed.callLeader(service -> service.commitChange("operator", change.id()));
    corruptState(wrongWorker);
    fixture.runSeconds(20);

    int expectedDigest = requireNonNull(digestsByWorker.get(correctWorker)).getFirst();
    assertThat(digestsByWorker.get(wrongWorker)).first().isNotEqualTo(expectedDigest);
    assertThat(digestsByWorker.values())
        .allSatisfy(digests -> assertThat(digests).last().isEqualTo(expectedDigest));
  }

  @Test
  void refusesTheIdOfAnotherComponentsExport() {
    fixture.applyNetwork(
        createNetwork(
            createProbe("a-relay", 1, "a", 0, 1, 2), createProbe("estimator", 1, "a", 0, 1, 2)));
    fixture.runSeconds(1);
    exportState(1);

    List<String> answers = new ArrayList<>();
    fixture.testbed.cluster.callManagers(
        service -> {
          var _ =
              service
                  .getStateService()
                  .startExport("operator", new StateExportRequest(1, "estimator"))
                  .whenComplete((export, failure) -> answers.add(export + " " + failure));
        });
    fixture.runSeconds(1);

    assertThat(answers).anyMatch(answer -> answer.contains("use a new id"));
  }

  @Test
  void completesTheLargestNumberOfConcurrentExports() {
    fixture.applyNetwork(createNetwork(createProbe("a-relay", 1, "a", 0, 1, 2)));
    fixture.runSeconds(1);

    fixture.testbed.callLeader(
        service ->
            CompletableFuture.allOf(
                    LongStream.rangeClosed(1, 64)
                        .mapToObj(id -> new StateExportRequest(id, "a-relay"))
                        .map(request -> service.getStateService().startExport("operator", request))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true));

    LongStream.rangeClosed(1, 64)
        .forEach(id -> assertThat(exportState(id).sizeBytes()).isPositive());
  }

  @Test
  void exportsTheStateOfAQuorum() {
    fixture.applyNetwork(createNetwork(createProbe("a-relay", 1, "a", 0, 1, 2)));
    // Without inputs, the state stays the same.
    fixture.testbed.feed.setSubstations(List.of());
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    long expectedCrc32c = exportState(1).crc32c();

    corruptState("worker-0");

    assertThat(exportState(2).crc32c()).isEqualTo(expectedCrc32c);
  }

  private StateExport exportState(long exportId) {
    fixture.testbed.waitUntil(
        () -> startExport(exportId, "a-relay").isReady(), () -> "the export is not ready");
    return startExport(exportId, "a-relay");
  }

  private StateExport startExport(long exportId, String component) {
    StateExportRequest request = new StateExportRequest(exportId, component);
    return fixture.testbed.callLeader(
        service -> service.getStateService().startExport("operator", request));
  }

  private void corruptState(String worker) {
    fixture
        .simulation
        .getNode(worker)
        .execute(new MemoryFaults(fixture.testbed, worker)::corruptState);
  }

  private Map<String, List<Integer>> recordRestorePointDigests() {
    Map<String, List<Integer>> digestsByWorker = new TreeMap<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            new StatusFilter(
                (sender, status) -> {
                  status.checkpoints().stream()
                      .filter(checkpoint -> SavedStateId.isReserved(checkpoint.streamIds()[0]))
                      .forEach(
                          checkpoint ->
                              digestsByWorker
                                  .computeIfAbsent(sender, _ -> new ArrayList<>())
                                  .add(checkpoint.digests()[0]));
                  return true;
                }));
    return digestsByWorker;
  }
}
