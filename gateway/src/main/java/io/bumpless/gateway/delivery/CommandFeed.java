package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment.CommandGap;
import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One substation's commands. Those of an epoch form one history: a frame that does not continue the
 * delivered ones, as when all replicas of nondeterministic code have restarted, stops the feed
 * until a resolution.
 */
final class CommandFeed {
  /** Where the commands before {@code endTick} are, unless {@code previous} has them. */
  record Source(Subscription subscription, int slot, long endTick, @Nullable Source previous) {}

  private enum Continuity {
    /** No command was delivered since the last resolution, so any history may follow. */
    OPEN,
    CHAINED,
    FORKED
  }

  /** The substation's index in its revisions. */
  final int index;

  final int streamId;

  /** The first tick that is not delivered. */
  long nextTick;

  private @Nullable Source source;
  private long generation;
  private Continuity continuity = Continuity.OPEN;

  /** The last tick that was delivered from a frame, or 0. */
  private long hashedTick;

  private long hashedEpoch;
  private long hashedGeneration;
  private int historyHash;
  private List<CommandGap> gaps = List.of();

  /** The first tick that workers still compute. */
  private long resumeTick;

  /**
   * The ticks from this one until {@link #resumeTick} are absent too, because no gateway has them.
   */
  private long abandonedTick = Long.MAX_VALUE;

  CommandFeed(int index, int streamId) {
    this.index = index;
    this.streamId = streamId;
  }

  /**
   * Takes the undelivered commands from {@code subscription}. The delivered ones from {@code
   * firstTick} on stay readable.
   */
  void setSource(Subscription subscription, int slot, long firstTick) {
    if (source == null || source.subscription() != subscription) {
      Source previous =
          source == null || nextTick <= firstTick
              ? null
              : new Source(source.subscription(), source.slot(), nextTick, source.previous());
      source = new Source(subscription, slot, Long.MAX_VALUE, previous);
    }
  }

  /** Returns true if a resolution has invalidated the undelivered frames. */
  boolean applyResolutions(long newGeneration, List<CommandGap> newGaps) {
    gaps = newGaps;
    for (CommandGap gap : gaps) {
      if (gap.lastTick() >= resumeTick) {
        resumeTick = gap.lastTick() + 1;
        abandonedTick = Long.MAX_VALUE;
      }
    }
    if (newGeneration == generation) {
      return false;
    }
    generation = newGeneration;
    continuity = Continuity.OPEN;
    return true;
  }

  long getResumeTick() {
    return resumeTick;
  }

  /** Gives up the commands from {@code tick} on that no worker computes again. */
  void abandonTicks(long tick) {
    abandonedTick = Math.min(abandonedTick, tick);
  }

  /** Returns the end of the gap that contains {@code tick}, or {@code tick}. */
  long findGapEndTick(long tick) {
    if (tick >= resumeTick) {
      return tick;
    }
    for (CommandGap gap : gaps) {
      if (tick >= gap.firstTick() && tick <= gap.lastTick()) {
        return gap.lastTick() + 1;
      }
    }
    return tick >= abandonedTick ? resumeTick : tick;
  }

  /**
   * Makes {@code frame} a view of the ticks from {@code tick} on. Returns their source, or null if
   * none has them.
   */
  @Nullable Source readFrame(long tick, Frame frame) {
    return findSource(
        tick < resumeTick && source != null ? source.previous() : source, tick, frame);
  }

  /**
   * Returns false if {@code frame}, whose first tick is the next to deliver, does not continue the
   * history.
   */
  boolean checkContinuity(Frame frame, int slot) {
    if (continuity == Continuity.CHAINED
        && frame.getTick() == hashedTick + 1
        && frame.getEpoch() == hashedEpoch
        && frame.getPreviousHash(slot) != historyHash) {
      continuity = Continuity.FORKED;
    }
    return continuity != Continuity.FORKED;
  }

  /** Records that the frames up to {@code tick} are delivered. */
  void recordDelivery(long tick, long epoch, long hash) {
    hashedEpoch = epoch;
    hashedGeneration = generation;
    hashedTick = tick;
    historyHash = (int) hash;
    continuity = Continuity.CHAINED;
  }

  /**
   * Returns the mark before {@code tick}, whose frame must not be released yet. If no frame can be
   * checked against that one, it returns the mark of the last delivery.
   */
  Optional<HistoryMark> createMark(int groupId, long tick, Frame frame) {
    var feed = new HistoryMark.Feed(groupId, streamId);
    Source found =
        continuity != Continuity.OPEN && hashedTick >= tick ? readFrame(tick, frame) : null;
    if (found != null) {
      int previousHash = frame.getPreviousHash(found.slot());
      return Optional.of(
          new HistoryMark(feed, hashedGeneration, tick - 1, frame.getEpoch(), previousHash));
    }
    return hashedTick == 0
        ? Optional.empty()
        : Optional.of(
            new HistoryMark(feed, hashedGeneration, hashedTick, hashedEpoch, historyHash));
  }

  void restoreMark(HistoryMark mark) {
    recordDelivery(mark.tick(), mark.epoch(), mark.historyHash());
    hashedGeneration = mark.generation();
    continuity = hashedGeneration == generation ? Continuity.CHAINED : Continuity.OPEN;
  }

  boolean isForked() {
    return continuity == Continuity.FORKED;
  }

  long getHashedTick() {
    return hashedTick;
  }

  int getHistoryHash() {
    return historyHash;
  }

  private static @Nullable Source findSource(@Nullable Source newest, long tick, Frame frame) {
    if (newest == null) {
      return null;
    }
    Source older = findSource(newest.previous(), tick, frame);
    return older != null
        ? older
        : tick < newest.endTick() && newest.subscription().readFrame(tick, frame) ? newest : null;
  }
}
