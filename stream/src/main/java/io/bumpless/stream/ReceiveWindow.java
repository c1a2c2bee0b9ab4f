package io.bumpless.stream;

/** The flow control of one subscription: the tick up to which its publishers may send. */
final class ReceiveWindow {
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int MIN_TICK_COUNT = 4;
  private static final int MAX_TICK_COUNT = 128;

  private final StreamHub hub;
  private final FrameVoter voter;
  private int tickCount = MIN_TICK_COUNT;

  /** The lowest end that any publisher was told. */
  private long endTick = Long.MAX_VALUE;

  ReceiveWindow(StreamHub hub, FrameVoter voter) {
    this.hub = hub;
    this.voter = voter;
  }

  long getEndTick() {
    return endTick;
  }

  void recordFrameSize(int sizeBytes) {
    tickCount = Math.clamp(WINDOW_BYTES / sizeBytes, MIN_TICK_COUNT, MAX_TICK_COUNT);
  }

  /** Returns the end for a request to one publisher. */
  long grantEndTick() {
    long allowedEndTick = getAllowedEndTick();
    endTick = Math.min(endTick, allowedEndTick);
    return allowedEndTick;
  }

  /** Extends the window, because all publishers are about to be told its end anyway. */
  void extendForRenewal() {
    endTick = Math.max(endTick, getAllowedEndTick());
  }

  /** Extends the window if half of it is used. Returns true if all publishers must be told. */
  boolean extendIfHalfUsed() {
    long allowedEndTick = getAllowedEndTick();
    boolean isFirstWindow = endTick == Long.MAX_VALUE && voter.isOrdered();
    if (!isFirstWindow && allowedEndTick - endTick < tickCount / 2) {
      return false;
    }
    endTick = allowedEndTick;
    return true;
  }

  /**
   * While the node is over its memory limit, the window follows the reader instead of the
   * publishers.
   */
  private long getAllowedEndTick() {
    if (!voter.isOrdered()) {
      return Long.MAX_VALUE;
    }
    boolean isLimited =
        voter.accepted.getSizeBytes() > 4 * WINDOW_BYTES
            && voter.accepted.getFrameCount() > 2 * MIN_TICK_COUNT
            && hub.isOverMemoryLimit();
    return voter.accepted.getEndTick() + (isLimited ? 0 : tickCount);
  }
}
