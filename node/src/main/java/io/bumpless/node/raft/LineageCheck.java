package io.bumpless.node.raft;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.manager.state.LogLineage;
import io.bumpless.protocol.LogMarkers;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that the most recent log, which a recovering manager is about to adopt, has the last
 * applied change of every other, and what a majority has logged before the first one. The data of
 * earlier releases does not name its cluster, so one of the logs may be another cluster's.
 *
 * @param isLocalLog whether {@code mostRecent} is this manager's own log
 * @param blankLogCount the managers that have a log, but no change or audited action in it
 */
record LineageCheck(
    LogLineage mostRecent,
    boolean isLocalLog,
    LogMarkers localMarkers,
    Map<String, LogMarkers> peerMarkers,
    int blankLogCount,
    int managerCount) {
  /** Replays {@code raftState}, which blocks. */
  static LogLineage readLineage(ReplicatedLog.StateMachine stateMachine, RaftState raftState)
      throws IOException {
    return stateMachine.readLineage(raftState.getSnapshotState(), raftState.decodeEntries());
  }

  boolean hasConflict() {
    return !mostRecent.containsMarker(localMarkers.lastMarker())
        || countPeers(false) > 0
        || lacksEntryOfMajority()
        || hasChangeThatAMajorityLacks();
  }

  /** Returns true if the logs of a majority of the managers contradict the local one. */
  boolean isLocalLogForeign() {
    if (!isLocalLog && mostRecent.containsMarker(localMarkers.lastMarker())) {
      return false;
    }
    return 2 * countPeers(!isLocalLog) > managerCount || (isLocalLog && lacksEntryOfMajority());
  }

  /**
   * The blank logs may also be a lagging one and an old copy, so neither side is called foreign. An
   * operator who empties their directories loses nothing.
   */
  private boolean hasChangeThatAMajorityLacks() {
    return mostRecent.identity().lastMarker() != 0 && 2 * blankLogCount > managerCount;
  }

  private long countPeers(boolean isContained) {
    return peerMarkers.values().stream()
        .map(LogMarkers::lastMarker)
        .filter(marker -> marker != 0 && mostRecent.containsMarker(marker) == isContained)
        .count();
  }

  /** An entry that only a minority has may be uncommitted, and so be missing from a later log. */
  private boolean lacksEntryOfMajority() {
    return Stream.concat(Stream.of(localMarkers), peerMarkers.values().stream())
        .flatMap(markers -> markers.earlyMarkers().stream().distinct())
        .filter(marker -> !mostRecent.containsEarlyMarker(marker))
        .collect(Collectors.groupingBy(marker -> marker, Collectors.counting()))
        .values()
        .stream()
        .anyMatch(logCount -> 2 * logCount > managerCount);
  }
}
