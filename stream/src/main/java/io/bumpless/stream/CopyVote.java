package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of a subscription's buffer readers may see, and finds the publisher whose
 * copies are wrong.
 *
 * <p>The buffer holds the first copy of each tick. Under voting, entries are confirmed in tick
 * order, each by an equal copy from a second publisher. A copy from this node needs no second one:
 * a faulty machine can spoil only its own replicas that way, and those are outvoted where their
 * outputs leave it.
 */
final class CopyVote {
  /** A publisher that stays at one tick for this many sweeps is treated as dead. */
  private static final int MAX_PENDING_SWEEPS = 150;

  /** How long an announced copy is awaited without a new answer. Recomputing delays those. */
  private static final int ANNOUNCEMENT_SWEEPS = 10;

  private static final int OPEN_DISPUTE_SWEEPS = 25;

  /** A copy that differs from the buffered one, until a third copy settles it. */
  private record Dispute(Upstream upstream, Entry entry) {}

  private final int streamId;
  private final StreamBuffer buffer;
  private final Supplier<List<Upstream>> upstreams;
  private boolean isEnabled;

  /**
   * Set while only one publisher delivers, so that losing two replicas of three costs time only.
   */
  private boolean isSuspended;

  private long confirmedEndTick;
  private long endTickAtLastSweep;
  private long confirmedEndTickAtLastSweep;
  private @Nullable Dispute dispute;

  /** The publisher of all unconfirmed entries. */
  private @Nullable Upstream proposer;

  /** The last tick with differing unconfirmed copies. A single copy never confirms it. */
  private long disputedTick = -1;

  /**
   * Whether a publisher that can still send the awaited copy has delivered since the last sweep.
   */
  private boolean isRetransmissionExpected;

  /** The tick of the last announced copy, and the sweeps for which that is still awaited. */
  private long pendingTick;

  private int pendingSweepCount;

  private int stalledSweepCount;
  private int disputedSweepCount;

  CopyVote(int streamId, StreamBuffer buffer, Supplier<List<Upstream>> upstreams) {
    this.streamId = streamId;
    this.buffer = buffer;
    this.upstreams = upstreams;
  }

  long getConfirmedEndTick() {
    return confirmedEndTick;
  }

  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Forgets every copy from {@code tick} on. */
  void restartAt(long tick) {
    confirmedEndTick = tick;
    endTickAtLastSweep = tick;
    dispute = null;
    for (Upstream upstream : upstreams.get()) {
      upstream.endTick = tick;
    }
  }

  /** Counts the copy that was just appended to the buffer. */
  void addFirstCopy(Upstream upstream) {
    boolean isTrusted =
        upstream.peer.isLocal() && dispute == null && confirmedEndTick + 1 == buffer.getEndTick();
    if ((!isEnabled || isSuspended || isTrusted) && disputedTick != confirmedEndTick) {
      confirmedEndTick = buffer.getEndTick();
    } else {
      proposer = upstream;
    }
  }

  /** Returns true if a copy cannot count yet, because an earlier tick still awaits its vote. */
  boolean isOutOfOrder(Upstream upstream, long tick) {
    return tick > confirmedEndTick
        && confirmedEndTick < buffer.getEndTick()
        && upstream != proposer;
  }

  /** Notes a copy that {@link #isOutOfOrder}: its publisher is alive, so the vote waits for it. */
  void addOutOfOrderCopy(Upstream upstream) {
    isRetransmissionExpected |= upstream.retainedTick <= confirmedEndTick;
  }

  /**
   * Notes that a publisher will compute {@code tick}. It may be waiting for a dispute upstream,
   * which the only delivering publisher has passed by trusting its own wrong copy.
   */
  void addPendingCopy(long tick) {
    if (tick == confirmedEndTick && stalledSweepCount < MAX_PENDING_SWEEPS) {
      pendingTick = tick;
      pendingSweepCount = ANNOUNCEMENT_SWEEPS;
    }
  }

  /** Returns true if the vote has waited a whole sweep for the copy of {@code upstream}. */
  boolean isCopyOverdue(Upstream upstream) {
    return stalledSweepCount > 0 && upstream != proposer;
  }

  /** Returns true during the first sweeps for which readers wait at a disputed tick. */
  boolean hasOpenDispute() {
    return disputedTick == confirmedEndTick && disputedSweepCount < OPEN_DISPUTE_SWEEPS;
  }

