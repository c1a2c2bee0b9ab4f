package io.bumpless.gateway.sealing;

/**
 * Measures the one-way delay to a peer from echoed timestamps. It takes the shortest recent round
 * trip, which leaves out the pauses of both machines.
 */
final class DelayEstimator {
  private static final long WINDOW_US = 2_000_000;
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The peer's clock in its last batch, minus this gateway's at the arrival. */
  private long peerOffsetUs = UNKNOWN;

  private long windowEndUs = Long.MIN_VALUE;
  private long minRoundTripUs = UNKNOWN;
  private long previousMinRoundTripUs = UNKNOWN;

  /** Takes the timestamps of a {@link io.bumpless.protocol.GatewayPeerMessage.Batch}. */
  void recordArrival(long sentUs, long echoUs, long nowUs) {
    peerOffsetUs = sentUs - nowUs;
    if (echoUs == 0) {
      return;
    }
    if (nowUs >= windowEndUs) {
      windowEndUs = nowUs + WINDOW_US;
      previousMinRoundTripUs = minRoundTripUs;
      minRoundTripUs = UNKNOWN;
    }
    minRoundTripUs = Math.clamp(nowUs - echoUs, 0, minRoundTripUs);
  }

  long getEchoUs(long nowUs) {
    return peerOffsetUs == UNKNOWN ? 0 : nowUs + peerOffsetUs;
  }

  /** Returns 0 before the first round trip. */
  long getDelayNs() {
    long roundTripUs = Math.min(minRoundTripUs, previousMinRoundTripUs);
    return roundTripUs == UNKNOWN ? 0 : 1000 * (roundTripUs / 2);
  }
}
