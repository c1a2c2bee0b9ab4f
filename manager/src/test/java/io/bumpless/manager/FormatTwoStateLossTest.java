package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.migration.FormatTwoEntries;
import io.bumpless.manager.migration.FormatTwoStateLosses;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A state loss that was logged in format 2 is remembered after the next cut. */
class FormatTwoStateLossTest {
  private static final String REMEDY =
      " fails until a change replaces, resets or removes the component";
  private static final String LOSS_LINE =
      "no worker has the state of filter-0; every step" + REMEDY;

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final ClusterState state = new ClusterState(cluster.log.readState());
  private final DeployedComponent component = cluster.getComponent("filter-0");
  private final ForcedFailure failure =
      new ForcedFailure(1, component.creationEpoch(), ForcedFailure.Cause.NONDETERMINISM);

  @Test
  void replayedLogKeepsTheLossThroughACutAndALaterResolution() {
    logResolution(createTrust(failure, true), "");
    var cut =
        new LogEntry.Cut(
            cluster.getTick(),
            List.of(component.streamId()),
            List.of(),
            Map.of(component.streamId(), 1),
            0,
            true);
    long version = state.getDesired().version();
    FormatTwoEntries.applyEntry(
        state, version + 1, new LogEntry.Maintain(version, Map.of(), List.of(cut), List.of()));
    assertThat(hasPlaceholderState(state.createSnapshot())).isTrue();

    logResolution(createTrust(failure, false), "");

    assertThat(hasPlaceholderState(state.createSnapshot())).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "no worker has the state of a, filter-0; every step | true",
        "no worker has the state of a, b, c, d, e and 2 more; every step | true",
        "no worker has the state of filter-01; every step | false",
        "the replicas of filter-0 differ again; every step from tick 5 | false"
      })
  void snapshotTakesTheLossFromItsAuditRecord(String line, boolean isLost) {
    logResolution(createTrust(failure, false), line + REMEDY);

    assertThat(hasPlaceholderState(migrateSnapshot(state))).isEqualTo(isLost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replayedCutDiscardsOnlyTheRestorePointOfALostState(boolean isLost) {
    replaceFilter("second");
    ClusterState replayed = new ClusterState(cluster.log.readState());
    logMaintenance(replayed, List.of(), List.of(getSnapshot(replayed, "second").withDigest(null)));
    logResolution(replayed, createTrust(failure, isLost), "", 0);
    var cut =
        new LogEntry.Cut(
            cluster.getChange("second").activationTick() + 1,
            List.of(component.streamId()),
            List.of(),
            Map.of(component.streamId(), 1),
            0,
            true);

    logMaintenance(replayed, List.of(cut), List.of());

    assertThat(getSnapshot(replayed, "second").isDiscarded()).isEqualTo(isLost);
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "third"})
  void snapshotDiscardsOnlyTheRestorePointsThatFollowTheCutBeforeTheLoss(String changeId) {
    List<String> changeIds = List.of("second", "third");
    changeIds.forEach(this::replaceFilter);
    ClusterState stored = new ClusterState(cluster.log.readState());
    Change.Result change = stored.getChanges().find(changeId).result();
    var loss =
        new ForcedFailure(
            change.epoch().activationTick(), change.epoch().number(), failure.cause());
    logResolution(stored, createTrust(loss, false), LOSS_LINE, change.finishedUs() + 1);

    ClusterState migrated = new ClusterState(migrateSnapshot(stored));

    // The version that "third" has replaced ran during either loss.
    assertThat(changeIds.stream().filter(id -> getSnapshot(migrated, id).isDiscarded()))
        .containsExactlyElementsOf(changeIds.subList(changeIds.indexOf(changeId), 2));
  }

  @Test
  void snapshotKeepsTheRestorePointOfAVersionThatStartedAfterTheLoss() {
    List<String> changeIds = List.of("second", "third");
    changeIds.forEach(this::replaceFilter);
    ClusterState stored = new ClusterState(cluster.log.readState());
    logResolution(
        stored,
        component.trust(),
        LOSS_LINE,
        stored.getChanges().find("second").result().finishedUs() - 1);

    ClusterState migrated = new ClusterState(migrateSnapshot(stored));

    assertThat(changeIds.stream().filter(id -> getSnapshot(migrated, id).isDiscarded()))
        .containsExactly("second");
  }

  @Test
  void snapshotDiscardsTheRestorePointOfALossJustAfterItsChange() {
    replaceFilter("second");
    ClusterState stored = new ClusterState(cluster.log.readState());
    logResolution(
        stored,
        component.trust(),
        LOSS_LINE,
        stored.getChanges().find("second").result().finishedUs() + 1);

    assertThat(getSnapshot(new ClusterState(migrateSnapshot(stored)), "second").isDiscarded())
        .isTrue();
  }

  private void replaceFilter(String changeId) {
    cluster.network.getComponent("filter-0").version = changeId;
    cluster.applyChange(changeId);
  }

  private static SavedStates.Snapshot getSnapshot(ClusterState source, String changeId) {
    return source
        .getDesired()
        .savedStates()
        .findRestorePoint(changeId)
        .orElseThrow()
        .snapshotsByComponent()
        .get("filter-0");
  }

  private static void logMaintenance(
      ClusterState target, List<LogEntry.Cut> cuts, List<SavedStates.Snapshot> snapshots) {
    long version = target.getDesired().version();
    FormatTwoEntries.applyEntry(
        target, version + 1, new LogEntry.Maintain(version, Map.of(), cuts, snapshots));
  }

  private static ClusterState.Snapshot migrateSnapshot(ClusterState source) {
    ClusterState migrated = new ClusterState(source.createSnapshot());
    FormatTwoStateLosses.completeSnapshot(migrated);
    return migrated.createSnapshot();
  }

  /** Format 2 has no cause in a failure, but only a flag for the lost state. */
  private ComponentTrust createTrust(ForcedFailure added, boolean isStateLost) {
    ComponentTrust trust = component.trust();
    return new ComponentTrust(
        trust.cutDigest(),
        trust.cutStateBytes(),
        trust.wasPipelined(),
        isStateLost,
        List.of(added),
        trust.disputes());
  }

  private void logResolution(ComponentTrust trust, String line) {
    logResolution(state, trust, line, 0);
  }

  private void logResolution(ClusterState target, ComponentTrust trust, String line, long unixUs) {
    long version = target.getDesired().version();
    FormatTwoEntries.applyEntry(
        target,
        version + 1,
        new LogEntry.Resolve(
            version,
            Map.of(),
            Map.of(component.streamId(), trust),
            List.of(line),
            new LogEntry.Origin(LogEntry.Origin.MANAGER, unixUs),
            List.of(),
            Map.of()));
  }

  private boolean hasPlaceholderState(ClusterState.Snapshot snapshot) {
    return snapshot
        .desired()
        .deployment()
        .getComponent(component.streamId())
        .trust()
        .hasPlaceholderState(component.creationEpoch());
  }
}
