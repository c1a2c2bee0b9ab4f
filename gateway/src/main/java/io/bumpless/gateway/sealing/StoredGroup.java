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
  final NavigableMap<Long, Logged> decided = new TreeMap<>();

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
        decided.headMap(newBase.firstTick()).clear();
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
          decided.subMap(chosen.tick(), logged.proposal().sealRecord().getEndTick()).clear();
          lastInputTicks.addRecord(logged.proposal().sealRecord());
          decided.put(chosen.tick(), removeInputs(logged));
        }
      }
    }
  }

  private static Logged removeInputs(Logged logged) {
    SealRecord full = logged.proposal().sealRecord();
    int[] none = {};
    SealRecord empty =
        new SealRecord(
            full.tick(),
            none,
            none,
            new byte[0],
            full.outcome(),
            full.attempt(),
            full.extraTickCount());
    return new Logged(new Proposal(Ballot.NONE, empty), logged.position(), logged.sizeBytes());
  }
}
