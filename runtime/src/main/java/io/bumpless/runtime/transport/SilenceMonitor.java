package io.bumpless.runtime.transport;

/**
 * Decides when one connection has been silent for too long, and when it owes its peer a receipt.
 * The side that dialed expects a receipt for every frame, and a node that accepted for its messages
 * to another node. Any frame serves as a receipt.
 */
final class SilenceMonitor {
  private static final int MAX_HANDSHAKE_CHECK_COUNT = 20;

  private final boolean isOutbound;
  private boolean owesReceipt;
  private boolean hasSentSinceCheck;
  private boolean isAwaitingData = true;
  private int silentCheckCount;
  private int failedAttemptCount;

  SilenceMonitor(boolean isOutbound) {
    this.isOutbound = isOutbound;
  }

  void setFailedAttemptCount(int count) {
    failedAttemptCount = count;
  }

  /** Returns true for attempts at doubling intervals, so that a dead peer does not fill the log. */
  boolean isFailureLogged() {
    return Integer.bitCount(failedAttemptCount) <= 1;
  }

  void recordQueuedFrame() {
    owesReceipt = false;
    isAwaitingData |= isOutbound;
  }

  /** Records a queued frame that is a message from this node to another one. */
  void recordNodeMessage() {
    hasSentSinceCheck = true;
    isAwaitingData = true;
  }

  /**
   * Records bytes from the peer.
   *
   * @param hasNodeMessage true if they may be part of a message from another node to this one
   * @param hasQueuedFrame true if a frame that serves as the receipt is about to be sent
   */
  void recordReceivedData(boolean hasNodeMessage, boolean hasQueuedFrame) {
    isAwaitingData = false;
    silentCheckCount = 0;
    owesReceipt = (owesReceipt || !isOutbound || hasNodeMessage) && !hasQueuedFrame;
  }

  /** Call it once per timeout check. While messages flow, the next one serves as the receipt. */
  boolean pollReceipt() {
    boolean isDue = owesReceipt && !hasSentSinceCheck;
    hasSentSinceCheck = false;
    return isDue;
  }

  /** Counts one timeout check. Returns true if expected data is overdue. */
  boolean countCheck(int maxSilentCheckCount) {
    return isAwaitingData && ++silentCheckCount > maxSilentCheckCount;
  }

  /**
   * Like {@link #countCheck}, before the peer's hello. It allows more time, because a handshake
   * that times out on an overloaded machine would only be repeated, and add load.
   */
  boolean countHandshakeCheck(int maxSilentCheckCount, boolean hasReceivedData) {
    return countCheck(
        (hasReceivedData ? MAX_HANDSHAKE_CHECK_COUNT : maxSilentCheckCount)
            + Math.min(failedAttemptCount, 2 * maxSilentCheckCount));
  }
}
