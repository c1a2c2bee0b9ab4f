package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of a subscription's buffer readers may see, and finds the publisher whose
 * copies are wrong.
 *
 * <p>The buffer holds the first copy of each tick. Under voting, an entry is confirmed by an equal
 * copy from a second publisher. A copy from this node needs no second one: a faulty machine can
 * spoil only its own replicas that way, and those are outvoted where their outputs leave it.
 */
final class CopyVote {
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
  private @Nullable Dispute dispute;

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
    if (!isEnabled || isSuspended || (upstream.peer.isLocal() && dispute == null)) {
      confirmedEndTick = buffer.getEndTick();
    }
  }

  /** Counts another publisher's copy that equals the buffered entry at {@code tick}. */
  void addEqualCopy(long tick) {
    if (dispute != null && dispute.entry.tick() == tick) {
      reportOutvoted(dispute.upstream, tick);
      dispute = null;
    }
    if (dispute == null || tick < dispute.entry.tick()) {
      confirmedEndTick = Math.max(confirmedEndTick, tick + 1);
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
    if (upstreams.get().size() < 3) {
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

  /** Confirms the entries that have waited a whole sweep for a second copy. */
  void sweep() {
    if (confirmedEndTick < endTickAtLastSweep) {
      isSuspended = true;
      confirmedEndTick = buffer.getEndTick();
    }
    endTickAtLastSweep = buffer.getEndTick();
    if (dispute != null && dispute.entry.tick() < buffer.getFirstTick()) {
      dispute = null;
    }
  }

  /** Resumes voting, because a second publisher is up to date again. */
  void resume() {
    isSuspended = false;
  }

  private void reportOutvoted(Upstream upstream, long tick) {
    upstream.peer.send(new StreamMessage.Outvoted(new StreamMessage.Position(streamId, tick)));
  }
}
