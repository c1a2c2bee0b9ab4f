package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;

import java.util.ArrayList;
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
  final List<PlannedFragment> fragments = new ArrayList<>();

  /** The areas of the tasks that it has run. */
  final List<Area> areas = new ArrayList<>();

  /** The other load counts as running first. */
  long busyUntilUs;

  /** The time of its latest wake-up event. */
  long wakeUpUs = -1;

  long loadUs;

  /** A long step that is bound to it and has not run. It would block every other area's tasks. */
  @Nullable ScheduledTask pendingAnchor;

  private final Queue<ScheduledTask> stealableTasks =
      new PriorityQueue<>(ScheduledTask::compareUrgency);
  private final Queue<ScheduledTask> boundTasks =
      new PriorityQueue<>(ScheduledTask::compareUrgency);
  private final long maxLoadUs;

  /** The steps of the ready tasks, and of those that only wait for them. */
  private long queuedUs;

  private long freeBytes;
  private TaskGraph.@Nullable Vertex longestVertex;
  private long longestStepUs;
  private long secondLongestStepUs;

  /** {@code usualStepUs} stands in for the steps that it will get later. */
  Processor(Capacity capacity, long maxLoadUs, long usualStepUs) {
    this.capacity = capacity;
    this.maxLoadUs = maxLoadUs;
    busyUntilUs = capacity.otherLoadUs;
    loadUs = capacity.otherLoadUs;
    freeBytes = capacity.freeBytes;
    longestStepUs = usualStepUs;
    secondLongestStepUs = usualStepUs;
  }

  long getDurationUs(long costUs) {
    return costUs * capacity.sharingCount;
  }

  /** Counts the time and the memory of {@code task}. */
  void reserveResources(ScheduledTask task) {
    loadUs += getDurationUs(task.getCostUs());
    freeBytes -= getSizeBytes(task);
    secondLongestStepUs = Math.max(secondLongestStepUs, Math.min(longestStepUs, task.getCostUs()));
    if (task.getCostUs() > longestStepUs) {
      longestStepUs = task.getCostUs();
      longestVertex = task.vertex;
    }
  }

  boolean hasMemoryFor(ScheduledTask task) {
    return getSizeBytes(task) <= Math.max(0, freeBytes);
  }

  boolean hasRoomFor(ScheduledTask task) {
    return task.isBound
        || (hasMemoryFor(task) && loadUs + getDurationUs(task.getCostUs()) <= maxLoadUs);
  }

  /** Returns true if its tasks have taken more memory than it had. */
  boolean lacksMemory() {
    return freeBytes < Math.min(0, capacity.freeBytes);
  }

  /** Returns true if it may take tasks that have another home, or none. */
  boolean acceptsOtherTasks() {
    return capacity.isOpen && pendingAnchor == null && loadUs < maxLoadUs;
  }

  /** Returns the hop of a remote input of {@code task}, and the step that may have just begun. */
  long getInputDelayUs(ScheduledTask task) {
    return HOP_US
        + (task.vertex.anchor.equals(longestVertex) ? secondLongestStepUs : longestStepUs);
  }

  /** Returns when the remote inputs of {@code task} let it start here. */
  long getReleaseUs(ScheduledTask task) {
    long finishUs = task.getInputsFinishUs(this);
    return finishUs == 0 ? 0 : finishUs + getInputDelayUs(task);
  }

  /** Returns for how long after {@code nowUs} it needs for all ready tasks but {@code first}. */
  long getBacklogUs(ScheduledTask first, long nowUs) {
    return Math.max(0, Math.max(busyUntilUs, getReleaseUs(first)) - nowUs)
        + getDurationUs(queuedUs - first.vertex.branchUs);
  }

  void addReadyTask(ScheduledTask task) {
    task.home = this;
    (task.isBound ? boundTasks : stealableTasks).add(task);
    queuedUs += task.vertex.branchUs;
  }

  /** Removes a task that {@link #peekTask} has returned. */
  void removeReadyTask(ScheduledTask task) {
    (task.isBound ? boundTasks : stealableTasks).remove();
    queuedUs -= task.vertex.branchUs;
  }

  /** Returns the most urgent ready task that {@code taker} may run, or null. */
  @Nullable ScheduledTask peekTask(@Nullable Processor taker) {
    ScheduledTask bound = equals(taker) ? boundTasks.peek() : null;
    ScheduledTask stealable = stealableTasks.peek();
    return bound == null
            || (stealable != null && ScheduledTask.compareUrgency(stealable, bound) < 0)
        ? stealable
        : bound;
  }

  /** Merges its consecutive fragments up to {@code maxDurationUs}, wherever that delays none. */
  void mergeFragments(long maxDurationUs) {
    List<PlannedFragment> unmerged = List.copyOf(fragments);
    fragments.clear();
    for (PlannedFragment next : unmerged) {
      if (fragments.isEmpty()
          || next.finishUs - fragments.getLast().startUs > maxDurationUs
          || !fragments.getLast().mergeIfFree(next)) {
        fragments.add(next);
      }
    }
  }

  private long getSizeBytes(ScheduledTask task) {
    return task.vertex.task.stateBytes() * capacity.sharingCount;
  }
}
