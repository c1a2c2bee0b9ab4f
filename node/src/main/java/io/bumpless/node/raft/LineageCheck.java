package io.bumpless.node.raft;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.manager.state.LogLineage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Checks that the most recent log, which a recovering manager is about to adopt, has the last
 * applied change of every other. The data of earlier releases does not name its cluster, so one of
 * the logs may be another cluster's.
 *
 * @param isLocalLog whether {@code mostRecent} is this manager's own log
 */
record LineageCheck(
    LogLineage mostRecent, boolean isLocalLog, long localMarker, Map<String, Long> peerMarkers) {
  /** Replays {@code image}, which blocks. */
  static LogLineage readLineage(ReplicatedLog.StateMachine stateMachine, RaftImage image)
      throws IOException {
    SortedMap<Long, byte[]> entries = new TreeMap<>();
    for (RaftImage.Entry entry : image.entries()) {
      LogEntryProto decoded = LogEntryProto.parseFrom(entry.encoded());
      if (decoded.hasStateMachineLogEntry()) {
        entries.put(entry.index(), decoded.getStateMachineLogEntry().getLogData().toByteArray());
      }
    }
    return stateMachine.readLineage(
        image.snapshot() == null ? null : image.snapshot().state(), entries);
  }

  boolean hasConflict() {
    return !mostRecent.containsMarker(localMarker) || !listPeers(false).isEmpty();
  }

  /** Returns true if the logs of a majority of the managers contradict the local one. */
  boolean isLocalLogForeign(int managerCount) {
    if (!isLocalLog && mostRecent.containsMarker(localMarker)) {
      return false;
    }
    return 2 * listPeers(!isLocalLog).size() > managerCount;
  }

  private List<String> listPeers(boolean isContained) {
    return peerMarkers.entrySet().stream()
        .filter(
            peer ->
                peer.getValue() != 0 && mostRecent.containsMarker(peer.getValue()) == isContained)
        .map(Map.Entry::getKey)
        .toList();
  }
}
