package io.bumpless.stream;

import io.bumpless.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Decides whether a node's batches wait for the rest of their stage, and whether they are relayed.
 *
 * <p>Both save messages and add latency that admission does not count. So they are on only where
 * dozens of subscribers share this node's machine, whose cores messages would otherwise saturate
 * (journal/dense-traffic.md).
 */
final class BatchingPolicy {
  static final int MIN_COLOCATED_SUBSCRIBER_COUNT = 32;

  /**
   * With fewer entries per tick, many stages have none for a given peer, and relays cost more than
   * they save.
   */
  static final int MIN_RELAYED_SUBSCRIPTION_COUNT = 2500;

  static final long MAX_TIMEOUT_NS = 6_000_000;

  /** A relay's stage has entries of every worker, and those take turns on the cores. */
  private static final double RELAY_TIMEOUT_FACTOR = 1.4;

  private static final int TIMEOUTS_PER_DEADLINE = 16;

  static final int MAX_TIMEOUT_DOUBLINGS = 2;

  private final Environment environment;
  private final RelayRouter router;
  private final List<PeerOutbox> outboxes = new ArrayList<>();

  /** Has an outbox once for each time that it started to wait since the last timer. */
  private final Queue<PeerOutbox> heldOutboxes = new ArrayDeque<>();

  private final Runnable timeoutHandler = this::releaseDueOutboxes;
  private long maxTimeoutNs;
  private long timeoutNs;
  private long timerNs = PeerOutbox.NOT_HELD;
  private long newestTick;
  private boolean isUsingRelays;

  BatchingPolicy(Environment environment, RelayRouter router) {
    this.environment = environment;
    this.router = router;
  }

  void setDeadlineUs(long deadlineUs) {
    maxTimeoutNs = Math.min(MAX_TIMEOUT_NS, 1000 * deadlineUs / TIMEOUTS_PER_DEADLINE);
  }

  void addOutbox(PeerOutbox outbox) {
    outboxes.add(outbox);
  }

  boolean isHoldingBatches() {
    return timeoutNs > 0;
  }

  /** Returns true if this node forwards or receives relayed entries. */
  boolean isUsingRelays() {
    return isUsingRelays;
  }

  /** Adapts to the current subscribers. */
  void sweep() {
    int subscriberCount = 0;
    int subscriptionCount = 0;
    for (PeerOutbox outbox : outboxes) {
      if (isHoldingBatches()) {
        outbox.sweep();
      }
      if (outbox.subscriptionCount > 0 && outbox.isColocated()) {
        subscriberCount++;
        subscriptionCount += outbox.subscriptionCount;
      }
    }
    boolean isDense =
        !router.isGateway()
            && maxTimeoutNs > 0
            && subscriberCount >= MIN_COLOCATED_SUBSCRIBER_COUNT;
    router.followCluster();
    boolean isHeavilyLoaded = isDense && subscriptionCount >= MIN_RELAYED_SUBSCRIPTION_COUNT;
    router.updateNextHops(outboxes, isHeavilyLoaded);
    long relayTimeoutNs = (long) (RELAY_TIMEOUT_FACTOR * (double) maxTimeoutNs);
    isUsingRelays = router.takeRelayActivity();
    if (isUsingRelays && router.isGateway()) {
      timeoutNs = relayTimeoutNs;
    } else if (isHeavilyLoaded) {
      timeoutNs = 2 * relayTimeoutNs;
    } else {
      timeoutNs = isDense ? maxTimeoutNs : 0;
    }
  }

  /**
   * Returns how often the timeout doubles for an entry. Once ticks overlap, some stage is always
   * incomplete, and a message per timeout and peer would keep the machine overloaded. So older
   * ticks wait longer. So do sealed inputs, which go to every worker without a relay.
   */
  int getTimeoutDoublings(int stage, long tick) {
    newestTick = Math.max(newestTick, tick);
    return stage == 0
        ? MAX_TIMEOUT_DOUBLINGS
        : (int) Math.min(newestTick - tick, MAX_TIMEOUT_DOUBLINGS);
  }

  /** Returns the time by which {@code outbox}, which starts to wait now, is released. */
  long startTimeout(PeerOutbox outbox, int doublingCount) {
    long nowNs = environment.clock().getMonotonicNs();
    long releaseNs = nowNs + (timeoutNs << doublingCount);
    heldOutboxes.add(outbox);
    scheduleTimer(releaseNs, nowNs);
    return releaseNs;
  }

  private void scheduleTimer(long releaseNs, long nowNs) {
    if (releaseNs < timerNs) {
      timerNs = releaseNs;
      environment.scheduler().schedule(releaseNs - nowNs, timeoutHandler);
    }
  }

  /** Also releases those that are nearly due, so that one wake-up serves many. */
  private void releaseDueOutboxes() {
    long nowNs = environment.clock().getMonotonicNs();
    long dueNs = nowNs + timeoutNs / 4;
    if (timerNs > dueNs) {
      return; // An earlier timer has replaced this one.
    }
    long nextReleaseNs = PeerOutbox.NOT_HELD;
    for (int count = heldOutboxes.size(); count > 0; count--) {
      PeerOutbox outbox = heldOutboxes.remove();
      if (outbox.getReleaseNs() <= dueNs) {
        outbox.requestFlush();
      } else if (outbox.getReleaseNs() != PeerOutbox.NOT_HELD && !heldOutboxes.contains(outbox)) {
        heldOutboxes.add(outbox);
        nextReleaseNs = Math.min(nextReleaseNs, outbox.getReleaseNs());
      }
    }
    timerNs = PeerOutbox.NOT_HELD;
    scheduleTimer(nextReleaseNs, nowNs);
  }
}
