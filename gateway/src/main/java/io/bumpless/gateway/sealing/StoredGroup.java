package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Ballot;
import io.bumpless.protocol.GroupMessage.Proposal;
import io.bumpless.protocol.SealRecord;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One group as the seal log holds it, rebuilt entry by entry at start-up. Decided payloads stay on
 * disk.
 */
final class StoredGroup {

  /** A proposal and its position and size in the log. */
  record Logged(Proposal proposal, long position, int sizeBytes) {}

  final int groupId;
  final NavigableMap<Long, Logged> undecided = new TreeMap<>();

  /** Decided records without their inputs. Those before a gap lie in deleted segments. */
  final StoredRecords decided = new StoredRecords();

  final LastInputTicks lastInputTicks = new LastInputTicks();

  Ballot promise = Ballot.NONE;
  SealLogEntry.@Nullable Base base;

  StoredGroup(int groupId) {
    this.groupId = groupId;
  }

  void applyEntry(SealLogEntry entry, long position) {
    switch (entry) {
      case SealLogEntry.Promised promised -> promise = promise.max(promised.ballot());
      case SealLogEntry.Base newBase -> {
        base = newBase;
        decided.removeRecords(0, newBase.firstTick());
        undecided.headMap(newBase.firstTick()).clear();
      }
      case SealLogEntry.Proposed proposed -> {
        SealRecord sealed = proposed.proposal().sealRecord();
        undecided.put(
            sealed.tick(),
            new Logged(proposed.proposal(), position, RecordIndex.estimateBytes(sealed)));
      }
      case SealLogEntry.Chosen chosen -> {
        Logged logged = undecided.get(chosen.tick());
        if (logged != null && logged.position() == chosen.position()) {
          undecided.remove(chosen.tick());
          SealRecord sealed = logged.proposal().sealRecord();
          lastInputTicks.addRecord(sealed);
          decided.addRecord(sealed, logged.position(), logged.sizeBytes());
        }
      }
    }
  }
}
