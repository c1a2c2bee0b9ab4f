package io.bumpless.simulator;

import static io.bumpless.simulator.SavedStateFixture.COMPONENT;
import static io.bumpless.simulator.SavedStateFixture.createNetwork;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StateService;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Exports, imports and restore points on the production roles, against the sequential interpreter.
 */
class SavedStateTest {
  /** More than two chunks. */
  private static final long STATE_BYTES = 2_500_000;

  private static final Network NETWORK = createNetwork(COMPONENT, 1, 0, STATE_BYTES, 3);

  private final SavedStateFixture fixture = new SavedStateFixture(1);

  @Test
  void exportsTheExactStateOfOneTickToASlowReader() {
    startNetwork(NETWORK);
    runSeconds(6);
    StateExport export = fixture.createExport();
    Iterator<SimulatedNode> managers = fixture.getNodes(NodeRole.MANAGER).iterator();

    byte[] snapshot =
        fixture.downloadExport(
            export,
            () -> {
              SimulatedNode manager = managers.next();
              manager.crash();
              runSeconds(8);
              manager.start();
            });

    fixture.runBeforeTick(
        export.tick() + 1,
        interpreter -> {
          State expected = interpreter.getState(COMPONENT);
          // Only workers maintain the history hash.
          try (State exported = StateCopies.restoreState(snapshot)) {
            expected.setHistoryHash(exported.getHistoryHash());
          }
          assertThat(Arrays.mismatch(snapshot, StateCopies.copyToBytes(expected))).isEqualTo(-1);
        });
    assertThat(fixture.checkHistory()).isZero();
  }

  @Test
  void replacesTheStateOfARunningComponentWithoutALateCycle() {
    byte[] snapshot = startAndExport(NETWORK);

    ChangeStatus change =
        fixture.applyNetwork(NETWORK, Map.of(COMPONENT, fixture.importSnapshot(snapshot)), false);

    fixture.expectState(change, COMPONENT, () -> snapshot);
    assertThat(fixture.checkHistory()).isZero();
  }