  /** Drops the entries before {@code tick}, which no reader requires, without a vote. */
  void skipTo(long tick) {
    confirmedEndTick = Math.min(tick, buffer.getEndTick());
    buffer.discardBefore(confirmedEndTick);
    dispute = null;
  }

  /** Counts another publisher's copy that equals the buffered entry at {@code tick}. */
  void addEqualCopy(long tick) {
    if (dispute != null && dispute.entry.tick() == tick) {
      reportOutvoted(dispute.upstream, tick);
      dispute = null;
    }
    if (tick == confirmedEndTick) {
      confirmedEndTick++;
    }
  }

  /**
   * Counts a copy that differs from the buffered entry at its tick.
   *
   * @return true if it replaced that entry and dropped the later ones, which must be requested
   *     again
   */
  boolean addDifferentCopy(Upstream upstream, Entry entry) {
    long tick = entry.tick();
    List<Upstream> earlier =
        upstreams.get().stream()
            .filter(other -> other != upstream && other.endTick > tick)
            .toList();
    if (tick == confirmedEndTick && (dispute == null || dispute.entry.tick() != tick)) {
      dispute = new Dispute(upstream, entry.copy());
      disputedTick = tick;
    } else if (upstreams.get().size() < 3) {
      // Two copies have no majority. Every subscriber picks the same one, so that one replica
      // survives.
      reportOutvoted(upstreams.get().getLast(), tick);
    } else if (dispute == null && earlier.size() >= 2) {
      reportOutvoted(upstream, tick);
    } else if (dispute == null) {
      dispute = new Dispute(upstream, entry.copy());
    } else if (dispute.entry.tick() == tick && dispute.entry.hasSameContent(entry)) {
      for (Upstream other : earlier) {
        if (other != dispute.upstream) {
          reportOutvoted(other, tick);
        }
      }
      dispute = null;
      if (tick >= confirmedEndTick) {
        buffer.discardFrom(tick);
        buffer.append(entry);
        restartAt(tick + 1);
        return true;
      }
    }
    return false;
  }

  /**
   * Handles entries that have waited a whole sweep for an equal copy: differing copies are
   * recomputed, and single copies are confirmed if no other publisher answers within another sweep.
   */
  void sweep() {
    disputedSweepCount = disputedTick == confirmedEndTick ? disputedSweepCount + 1 : 0;
    if (confirmedEndTick != confirmedEndTickAtLastSweep) {
      // A second publisher is catching up, and has not been asked for this tick yet.
      confirmedEndTickAtLastSweep = confirmedEndTick;
      stalledSweepCount = 0;
    }
    stalledSweepCount = confirmedEndTick < endTickAtLastSweep ? stalledSweepCount + 1 : 0;
    boolean isCopyPending = pendingTick == confirmedEndTick && pendingSweepCount > 0;
    if (stalledSweepCount > 0 && disputedTick == confirmedEndTick) {
      requestRecomputation();
    } else if (stalledSweepCount > 1 && !isRetransmissionExpected && !isCopyPending) {
      isSuspended = true;
      confirmedEndTick = buffer.getEndTick();
    }
    isRetransmissionExpected = false;
    pendingSweepCount = Math.max(0, pendingSweepCount - 1);
    endTickAtLastSweep = buffer.getEndTick();
    if (dispute != null && dispute.entry.tick() < buffer.getFirstTick()) {
      dispute = null;
    }
  }

  /** Resumes voting, because a second publisher is up to date again. */
  void resume() {
    isSuspended = false;
  }

  int prefetchFields() {
    return proposer == null ? 0 : 1;
  }

  private void requestRecomputation() {
    if (dispute == null) {
      return;
    }
    for (Upstream upstream : upstreams.get()) {
      if (upstream.endTick > disputedTick) {
        upstream.peer.send(
            new StreamMessage.Disputed(new StreamMessage.Position(streamId, disputedTick)));
      }
    }
    buffer.discardFrom(disputedTick);
    restartAt(disputedTick);
  }

  private void reportOutvoted(Upstream upstream, long tick) {
    upstream.peer.send(new StreamMessage.Outvoted(new StreamMessage.Position(streamId, tick)));
  }
}
