package io.bumpless.stream;

/** Events of a {@link StreamHub} that only a worker acts on. */
public interface StreamListener {
  StreamListener NONE = new StreamListener() {};

  /** Reports the epoch of incoming entries, before they are delivered. */
  default void handleEpoch(long epoch, long activationTick) {}

  /** Reports that a subscriber can get a published stream from {@code tick} nowhere else. */
  default void handleReplay(int streamId, long tick) {}

  /**
   * Returns the first tick that a stream can still have, although it starts at {@code firstTick}.
   */
  default long getFirstReplayableTick(int streamId, long firstTick) {
    return firstTick;
  }

  /** Returns true if a published stream may be behind because of a dispute. */
  default boolean isRecomputing(int streamId) {
    return false;
  }

  /** Reports that the entry published at {@code tick} differs from other publishers' entries. */
  default void handleOutvoted(int streamId, long tick) {}

  /** Reports that the publishers' entries at {@code tick} differ, and no two of them are equal. */
  default void handleDisputed(int streamId, long tick) {}
}
