package io.bumpless.stream;

import java.util.Arrays;

/**
 * Chooses the gateways from which a subscription takes sealed inputs.
 *
 * <p>A tick is sealed by a majority, whose members all publish it. So it is enough to ask so many
 * gateways that every majority has one of them. The slowest are left out, which also relieves a
 * gateway that is overloaded.
 */
final class GatewaySelector {
  /** The weight of a copy's lag in the moving average is the inverse of this. */
  private static final int AVERAGED_COPY_COUNT = 8;

  /** At each timeout check, the lag of a gateway that is left out falls by the inverse of this. */
  private static final int DECAY_CHECK_COUNT = 32;

  /** A gateway is tried again once it seems faster than a selected one by this much. */
  private static final long MIN_GAIN_NS = 1_000_000;

  /** Bounds the time until a gateway that has caught up is tried again. */
  private static final long MAX_LAG_NS = 50_000_000;

  private GatewaySelector() {}

  /** Returns true if {@code publishers} are gateways, of which one can be left out. */
  static boolean canLeaveOut(Publisher[] publishers) {
    return publishers.length > 2
        && Arrays.stream(publishers).allMatch(publisher -> publisher.peer.isGateway);
  }

  /** Records that a copy of {@code gateway} came {@code lagNs} after the first one. */
  static void recordLag(Publisher gateway, long lagNs) {
    gateway.meanLagNs += (Math.min(lagNs, MAX_LAG_NS) - gateway.meanLagNs) / AVERAGED_COPY_COUNT;
  }

  /**
   * Returns the indexes of the gateways to leave out until the next timeout check, as a bit mask. A
   * gateway that sends nothing stays subscribed, so that its silence is reported.
   */
  static long selectUnneeded(Publisher[] gateways) {
    int neededCount = (gateways.length + 1) / 2;
    int sendingCount = 0;
    int slowestIndex = -1;
    for (int index = 0; index < gateways.length; index++) {
      Publisher gateway = gateways[index];
      if (gateway.isSubscribed && gateway.recentEndTick > 0) {
        sendingCount++;
        if (slowestIndex < 0 || gateway.meanLagNs > gateways[slowestIndex].meanLagNs) {
          slowestIndex = index;
        }
      }
    }
    if (sendingCount < neededCount) {
      return 0;
    }
    long unneededMask = sendingCount > neededCount ? 1L << slowestIndex : 0;
    for (int index = 0; index < gateways.length; index++) {
      Publisher gateway = gateways[index];
      if (!gateway.isSubscribed) {
        gateway.meanLagNs -= gateway.meanLagNs / DECAY_CHECK_COUNT;
        if (gateway.meanLagNs + MIN_GAIN_NS > gateways[slowestIndex].meanLagNs) {
          unneededMask |= 1L << index;
        }
      }
    }
    return unneededMask;
  }
}
