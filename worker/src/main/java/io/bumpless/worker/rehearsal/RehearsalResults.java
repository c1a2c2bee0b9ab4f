package io.bumpless.worker.rehearsal;

import io.bumpless.engine.Rehearsal;
import io.bumpless.protocol.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The verdicts of one epoch's rehearsals on this worker. They outlast a change of its plan. */
final class RehearsalResults {
  /** Set by a failed rehearsal on the compute executor, or when the epoch is no longer prepared. */
  final AtomicBoolean isAborted = new AtomicBoolean();

  private final IntHashSet rehearsedIds = new IntHashSet();
  private final IntHashSet checkedIds = new IntHashSet();
  private final Map<Integer, WorkerReport.Rehearsal> reportsByStream = new TreeMap<>();
  private WorkerReport.@Nullable Failure failure;
  private boolean needsControl;

  void addResult(RehearsalTask task, Rehearsal.Result result) {
    if (result.failure() != null) {
      failure = new WorkerReport.Failure(task.epoch(), task.streamId(), result.failure());
      return;
    }
    getPassedIds(task).add(task.streamId());
    if (task.kind() == RehearsalTask.Kind.EDITED) {
      reportsByStream.put(
          task.streamId(),
          new WorkerReport.Rehearsal(
              task.streamId(),
              result.stepCount(),
              result.differingStepCount(),
              result.stepTimeNs(),
              result.digest()));
    }
  }

  /** A consumer, here or on another worker, has rejected an input in the screening. */
  void requestControl() {
    needsControl = true;
  }

  boolean needsControl() {
    return needsControl;
  }

  boolean hasPassed(RehearsalTask task) {
    return getPassedIds(task).contains(task.streamId());
  }

  boolean isRehearsed(int streamId) {
    return rehearsedIds.contains(streamId);
  }

  int getPassedCount() {
    return rehearsedIds.size() + checkedIds.size();
  }

  boolean hasFailed() {
    return failure != null;
  }

  WorkerReport.@Nullable Failure getFailure() {
    return failure;
  }

  /** Returns the passed rehearsals of new versions, by ascending stream. */
  List<WorkerReport.Rehearsal> listReports() {
    return List.copyOf(reportsByStream.values());
  }

  private IntHashSet getPassedIds(RehearsalTask task) {
    return task.kind() == RehearsalTask.Kind.DELAYED ? checkedIds : rehearsedIds;
  }
}