  @Test
  void transfersSnapshotsOverALossyNetwork() {
    startNetwork(NETWORK);
    fixture
        .simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 5_000_000, 0.05, 0.1));
    // The replicas vote on an export, and a lost request costs one of its three attempts.
    byte[] snapshot = fixture.downloadExport(fixture.createExport(Duration.ofSeconds(5)), () -> {});

    ChangeStatus change =
        fixture.applyNetwork(NETWORK, Map.of(COMPONENT, fixture.importSnapshot(snapshot)), false);

    fixture.expectState(change, COMPONENT, () -> snapshot);
    fixture.checkHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void recoversFromADeletedImportAfterAPowerLossAndALostDisk(int wipedIndex) {
    byte[] snapshot = startAndExport(NETWORK);
    long importId = fixture.importSnapshot(snapshot);
    ChangeStatus change =
        fixture.applyNetwork(
            createNetwork("successor", 1, 0, STATE_BYTES, 1), Map.of("successor", importId), false);
    fixture.callStateService(service -> service.deleteImport("operator", importId));

    List<SimulatedNode> workers = fixture.getNodes(NodeRole.WORKER);
    workers.forEach(SimulatedNode::crash);
    workers.get(wipedIndex).setStorage(new MemoryStorage());
    runSeconds(2);
    workers.forEach(SimulatedNode::start);

    fixture.expectState(change, "successor", () -> snapshot);
    fixture.checkHistory();
  }

  @Test
  void doesNotCommitWhileTheImportIsOnOneDisk() {
    byte[] snapshot = startAndExport(NETWORK);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) ->
                sender.equals(receiver) || !(message instanceof TransferMessage.Chunk));

    ChangeStatus change =
        fixture.applyNetwork(NETWORK, Map.of(COMPONENT, fixture.importSnapshot(snapshot)), false);

    assertThat(change.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(change.reason()).contains("is on 1 of 2 required disks");
  }

  @Test
  void rollsBackAChangeWhoseImportIsLostWithThatCause() {
    long importId = fixture.importSnapshot(startAndExport(NETWORK));
    runSeconds(3);
    for (SimulatedNode worker : fixture.getNodes(NodeRole.WORKER)) {
      worker.crash();
      worker.setStorage(new MemoryStorage());
    }
    fixture.getNodes(NodeRole.WORKER).forEach(SimulatedNode::start);

    ChangeStatus change = fixture.applyNetwork(NETWORK, Map.of(COMPONENT, importId), false);

    assertThat(change.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(change.reason())
        .isEqualTo("the saved state of " + COMPONENT + " is lost: no worker has a copy");
  }

  @Test
  void endsAChangeWhoseImportWasNeverUploadedBeforeItsTimeout() {
    StateImport request = new StateImport(1_000_000, startAndExport(NETWORK).length, 0);
    fixture.callStateService(service -> service.startImport("operator", request));

    ChangeStatus change = fixture.applyNetwork(NETWORK, Map.of(COMPONENT, request.id()), false);

    assertThat(change.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(change.reason())
        .isEqualTo(
            "the saved state of " + COMPONENT + " is on no worker: its upload has not completed");
  }

  @Test
  void rollsBackAnImportOfAnotherFormatOrWithInvalidContent() {
    long importId = fixture.importSnapshot(startAndExport(NETWORK));

    ChangeStatus otherFormat =
        fixture.applyNetwork(
            createNetwork(COMPONENT, 1, 7, STATE_BYTES, 3), Map.of(COMPONENT, importId), false);
    ChangeStatus invalid =
        fixture.applyNetwork(
            NETWORK, Map.of(COMPONENT, fixture.importSnapshot(new byte[100])), false);
    ChangeStatus truncated =
        fixture.applyNetwork(
            NETWORK, Map.of(COMPONENT, fixture.importSnapshot(new byte[3])), false);

    assertThat(List.of(otherFormat, invalid, truncated))
        .extracting(ChangeStatus::state)
        .containsOnly(ChangeState.ROLLED_BACK);
    assertThat(otherFormat.reason()).contains("cannot start from the saved state: it has format");
    assertThat(invalid.reason()).contains("invalid state snapshot");
    assertThat(fixture.checkHistory()).isZero();
  }

  @Test
  void refusesAnUploadWithAWrongChecksum() {
    startNetwork(NETWORK);

    assertThatThrownBy(() -> fixture.importSnapshot(new byte[100], 1))
        .hasMessageContaining("the uploaded snapshot has crc32c=");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoresTheStateFromBeforeAMigration(int replicas) {
    checkRestoration(
        createNetwork(COMPONENT, 1, 0, STATE_BYTES, replicas),
        createNetwork(COMPONENT, 2, 9, STATE_BYTES, replicas),
        () -> runSeconds(10));
    assertThat(fixture.checkHistory()).isZero();
  }

  /** A component has its snapshot replica only some time after the change that creates it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void restoresASingleReplicaThatWasReplacedBeforeItHadASnapshotReplica(int delayMs) {
    Network network = createNetwork(COMPONENT, 1, 0, 64, 1);
    Map<String, Long> imports = Map.of(COMPONENT, fixture.importSnapshot(startAndExport(network)));
    fixture.simulation.runFor(Duration.ofMillis(2000 + delayMs));
    fixture.applyNetwork(network, imports, false);
    ChangeStatus replacement = fixture.applyNetwork(network, imports, false);

    ChangeStatus revert = fixture.restoreState(replacement, network);

    assertThat(revert.state()).as(revert.reason()).isEqualTo(ChangeState.APPLIED);
  }

  @Test
  void restoresARemovedComponentAfterEveryDiskWasReplaced() {
    checkRestoration(
        NETWORK,
        createNetwork("successor", 1, 0, 8, 3),
        () -> {
          for (SimulatedNode worker : fixture.getNodes(NodeRole.WORKER)) {
            runSeconds(5);
            worker.crash();
            worker.setStorage(new MemoryStorage());
            worker.start();
          }
        });
    fixture.checkHistory();
  }

  @Test
  void refusesARestorationPastTheRetentionLimit() {
    startNetwork(NETWORK);
    List<ChangeStatus> changes = new ArrayList<>();
    for (int version = 2; version <= 6; version++) {
      changes.add(fixture.applyNetwork(createNetwork(COMPONENT, version, 0, STATE_BYTES, 3)));
    }

    ChangeStatus revert = fixture.restoreState(changes.getFirst(), NETWORK);

    assertThat(revert.state()).isEqualTo(ChangeState.REFUSED);
    assertThat(revert.reason()).contains("has no restore point: the last 4 are kept");
  }

  @Test
  void keepsARestorePointThroughChangesThatSaveNothing() {
    Network successor = createNetwork("successor", 1, 0, 8, 3);
    checkRestoration(
        NETWORK,
        successor,
        () -> {
          for (int index = 0; index < 5; index++) {
            fixture.applyNetwork(successor);
          }
        });

    fixture.checkHistory();
  }

  @Test
  void savesALargeStateOnlyOnRequest() {
    IntFunction<Network> versions = version -> createNetwork(COMPONENT, version, 0, 65 << 20, 1);
    startNetwork(versions.apply(1));

    ChangeStatus unsaved = fixture.applyNetwork(versions.apply(2));
    assertThat(fixture.restoreState(unsaved, versions.apply(1)).reason()).contains("--save-state");

    ChangeStatus saved = fixture.applyNetwork(versions.apply(3), Map.of(), true);
    assertThat(fixture.restoreState(saved, versions.apply(2)).state())
        .isEqualTo(ChangeState.APPLIED);
  }

  @Test
  void savesALargeStateThatARevertDeletes() {
    Network extended = createNetwork("added", 1, 0, 65 << 20, 1);
    startNetwork(NETWORK);
    ChangeStatus revert = fixture.revertChange(fixture.applyNetwork(extended), NETWORK, false);

    ChangeStatus restoration = fixture.restoreState(revert, extended);

    assertThat(restoration.state()).as(restoration.reason()).isEqualTo(ChangeState.APPLIED);
  }

  @Test
  void refusesAnOlderAuditRecordAfterANewerOne() {
    startNetwork(NETWORK);
    byte[] older = fixture.<Supplier<byte[]>>callStateService(StateService::readAuditRecord).get();
    startNetwork(createNetwork(COMPONENT, 2, 0, STATE_BYTES, 3));
    byte[] newer = fixture.<Supplier<byte[]>>callStateService(StateService::readAuditRecord).get();
    SavedStateFixture restored = new SavedStateFixture(2);
    restored.callStateService(service -> service.restoreAuditRecord("administrator", newer));

    restored.callStateService(service -> service.restoreAuditRecord("administrator", newer));

    assertThatThrownBy(
            () ->
                restored.callStateService(
                    service -> service.restoreAuditRecord("administrator", older)))
        .hasMessageContaining("another backup");
  }

  @Test
  void takesTheSecondDiskFromADrainedWorkerIfThereIsNoOther() {
    for (String worker : List.of("worker-1", "worker-2")) {
      fixture.callLeader(service -> service.setDrained("operator", worker, true));
    }
    Network network = createNetwork(COMPONENT, 1, 0, 64, 1);
    byte[] snapshot = startAndExport(network);

    ChangeStatus change =
        fixture.applyNetwork(network, Map.of(COMPONENT, fixture.importSnapshot(snapshot)), false);

    fixture.expectState(change, COMPONENT, () -> snapshot);
    fixture.waitForNextCut();
    fixture.checkHistory();
  }

  @Test
  void restoresALargeAuditRecordInParts() {
    byte[] noise = new byte[1 << 20];
    for (int index = 0; index < 5; index++) {
      new SplittableRandom(index).nextBytes(noise);
      ChangeRequest request =
          new ChangeRequest(
              "change-" + index, NETWORK, null, false, Base64.getEncoder().encodeToString(noise));
      fixture.callLeader(service -> service.submitChange("operator", request));
      runSeconds(5);
    }
    byte[] encoded =
        fixture.<Supplier<byte[]>>callStateService(StateService::readAuditRecord).get();
    List<byte[]> parts = VersionedCodec.AUDIT_RECORD.decode(encoded).encodeParts();
    SavedStateFixture restored = new SavedStateFixture(2);

    parts.forEach(
        part ->
            restored.callStateService(
                service -> service.restoreAuditRecord("administrator", part)));

    assertThat(parts).allMatch(part -> part.length < 3 << 20);
    List<ChangeStatus> history = restored.callLeader(service -> service.listChanges(0, 10));
    assertThat(history).extracting(ChangeStatus::sequence).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void freesTheDiskSpaceOfExpiredSnapshots() {
    long importId = fixture.importSnapshot(startAndExport(NETWORK));
    fixture.applyNetwork(NETWORK, Map.of(COMPONENT, importId), false);
    fixture.callStateService(service -> service.deleteImport("operator", importId));
    for (int version = 1; version <= 5; version++) {
      fixture.applyNetwork(createNetwork("small", version, 0, 8, 3));
    }

    runSeconds(310);

    assertThat(fixture.getNodes(NodeRole.WORKER))
        .allSatisfy(
            worker -> assertThat(worker.getStorage().getSizeBytes()).isLessThan(STATE_BYTES / 100));
  }

  private void checkRestoration(Network before, Network after, Runnable beforeRevert) {
    startNetwork(before);
    ChangeStatus change = fixture.applyNetwork(after);
    CompletableFuture<byte[]> snapshot = fixture.captureState(change.activationTick());
    beforeRevert.run();
    fixture.expectState(fixture.restoreState(change, before), COMPONENT, snapshot::join);
  }

  private byte[] startAndExport(Network network) {
    startNetwork(network);
    return fixture.downloadExport(fixture.createExport(), () -> {});
  }

  private void startNetwork(Network network) {
    assertThat(fixture.applyNetwork(network).state()).isEqualTo(ChangeState.APPLIED);
    runSeconds(1);
  }

  private void runSeconds(int seconds) {
    fixture.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
