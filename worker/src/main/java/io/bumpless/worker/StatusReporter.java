package io.bumpless.worker;

import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.worker.region.ReplicaSet;
import io.bumpless.worker.region.StatusBuilder;
import io.bumpless.worker.transfer.ArchiveRepair;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a manager's polls, and reports progress between polls so that a change need not wait for
 * one.
 */
final class StatusReporter {
  /** Merges the reports of replicas that progress together. */
  private static final long MIN_DELAY_NS = 15_000_000;

  /** A report describes every replica, so a worker with more of them reports less often. */
  private static final long DELAY_NS_PER_REPLICA = 25_000;

  private final Environment environment;
  private final ReplicaSet replicas;
  private final LongSupplier assignmentVersion;
  private final ArchiveRepair archiveRepair;
  private final long incarnation;
  private @Nullable String manager;
  private long sequence;
  private boolean isReportScheduled;
  private int tracedUnpreparedCount;

  StatusReporter(
      Environment environment,
      ReplicaSet replicas,
      LongSupplier assignmentVersion,
      ArchiveRepair archiveRepair) {
    this.archiveRepair = archiveRepair;
    this.environment = environment;
    this.replicas = replicas;
    this.assignmentVersion = assignmentVersion;
    this.incarnation = environment.random().nextLong();
  }

  void handlePoll(String sender, long pollSequence) {
    manager = sender;
    sequence = pollSequence;
    sendStatus();
  }

  void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      environment
          .scheduler()
          .schedule(
              Math.max(MIN_DELAY_NS, DELAY_NS_PER_REPLICA * replicas.getReplicaCount()),
              () -> {
                isReportScheduled = false;
                sendStatus();
              });
    }
  }

  private void sendStatus() {
    if (manager != null) {
      StatusBuilder status = new StatusBuilder(replicas.getServices());
      replicas.collectStatus(status);
      WorkerReport.Status report =
          status.build(
              sequence,
              incarnation,
              assignmentVersion.getAsLong(),
              archiveRepair.getPendingSources());
      environment.transport().send(manager, report);
      int unpreparedCount =
          report.preparations().stream().mapToInt(each -> each.pendingStreamIds().length).sum();
      if (unpreparedCount != tracedUnpreparedCount) {
        tracedUnpreparedCount = unpreparedCount;
        environment
            .tracer()
            .recordEvent(
                EventKind.PREPARATION_REPORTED, tracedUnpreparedCount, report.assignmentVersion());
      }
    }
  }
}
