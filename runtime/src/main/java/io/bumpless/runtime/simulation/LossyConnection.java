package io.bumpless.runtime.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of a TCP connection that loses packets. No message is lost, but a lost packet
 * delays its message and all later ones until it has been retransmitted.
 */
final class LossyConnection {
  /** Linux adds this to the round-trip time to get the retransmission timeout. */
  private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  /** A message that was sent, and the time from which the receiver's kernel has all of it. */
  private static final class Segment {
    final Runnable delivery;
    long arrivalNs;

    Segment(Runnable delivery, long arrivalNs) {
      this.delivery = delivery;
      this.arrivalNs = arrivalNs;
    }
  }

  private final Simulation simulation;
  private final Queue<Segment> undelivered = new ArrayDeque<>();

  LossyConnection(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Runs {@code delivery} in order, after {@code delayNs} unless a retransmission delays it. */
  void sendMessage(long delayNs, boolean isLost, Runnable delivery) {
    long arrivalNs = simulation.getNowNs() + delayNs;
    long retransmittedNs = arrivalNs + 2 * delayNs;
    if (isLost) {
      arrivalNs = retransmittedNs + MIN_RETRANSMISSION_TIMEOUT_NS;
    } else if (!undelivered.isEmpty()) {
      // The selective acknowledgement of this message reveals the earlier losses.
      for (Segment earlier : undelivered) {
        earlier.arrivalNs = Math.min(earlier.arrivalNs, retransmittedNs);
      }
      simulation.schedule(retransmittedNs - simulation.getNowNs(), this::deliverArrivedMessages);
    }
    undelivered.add(new Segment(delivery, arrivalNs));
    simulation.schedule(arrivalNs - simulation.getNowNs(), this::deliverArrivedMessages);
  }

  private void deliverArrivedMessages() {
    while (!undelivered.isEmpty() && undelivered.element().arrivalNs <= simulation.getNowNs()) {
      undelivered.remove().delivery.run();
    }
  }
}
