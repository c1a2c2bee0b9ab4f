package io.bumpless.manager.relocation;

import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.Relocation;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a slow worker endangers deadlines. Hedged frames mask one slow replica, so a
 * cycle is late only while a second one stalls too. See journal/leaving-slow-workers.md.
 */
record DeadlineRisk(Map<String, NodeDelay> delays, long deadlineUs) {
  /**
   * A replica masks another's stalls while its own delay is under this fraction of the deadline.
   */
  private static final int MASKING_DEADLINE_DIVISOR = 128;

  /** A worker that is later than this fraction is as good as down, whatever its peers are. */
  private static final int SEVERE_DEADLINE_DIVISOR = 64;

  /** {@code hostLists} are the distinct hosts of all components. */
  boolean isAtRiskFrom(SlowNode worker, Collection<List<String>> hostLists) {
    return worker.cause() == Relocation.Cause.SLOW_STEPS
        || isSevere(worker)
        || hostLists.stream()
            .anyMatch(hosts -> hosts.contains(worker.name()) && !isMasked(worker.name(), hosts));
  }

  boolean isSevere(SlowNode worker) {
    return worker.latenessUs() > deadlineUs / SEVERE_DEADLINE_DIVISOR;
  }

  private boolean isMasked(String worker, List<String> hosts) {
    return hosts.size() > 1 && hosts.stream().allMatch(host -> host.equals(worker) || isFast(host));
  }

  private boolean isFast(String worker) {
    NodeDelay delay = delays.get(worker);
    return delay != null && delay.meanUs() <= deadlineUs / MASKING_DEADLINE_DIVISOR;
  }
}
