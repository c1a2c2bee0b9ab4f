package io.bumpless.node.raft;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Everything that Raft needs a manager to remember.
 *
 * @param entries the consecutive entries after the snapshot
 */
public record RaftState(long term, @Nullable Snapshot snapshot, List<Entry> entries) {

  /** The manager's state after the entry at {@code index}. */
  public record Snapshot(long term, long index, byte[] state) {}

  /** A log entry; {@code encoded} is Ratis's {@code LogEntryProto}. */
  public record Entry(long term, long index, byte[] encoded) {}

  RaftState withTerm(long newTerm) {
    return new RaftState(newTerm, snapshot, entries);
  }

  TermIndex getLogEnd() {
    if (!entries.isEmpty()) {
      return TermIndex.valueOf(entries.getLast().term(), entries.getLast().index());
    }
    return snapshot == null
        ? TermIndex.INITIAL_VALUE
        : TermIndex.valueOf(snapshot.term(), snapshot.index());
  }

  byte @Nullable [] getSnapshotState() {
    return snapshot == null ? null : snapshot.state();
  }

  /** Returns the entries for the state machine, by index. */
  SortedMap<Long, byte[]> decodeEntries() throws IOException {
    SortedMap<Long, byte[]> decodedEntries = new TreeMap<>();
    for (Entry entry : entries) {
      LogEntryProto decoded = LogEntryProto.parseFrom(entry.encoded());
      if (decoded.hasStateMachineLogEntry()) {
        decodedEntries.put(
            entry.index(), decoded.getStateMachineLogEntry().getLogData().toByteArray());
      }
    }
    return decodedEntries;
  }
}
