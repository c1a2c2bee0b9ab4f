package io.bumpless.stream;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.stream.PublishedStream.Location;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Builds the frames of one subscriber's list of streams from this node's publications.
 *
 * <p>It remembers where each value was, and how many values of the awaited tick have arrived. So
 * the work for a frame is proportional to its slots, however many publications contribute to it.
 */
final class FrameAssembler {
  private final PublishedStream[] streams;
  private final FrameBuilder builder;

  /** The value of slot {@code i} was last found in {@code sourceSlots[i]} of {@code sources[i]}. */
  private final @Nullable Publication[] sources;

  private final int[] sourceSlots;

  /** By slot: whether no other publication can have the ticks that its source has yet to gain. */
  private final boolean[] hasSoleSource;

  /** The values of the first {@code arrivedCount} slots were found at {@code awaitedTick}. */
  private long awaitedTick = -1;

  private int arrivedCount;

  /** The slot that last kept {@link #findNewestTick} from having a result. */
  private int laggingSlot;

  FrameAssembler(PublishedStream[] streams, FrameBuilder builder) {
    this.streams = streams;
    this.builder = builder;
    sources = new Publication[streams.length];
    sourceSlots = new int[streams.length];
    hasSoleSource = new boolean[streams.length];
  }

  void forgetSources() {
    Arrays.fill(sources, null);
    arrivedCount = 0;
  }

  /** Returns true if every stream has had a value at {@code tick}. */
  boolean hasArrived(long tick) {
    if (tick != awaitedTick) {
      awaitedTick = tick;
      arrivedCount = 0;
    }
    for (Publication checked = null; arrivedCount < streams.length; arrivedCount++) {
      Publication source = sources[arrivedCount];
      if (source == null || (source != checked && !source.containsTick(tick))) {
        if (isAwaitedValuePending() || !locateAwaitedValue()) {
          return false;
        }
      }
      checked = sources[arrivedCount];
    }
    return true;
  }

  /**
   * After {@link #hasArrived} has returned false, returns true if the missing value has expired.
   */
  boolean isAwaitedValueExpired() {
    return !isAwaitedValuePending() && streams[arrivedCount].isExpired(awaitedTick);
  }

  /** Searches all publications of the awaited stream. Returns false if none has the value. */
  private boolean locateAwaitedValue() {
    PublishedStream stream = streams[arrivedCount];
    Location location = stream.findLocation(awaitedTick);
    if (location != null) {
      sources[arrivedCount] = location.publication();
      sourceSlots[arrivedCount] = location.slot();
    }
    hasSoleSource[arrivedCount] = stream.isSoleSource(sources[arrivedCount], awaitedTick);
    return location != null;
  }

  /**
   * Returns true if the missing value can only be a later frame of its last source. A live
   * subscriber asks after every frame, and then visits none of the stream's objects.
   */
  private boolean isAwaitedValuePending() {
    Publication source = sources[arrivedCount];
    return source != null && hasSoleSource[arrivedCount] && source.isTickPending(awaitedTick);
  }

  /** Returns true if any value of {@code tick} has expired. */
  boolean isExpired(long tick) {
    for (PublishedStream stream : streams) {
      if (stream.isExpired(tick)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the frame at {@code tick}, valid until the node's next frame, or null if a value is
   * missing or the values have different epochs.
   */
  @Nullable Frame assembleFrame(long tick) {
    Frame frame = hasArrived(tick) ? copyValues(tick) : null;
    if (frame == null) {
      // A publication may have discarded its value while a later one was awaited.
      arrivedCount = 0;
      frame = hasArrived(tick) ? copyValues(tick) : null;
    }
    return frame;
  }

  /** A list that equals that of one publication needs no copy. */
  private @Nullable Frame copyValues(long tick) {
    Frame assembled = builder.getFrame();
    builder.startFrame(tick, tick + Integer.MAX_VALUE, 0, streams.length);
    Frame frame = null;
    for (int slot = 0; slot < streams.length; ) {
      if (slot == 0 || sources[slot] != sources[slot - 1]) {
        frame = requireNonNull(sources[slot]).findFrame(tick);
      }
      if (frame == null || (slot > 0 && frame.epoch != assembled.epoch)) {
        return null;
      }
      int slotCount = countAdjacentSlots(slot);
      if (slotCount == streams.length && slotCount == frame.slotCount) {
        frame.endTick = Math.min(assembled.endTick, frame.endTick);
        return frame;
      }
      assembled.setHeader(tick, Math.min(assembled.endTick, frame.endTick), frame.epoch);
      builder.copySlots(frame, sourceSlots[slot], slotCount);
      slot += slotCount;
    }
    return assembled;
  }

  /** Returns the count of slots from {@code firstSlot} on that are adjacent in one source too. */
  private int countAdjacentSlots(int firstSlot) {
    int slot = firstSlot + 1;
    while (slot < streams.length
        && sources[slot] == sources[firstSlot]
        && sourceSlots[slot] == sourceSlots[slot - 1] + 1) {
      slot++;
    }
    return slot - firstSlot;
  }

  /**
   * Returns the newest tick that every stream has reached, or {@link StreamMessage#NEWEST_TICK} if
   * that is before {@code minTick}, is not available, or has an epoch before {@code minEpoch}.
   */
  long findNewestTick(long minTick, long minEpoch) {
    long newestTick = Long.MAX_VALUE;
    for (int count = 0; count < streams.length; count++) {
      PublishedStream stream = streams[laggingSlot];
      long tick = stream.getEndTick() - 1;
      if (tick < minTick || (minEpoch > 0 && findEpoch(stream, tick) < minEpoch)) {
        return StreamMessage.NEWEST_TICK;
      }
      newestTick = Math.min(newestTick, tick);
      laggingSlot = (laggingSlot + 1) % streams.length;
    }
    Frame newest = assembleFrame(newestTick);
    return newest != null && newest.epoch >= minEpoch ? newestTick : StreamMessage.NEWEST_TICK;
  }

  /** Returns -1 if the value at {@code tick} is not available. */
  private static long findEpoch(PublishedStream stream, long tick) {
    Location location = stream.findLocation(tick);
    Frame frame = location == null ? null : location.publication().findFrame(tick);
    return frame == null ? -1 : frame.epoch;
  }
}
