package io.bumpless.model.placement;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One worker for each replica index, in one {@link ListSchedule}. All pipelines run the same
 * schedule, so these workers act as one processor.
 */
final class Processor {
  /**
   * What a processor offers before the schedule starts.
   *
   * @param isOpen whether it takes tasks that are not on it already
   * @param sharingCount the most open processors that share one of its workers, itself included
   * @param otherLoadUs the greatest load of its workers from tasks that are not scheduled
   * @param freeBytes the least state that one of its workers still has memory for
   */
  record Capacity(
      List<String> hosts, boolean isOpen, int sharingCount, long otherLoadUs, long freeBytes) {}

  final Capacity capacity;
  final int index;

  /** The ready tasks that another processor may steal, and those that none may. */
  final Queue<ScheduledTask> stealableTasks = new PriorityQueue<>();

  final Queue<ScheduledTask> boundTasks = new PriorityQueue<>();

  /** The estimated time that its ready tasks take. */
  long queuedUs;

  long busyUntilUs;
  long retryUs;
  long loadUs;
  long freeBytes;

  /** A long step that is bound to it and has not run. It would block every other area's tasks. */
  @Nullable ScheduledTask pendingAnchor;

  private @Nullable ScheduledTask longestTask;
  private long longestStepUs;
  private long secondLongestStepUs;

  Processor(Capacity capacity, int index, long minBlockingUs) {
    this.capacity = capacity;
    this.index = index;
    busyUntilUs = capacity.otherLoadUs;
    loadUs = capacity.otherLoadUs;
    freeBytes = capacity.freeBytes;
    longestStepUs = minBlockingUs;
    secondLongestStepUs = minBlockingUs;
  }

  long getDurationUs(long costUs) {
    return costUs * capacity.sharingCount;
  }

  /** Counts the time and the memory of {@code task}. */
  void reserveResources(ScheduledTask task) {
    loadUs += getDurationUs(task.getCostUs());
    freeBytes -= task.vertex.task.stateBytes() * capacity.sharingCount;
    secondLongestStepUs = Math.max(secondLongestStepUs, Math.min(longestStepUs, task.getCostUs()));
    if (task.getCostUs() > longestStepUs) {
      longestStepUs = task.getCostUs();
      longestTask = task;
    }
  }

  boolean hasMemoryFor(ScheduledTask task) {
    return task.vertex.task.stateBytes() * capacity.sharingCount <= freeBytes;
  }

  /** Returns when {@code task} can start here, if another step has just begun at its arrival. */
  long getReleaseUs(ScheduledTask task) {
    long arrivalUs = task.getRemoteArrivalUs(this);
    boolean precedesLongest = longestTask != null && task.vertex.anchor.equals(longestTask.vertex);
    return arrivalUs == 0 ? 0 : arrivalUs + (precedesLongest ? secondLongestStepUs : longestStepUs);
  }

  Queue<ScheduledTask> getQueue(ScheduledTask task) {
    return task.isBound ? boundTasks : stealableTasks;
  }

  /** Returns the ready task that should run first, or null. */
  @Nullable ScheduledTask peekTask() {
    ScheduledTask bound = boundTasks.peek();
    ScheduledTask stealable = stealableTasks.peek();
    return bound == null || (stealable != null && stealable.compareTo(bound) < 0)
        ? stealable
        : bound;
  }
}
