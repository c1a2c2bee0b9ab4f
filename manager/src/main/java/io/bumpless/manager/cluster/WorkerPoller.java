package io.bumpless.manager.cluster;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StatusDecoder;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets a status from every worker in every round. In a large cluster the workers take turns at
 * being polled, and send heartbeats in the other rounds (journal/status-reports.md).
 */
final class WorkerPoller {
  private static final int POLLS_PER_ROUND = 64;

  /** A worker that receives nothing counts as up for this many rounds longer. */
  private static final int MAX_HEARTBEAT_COUNT = 4;

  /** After a lost status, only the answer to a poll can be decoded. */
  private static final long OVERDUE_NS = WorkerCommand.Poll.INTERVAL_NS * 3 / 2;

  private final Environment environment;
  private final StatusDecoder decoder = new StatusDecoder();
  private long roundCount;
  private boolean wasPauseMasked;
  private boolean wasClusterNew;

  WorkerPoller(Environment environment) {
    this.environment = environment;
  }

  /** Polls those of {@code workers} whose turn it is or that are overdue, or all after any news. */
  void startRound(List<NodeState> workers, boolean isPauseMasked, boolean isClusterNew) {
    int heartbeatCount = Math.clamp((workers.size() - 1) / POLLS_PER_ROUND, 0, MAX_HEARTBEAT_COUNT);
    boolean hasNews = isPauseMasked != wasPauseMasked || isClusterNew != wasClusterNew;
    wasPauseMasked = isPauseMasked;
    wasClusterNew = isClusterNew;
    roundCount++;
    long nowNs = environment.clock().getMonotonicNs();
    for (int index = 0; index < workers.size(); index++) {
      NodeState worker = workers.get(index);
      if (hasNews
          || (roundCount + index) % (heartbeatCount + 1) == 0
          || nowNs - worker.answeredPollNs > OVERDUE_NS) {
        String name = worker.node.name();
        WorkerCommand.Poll poll =
            new WorkerCommand.Poll(
                environment.clock().getMonotonicNs(),
                isPauseMasked,
                decoder.getStatusId(name),
                isClusterNew,
                heartbeatCount);
        environment.transport().send(name, poll);
      }
    }
  }

  /** See {@link StatusDecoder#decodeStatus}. */
  WorkerReport.@Nullable Status decodeStatus(String worker, Message message) {
    return decoder.decodeStatus(worker, message);
  }
}
