package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.SealRecord;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One group as the seal log holds it, rebuilt entry by entry at start-up. Decided payloads stay on
 * disk.
 */
final class StoredGroup {

  /** An estimate, and the position of its record in the log. */
  record Logged(Estimate estimate, long position) {}

  final int groupId;
  final NavigableMap<Long, Logged> undecided = new TreeMap<>();

  /** The estimates of {@link SealRecord.Part#LINKS}. */
  final NavigableMap<Long, Logged> undecidedLinks = new TreeMap<>();

  /** Decided records without their inputs. Those before a gap lie in deleted segments. */
  final StoredRecords decided = new StoredRecords();

  SealLogEntry.@Nullable Base base;

  /** Whether the log has any record of this group. */
  boolean hasRecords;

  StoredGroup(int groupId) {
    this.groupId = groupId;
  }

  void applyEntry(SealLogEntry entry, long position) {
    switch (entry) {
      case SealLogEntry.Promised _ -> {}
      case SealLogEntry.Base newBase -> {
        base = newBase;
        decided.removeRecords(0, newBase.firstTick());
        undecided.headMap(newBase.firstTick()).clear();
        undecidedLinks.headMap(newBase.firstTick()).clear();
      }
      case SealLogEntry.Estimated estimated -> addEstimate(estimated.estimate(), position);
      case SealLogEntry.Proposed copy -> addEstimate(copy.proposal().toEstimate(), position);
      case SealLogEntry.Advanced advanced -> {
        SealRecord sealed = findRecord(advanced.tick(), advanced.position());
        if (sealed != null) {
          addEstimate(
              new Estimate(advanced.round(), advanced.isVote(), sealed), advanced.position());
        }
      }
      case SealLogEntry.Chosen chosen -> addDecision(chosen);
    }
  }

  /** Returns the end of the undecided records that follow {@code tick} without a gap. */
  long findLoggedEndTick(long tick) {
    long endTick = tick;
    for (Logged next; (next = undecided.get(endTick)) != null; ) {
      SealRecord sealed = next.estimate().sealRecord();
      if (sealed.part() == SealRecord.Part.SENSORS && !undecidedLinks.containsKey(endTick)) {
        break;
      }
      endTick = sealed.getEndTick();
    }
    return endTick;
  }

  private void addEstimate(Estimate estimate, long position) {
    hasRecords = true;
    boolean hasLinks = estimate.sealRecord().part() == SealRecord.Part.LINKS;
    (hasLinks ? undecidedLinks : undecided).put(estimate.getTick(), new Logged(estimate, position));
  }

  private void addDecision(SealLogEntry.Chosen chosen) {
    var location = new RecordLocation(chosen.position(), chosen.linkPosition());
    SealRecord sealed = findRecord(chosen.tick(), location.position());
    if (sealed != null && location.hasLinkPart()) {
      SealRecord links = findRecord(chosen.tick(), location.linkPosition());
      sealed = links == null ? null : SealRecords.joinParts(sealed, links);
    }
    if (sealed != null) {
      undecided.remove(chosen.tick());
      undecidedLinks.remove(chosen.tick());
      decided.addRecord(sealed, location, RecordIndex.estimateBytes(sealed));
    }
  }

  /** Returns the undecided record of {@code tick} that is at {@code position}, if there is one. */
  private @Nullable SealRecord findRecord(long tick, long position) {
    Logged logged = undecided.get(tick);
    if (logged == null || logged.position() != position) {
      logged = undecidedLinks.get(tick);
    }
    return logged != null && logged.position() == position ? logged.estimate().sealRecord() : null;
  }
}
