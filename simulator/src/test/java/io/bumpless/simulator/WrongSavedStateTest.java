package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateExportRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    corruptState();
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

  @Test
  void exportsTheStateOfAQuorum() {
    fixture.applyNetwork(createNetwork(createProbe("a-relay", 1, "a", 0, 1, 2)));
    // Without inputs, the state stays the same.
    fixture.testbed.feed.setSubstations(List.of());
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    long expectedCrc32c = exportState(1).crc32c();

    corruptState();

    assertThat(exportState(2).crc32c()).isEqualTo(expectedCrc32c);
  }

  private StateExport exportState(long exportId) {
    Supplier<StateExport> export =
        () ->
            fixture.testbed.callLeader(
                service ->
                    service
                        .getStateService()
                        .startExport("operator", new StateExportRequest(exportId, "a-relay")));
    fixture.testbed.waitUntil(() -> export.get().isReady(), () -> "the export is not ready");
    return export.get();
  }

  private void corruptState() {
    fixture
        .simulation
        .getNode("worker-0")
        .execute(new MemoryFaults(fixture.testbed, "worker-0")::corruptState);
  }

  private Map<String, List<Integer>> recordRestorePointDigests() {
    Map<String, List<Integer>> digestsByWorker = new TreeMap<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (message instanceof WorkerReport.Status status) {
                status.checkpoints().stream()
                    .filter(checkpoint -> SavedStateId.isReserved(checkpoint.streamIds()[0]))
                    .forEach(
                        checkpoint ->
                            digestsByWorker
                                .computeIfAbsent(sender, _ -> new ArrayList<>())
                                .add(checkpoint.digests()[0]));
              }
              return true;
            });
    return digestsByWorker;
  }
}
