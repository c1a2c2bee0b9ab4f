package io.bumpless.manager.migration;

import io.bumpless.manager.dispute.DisputeRecord;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.RevertRules;
import io.bumpless.manager.state.VersionedCodec;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the log entries and snapshots of earlier releases as they are loaded. */
public final class LogMigration {
  private static final RevertRules FORMAT_TWO_REVERT_RULES = new FormatTwoRevertRules();

  private static final RevertRules FORMAT_THREE_REVERT_RULES = new FormatThreeRevertRules();

  private LogMigration() {}

  /** Returns the rules of a revert that was logged with {@code logVersion}. */
  public static RevertRules getRevertRules(int logVersion) {
    return logVersion < 3
        ? FORMAT_TWO_REVERT_RULES
        : logVersion == 3 ? FORMAT_THREE_REVERT_RULES : RevertRules.CURRENT;
  }

  public static ClusterState loadSnapshot(byte @Nullable [] stored) {
    if (stored == null) {
      return new ClusterState(ClusterState.Snapshot.EMPTY);
    }
    ClusterState state = new ClusterState(VersionedCodec.SNAPSHOT.decode(stored));
    if (VersionedCodec.getVersion(stored) < 3) {
      FormatTwoStateLosses.completeSnapshot(state);
    }
    return state;
  }

  /** Applies an entry of any format, and returns it. */
  public static LogEntry applyEntry(ClusterState state, long index, byte[] stored) {
    LogEntry entry = VersionedCodec.ENTRY.decode(stored);
    switch (VersionedCodec.getVersion(stored)) {
      case 1, 2 -> FormatTwoEntries.applyEntry(state, index, entry);
      case 3 -> FormatThreeEntries.applyEntry(state, index, entry);
      default -> state.applyEntry(index, entry);
    }
    return entry;
  }

  /** Returns the state after a stored log, whose {@code entries} are by index. */
  public static ClusterState replayLog(
      byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {
    ClusterState state = loadSnapshot(snapshot);
    entries.forEach((index, entry) -> applyEntry(state, index, entry));
    return state;
  }

  /**
   * Checks that this release can replay the last ticks of a log that only earlier ones have
   * written.
   *
   * @return what the gateways must still confirm, or null
   * @throws IllegalStateException if it cannot; the message names the remedy
   */
  public static @Nullable ReplayCheck checkStoredLog(
      byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {
    int latestVersion =
        Stream.concat(Stream.ofNullable(snapshot), entries.values().stream())
            .mapToInt(VersionedCodec::getVersion)
            .max()
            .orElse(0);
    if (latestVersion >= 4) {
      return null;
    }
    ClusterState state = replayLog(snapshot, entries);
    Deployment deployment = state.getDesired().deployment();
    for (DeployedComponent component : deployment.components().values()) {
      DisputeRecord disputes = component.trust().disputes();
      if (disputes.current() != null || !disputes.gaps().isEmpty()) {
        throw new IllegalStateException(
            "the earlier release was stopped %s %s, so this release cannot replay the last ticks exactly. No file was changed. Start the earlier release, wait until `bumpless status` lists no dispute and the region has completed a checkpoint since, and then upgrade again"
                .formatted(
                    disputes.current() != null
                        ? "during a dispute of"
                        : "before the first checkpoint after a resolution of",
                    component.spec().name()));
      }
    }
    return latestVersion < 3 ? ReplayCheck.fromState(state) : null;
  }
}
