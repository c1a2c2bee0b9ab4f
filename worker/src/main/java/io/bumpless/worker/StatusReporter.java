package io.bumpless.worker;

import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.StatusEncoder;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.worker.region.ReplicaSet;
import io.bumpless.worker.region.StatusBuilder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a manager's polls, sends the heartbeats that they request, and reports progress in
 * between so that a change need not wait for either.
 */
final class StatusReporter {
  /** Merges the reports of replicas that progress together. The first of them leaves at once. */
  private static final long MIN_INTERVAL_NS = 5_000_000;

  /** A report that takes long, because many replicas are recovering, is repeated more rarely. */
  private static final int INTERVAL_PER_DURATION = 10;

  private final Environment environment;
  private final ReplicaSet replicas;
  private final LongSupplier assignmentVersion;
  private final Supplier<List<String>> listPendingArchiveSources;
  private final long incarnation;
  private final long startedNs;
  private final StatusEncoder encoder = new StatusEncoder();
  private @Nullable String manager;
  private long sequence;
  private long sequenceOffsetNs;
  private long pollCount;
  private long statusCount;
  private long nextReportNs = Long.MIN_VALUE / 2;
  private boolean isReportScheduled;
  private int tracedUnpreparedCount;

  StatusReporter(
      Environment environment,
      ReplicaSet replicas,
      LongSupplier assignmentVersion,
      Supplier<List<String>> listPendingArchiveSources) {
    this.listPendingArchiveSources = listPendingArchiveSources;
    this.environment = environment;
    this.replicas = replicas;
    this.assignmentVersion = assignmentVersion;
    this.incarnation = environment.random().nextLong();
    this.startedNs = environment.clock().getMonotonicNs();
  }

  void handlePoll(String sender, WorkerCommand.Poll poll) {
    manager = sender;
    sequence = poll.sequence();
    sequenceOffsetNs = sequence - environment.clock().getMonotonicNs();
    encoder.acknowledgeStatus(poll.knownStatusId());
    sendStatus();
    scheduleHeartbeat(++pollCount, poll.heartbeatCount());
  }

  /** Reports as soon as no live step is ready, and the last progress report is old enough. */
  void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      environment
          .scheduler()
          .schedule(
              Math.max(0, nextReportNs - environment.clock().getMonotonicNs()),
              () -> replicas.getServices().jobs().scheduleBookkeeping(this::reportProgress));
    }
  }

  private void scheduleHeartbeat(long pollNumber, int remainingCount) {
    if (remainingCount <= 0) {
      return;
    }
    environment
        .scheduler()
        .schedule(
            WorkerCommand.Poll.INTERVAL_NS,
            () -> {
              if (pollNumber == pollCount) {
                sequence = environment.clock().getMonotonicNs() + sequenceOffsetNs;
                sendStatus();
                scheduleHeartbeat(pollNumber, remainingCount - 1);
              }
            });
  }

  private void reportProgress() {
    isReportScheduled = false;
    long startNs = environment.clock().getMonotonicNs();
    sendStatus();
    long durationNs = environment.clock().getMonotonicNs() - startNs;
    nextReportNs = startNs + Math.max(MIN_INTERVAL_NS, INTERVAL_PER_DURATION * durationNs);
  }

  private void sendStatus() {
    if (manager != null) {
      StatusBuilder status = new StatusBuilder(replicas.getServices());
      replicas.collectStatus(status);
      WorkerReport.Status report =
          status.build(
              incarnation + statusCount++,
              sequence,
              incarnation,
              TimeUnit.NANOSECONDS.toSeconds(environment.clock().getMonotonicNs() - startedNs),
              assignmentVersion.getAsLong(),
              listPendingArchiveSources.get());
      environment.transport().send(manager, encoder.encodeStatus(report));
      int unpreparedCount =
          report.preparations().stream().mapToInt(PreparationReport::pendingCount).sum();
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
