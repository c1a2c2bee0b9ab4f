package io.bumpless.stream;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.stream.PublishedStream.Location;
import org.jspecify.annotations.Nullable;

/**
 * Builds the frames of one subscriber's list of streams from this node's publications.
 *
 * <p>It remembers where the values were, as runs of slots, and how many runs of the awaited tick
 * have arrived. So the work for a frame is proportional to its runs, of which most frames have one.
 */
final class FrameAssembler {
  /** Adjacent slots whose values were last found in adjacent slots of one publication. */
  private static final class Run {
    final int firstSlot;
    int slotCount;
    @Nullable Run next;
    @Nullable Publication source;
    int firstSourceSlot;

    /** Whether no other publication can have a later value of the first slot. */
    boolean hasSoleSource;

    Run(int firstSlot, int slotCount, @Nullable Run next) {
      this.firstSlot = firstSlot;
      this.slotCount = slotCount;
      this.next = next;
    }

    /** A live subscriber asks this after every frame, and then visits no stream. */
    boolean isTickPending(long tick) {
      return hasSoleSource && requireNonNull(source).isTickPending(tick);
    }

    /** Moves the slots after the first {@code keptCount} to a new run without a source. */
    void splitAfter(int keptCount) {
      next = new Run(firstSlot + keptCount, slotCount - keptCount, next);
      slotCount = keptCount;
    }
  }

  private final PublishedStream[] streams;
  private final int slotCount;
  private final FrameBuilder builder;
  private Run firstRun;

  /** The runs before {@code awaitedRun}, or all if that is null, were found at this tick. */
  private long awaitedTick = -1;

  private @Nullable Run awaitedRun;

  /** The slot that last kept {@link #findNewestTick} from having a result. */
  private int laggingSlot;

  FrameAssembler(PublishedStream[] streams, FrameBuilder builder) {
    this.streams = streams;
    this.builder = builder;
    slotCount = streams.length;
    firstRun = new Run(0, slotCount, null);
    awaitedRun = firstRun;
  }

  void forgetSources() {
    firstRun = new Run(0, slotCount, null);
    awaitedRun = firstRun;
  }

  /** Returns true if every stream has had a value at {@code tick}. */
  boolean hasArrived(long tick) {
    Run run = tick == awaitedTick ? awaitedRun : firstRun;
    while (run != null && hasArrived(run, tick)) {
      run = run.next;
    }
    awaitedTick = tick;
    awaitedRun = run;
    return run == null;
  }

  /**
   * After {@link #hasArrived} has returned false, returns true if the missing value has expired.
   */
  boolean isAwaitedValueExpired() {
    Run run = requireNonNull(awaitedRun);
    return !run.isTickPending(awaitedTick) && streams[run.firstSlot].isExpired(awaitedTick);
  }

  private boolean hasArrived(Run run, long tick) {
    return (run.source != null && run.source.containsTick(tick))
        || (!run.isTickPending(tick) && locateRun(run, tick));
  }

  /**
   * Searches all publications for the first value of {@code run}, and splits off the slots that do
   * not follow it there. Returns false if none has it.
   */
  private boolean locateRun(Run run, long tick) {
    PublishedStream stream = streams[run.firstSlot];
    Location first = stream.findLocation(tick);
    if (first != null) {
      run.source = first.publication();
      run.firstSourceSlot = first.slot();
      for (int index = 1; index < run.slotCount; index++) {
        Location location = streams[run.firstSlot + index].findLocation(tick);
        if (location == null
            || location.publication() != first.publication()
            || location.slot() != first.slot() + index) {
          run.splitAfter(index);
        }
      }
    }
    run.hasSoleSource = stream.isSoleSource(run.source, tick);
    return first != null;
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
      awaitedRun = firstRun;
      frame = hasArrived(tick) ? copyValues(tick) : null;
    }
    return frame;
  }

  /** A list that equals that of one publication needs no copy. */
  private @Nullable Frame copyValues(long tick) {
    Frame assembled = builder.getFrame();
    builder.startFrame(tick, tick + Integer.MAX_VALUE, 0, slotCount);
    for (Run run = firstRun; run != null; run = run.next) {
      Frame frame = requireNonNull(run.source).findFrame(tick);
      if (frame == null || (run != firstRun && frame.epoch != assembled.epoch)) {
        return null;
      }
      if (run.slotCount == slotCount && slotCount == frame.slotCount) {
        frame.endTick = Math.min(assembled.endTick, frame.endTick);
        return frame;
      }
      assembled.setHeader(tick, Math.min(assembled.endTick, frame.endTick), frame.epoch);
      builder.copySlots(frame, run.firstSourceSlot, run.slotCount);
    }
    return assembled;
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
