package io.bumpless.node.raft;

import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Everything that Raft needs a manager to remember.
 *
 * @param entries the consecutive entries after the snapshot
 */
public record RaftImage(long term, @Nullable Snapshot snapshot, List<Entry> entries) {

  /** The manager's state after the entry at {@code index}. */
  public record Snapshot(long term, long index, byte[] state) {}

  /** A log entry; {@code encoded} is Ratis's {@code LogEntryProto}. */
  public record Entry(long term, long index, byte[] encoded) {}

  RaftImage withTerm(long newTerm) {
    return new RaftImage(newTerm, snapshot, entries);
  }

  TermIndex getLogEnd() {
    if (!entries.isEmpty()) {
      return TermIndex.valueOf(entries.getLast().term(), entries.getLast().index());
    }
    return snapshot == null
        ? TermIndex.INITIAL_VALUE
        : TermIndex.valueOf(snapshot.term(), snapshot.index());
  }
}
