package io.bumpless.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries of log format 3 have the effect that they had before concurrent changes. */
class FormatThreeLogTest {
  private final ManagerFixture cluster = new ManagerFixture(4);

  @ParameterizedTest
  @CsvSource({
    "false, false, PREPARING",
    "false, true, PREPARING",
    "true, false, QUEUED",
    "true, true, QUEUED"
  })
  void aPreparationIsVoidWhileAnotherChangeRunsInItsRegion(
      boolean isOneRegion, boolean isInParts, ChangeState expected) {
    if (isOneRegion) {
      cluster.network.connectRegions();
    }
    prepareTwoChanges();

    ClusterState replayed =
        replayLog(
            entry -> isInParts ? encodeAsPart(entry) : ManagerFixture.encodeInFormat(3, entry));

    assertThat(getState(replayed, "first")).isEqualTo(ChangeState.PREPARING);
    assertThat(getState(replayed, "second")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, QUEUED", "1, PREPARING"})
  void aResolutionQueuesItsChangesAgainUnlessItIsOutdated(
      long missedVersionCount, ChangeState expected) {
    prepareTwoChanges();
    ClusterState replayed = replayLog(VersionedCodec.ENTRY::encode);
    var resolution =
        new LogEntry.Resolve(
            replayed.getDesired().version() - missedVersionCount,
            Map.of(),
            Map.of(),
            List.of(),
            new LogEntry.Origin(LogEntry.Origin.MANAGER, 0),
            List.of(requireNonNull(replayed.getDesired().findTransition("second")).epoch()),
            Map.of());

    LogMigration.applyEntry(
        replayed, cluster.log.entries.size() + 1, ManagerFixture.encodeInFormat(3, resolution));

    assertThat(getState(replayed, "first")).isEqualTo(ChangeState.PREPARING);
    assertThat(getState(replayed, "second")).isEqualTo(expected);
  }

  private void prepareTwoChanges() {
    cluster.applyChange("initial");
    cluster.workers.forEach(worker -> worker.unrehearsed.addAll(List.of("control-0", "control-1")));
    cluster.submitNextEdit(
        "first", false, network -> network.getComponent("control-0").version = "2");
    cluster.submitNextEdit(
        "second", false, network -> network.getComponent("control-1").version = "2");
    cluster.awaitState("second", ChangeState.PREPARING);
  }

  /** Replays the log, with {@code encoder} for the preparation of the second change. */
  private ClusterState replayLog(Function<LogEntry, byte[]> encoder) {
    ClusterState state = new ClusterState(ClusterState.Snapshot.EMPTY);
    long index = 0;
    for (byte[] stored : cluster.log.entries) {
      LogMigration.applyEntry(
          state,
          ++index,
          VersionedCodec.ENTRY.decode(stored) instanceof LogEntry.Prepare prepare
                  && prepare.transition().changeId().equals("second")
              ? encoder.apply(prepare)
              : stored);
    }
    return state;
  }

  private static byte[] encodeAsPart(LogEntry entry) {
    return ManagerFixture.encodeInFormat(
        3, new LogEntry.Part("sha256", 0, 1, ManagerFixture.encodeInFormat(3, entry)));
  }

  private static ChangeState getState(ClusterState state, String changeId) {
    return requireNonNull(state.getChanges().find(changeId)).state();
  }
}
