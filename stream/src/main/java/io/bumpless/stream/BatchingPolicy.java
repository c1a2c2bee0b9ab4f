package io.bumpless.stream;

import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a node's batches wait for the rest of their stage, and whether they are relayed.
 *
 * <p>Both save messages and add latency that admission does not count. So they are on only where
 * dozens of subscribers share this node's machine, whose cores messages would otherwise saturate
 * (journal/large-scenarios.md).
 */
final class BatchingPolicy {
  static final int MIN_COLOCATED_SUBSCRIBER_COUNT = 32;

  /**
   * With fewer entries per tick, many stages have none for a given peer, and relays save little.
   */
  static final int MIN_RELAYED_SUBSCRIPTION_COUNT = 1000;

  static final long MAX_TIMEOUT_NS = 6_000_000;

  /** A relay's stage has entries of every worker, and must not wait long for the slowest. */
  private static final long RELAY_TIMEOUT_NS = 3_000_000;

  private static final int TIMEOUTS_PER_DEADLINE = 16;

  private final Environment environment;
  private final RelayRouter router;
  private final List<PeerOutbox> outboxes = new ArrayList<>();
  private final Runnable timeoutHandler = this::releaseDueOutboxes;
  private long maxTimeoutNs;
  private long timeoutNs;
  private boolean isTimerSet;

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

  /** Adapts to the current subscribers. */
  void sweep() {
    int subscriberCount = 0;
    int subscriptionCount = 0;
    for (PeerOutbox outbox : outboxes) {
      if (outbox.subscriptionCount > 0 && outbox.isColocated()) {
        subscriberCount++;
        subscriptionCount += outbox.subscriptionCount;
      }
    }
    boolean isDense = maxTimeoutNs > 0 && subscriberCount >= MIN_COLOCATED_SUBSCRIBER_COUNT;
    router.followCluster();
    router.updateNextHops(outboxes, isDense && subscriptionCount >= MIN_RELAYED_SUBSCRIPTION_COUNT);
    if (router.takeForwardingActivity()) {
      timeoutNs = RELAY_TIMEOUT_NS;
    } else {
      timeoutNs = isDense ? maxTimeoutNs : 0;
    }
  }

  /** Returns the time by which an outbox that starts to wait now is released. */
  long startTimeout() {
    if (!isTimerSet) {
      isTimerSet = true;
      environment.scheduler().schedule(timeoutNs, timeoutHandler);
    }
    return environment.clock().getMonotonicNs() + timeoutNs;
  }

  /** Also releases those that are nearly due, so that one wake-up serves many. */
  private void releaseDueOutboxes() {
    long nowNs = environment.clock().getMonotonicNs();
    long nextReleaseNs = PeerOutbox.NOT_HELD;
    for (PeerOutbox outbox : outboxes) {
      if (outbox.getReleaseNs() <= nowNs + timeoutNs / 4) {
        outbox.requestFlush();
      } else {
        nextReleaseNs = Math.min(nextReleaseNs, outbox.getReleaseNs());
      }
    }
    isTimerSet = nextReleaseNs != PeerOutbox.NOT_HELD;
    if (isTimerSet) {
      environment.scheduler().schedule(nextReleaseNs - nowNs, timeoutHandler);
    }
  }
}
