package io.bumpless.stream;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link FrameSource} that this node serves to whoever subscribes to any of its streams. */
public final class Publication {
  private enum State {
    OPEN,
    FINISHED,
    CLOSED
  }

  final int[] streamIds;
  final FrameSource source;
  final List<Subscriber> subscribers = new ArrayList<>();

  private final PublicationIndex index;
  private final Frame view = new Frame();
  private State state = State.OPEN;

  Publication(int[] streamIds, FrameSource source, PublicationIndex index) {
    this.streamIds = streamIds;
    this.source = source;
    this.index = index;
  }

  /** Sends what the source has gained to the subscribers that wait for it. */
  public void sendFrames() {
    for (int position = 0; position < subscribers.size(); position++) {
      subscribers.get(position).sendFrames();
    }
  }

  /**
   * Returns the lowest tick from the source's first on that a subscriber waits for, or {@link
   * Long#MAX_VALUE}.
   */
  public long getOldestRequestedTick() {
    long oldestTick = Long.MAX_VALUE;
    for (Subscriber subscriber : subscribers) {
      if (subscriber.getNextTick() >= source.getFirstTick()) {
        oldestTick = Math.min(oldestTick, subscriber.getNextTick());
      }
    }
    return oldestTick;
  }

  /** Declares that the source gains no further frames. Those that it has are still served. */
  public void finish() {
    if (state == State.OPEN) {
      state = State.FINISHED;
      index.finishPublication(this);
    }
  }

  public void close() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      index.removePublication(this);
    }
  }

  boolean containsTick(long tick) {
    return state != State.CLOSED && tick < source.getEndTick() && tick >= source.getFirstTick();
  }

  /** Returns true if the source has yet to reach {@code tick}. */
  boolean isTickPending(long tick) {
    return state == State.OPEN && tick >= source.getEndTick() && tick >= source.getFirstTick();
  }

  /** Returns the frame at {@code tick}, valid until the next call, or null. */
  @Nullable Frame findFrame(long tick) {
    return state != State.CLOSED && source.readFrame(tick, view) ? view : null;
  }
}
