package io.bumpless.model.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grows one fragment of a {@link ListSchedule} from a ready task: depth first through the consumers
 * that it makes ready, and then through the next tasks of the same queue. It takes only tasks whose
 * remote inputs have arrived at its start, so fragments cannot form a loop.
 */
final class FragmentBuilder {
  /** The consumers that the fragment has made ready, but not taken. */
  final List<ScheduledTask> deferredTasks = new ArrayList<>();

  private final PlannedFragment fragment;
  private final Processor processor;
  private final Processor owner;
  private final long limitUs;
  private final long toleranceUs;
  private final long usualStepUs;
  private final Deque<ScheduledTask> readyConsumers = new ArrayDeque<>();

  /** The greatest rank that waits for the fragment's end. A less urgent task would delay it. */
  private long waitingRankUs;

  /**
   * {@code owner} has the queue, and differs from the fragment's processor for a steal. The
   * fragment should take about {@code limitUs}, and delay no output by over {@code toleranceUs}.
   */
  FragmentBuilder(
      PlannedFragment fragment, Processor owner, long limitUs, long toleranceUs, long usualStepUs) {
    this.fragment = fragment;
    processor = fragment.processor;
    this.owner = owner;
    this.limitUs = limitUs;
    this.toleranceUs = toleranceUs;
    this.usualStepUs = usualStepUs;
  }

  /** Adds {@code first}, which is in no queue, and every task that suits it. */
  void addTasks(ScheduledTask first) {
    for (ScheduledTask task = first; task != null; task = takeNextTask()) {
      fragment.addTask(task);
      task.area.remainingUs -= task.getCostUs();
      if (task.area.processors.add(processor)) {
        processor.areas.add(task.area);
      }
      if (!task.isBound) {
        processor.reserveResources(task);
      } else if (task.equals(processor.pendingAnchor)) {
        processor.pendingAnchor = null;
      }
      releaseConsumers(task);
    }
  }

  private void releaseConsumers(ScheduledTask task) {
    List<ScheduledTask> ready = new ArrayList<>(1);
    for (ScheduledTask consumer : task.consumers) {
      if (--consumer.pendingInputCount == 0) {
        consumer.sourceIndex = task.sourceIndex;
        ready.add(consumer);
      } else {
        waitingRankUs = Math.max(waitingRankUs, consumer.rankUs);
      }
    }
    if (ready.size() > 1) {
      // Other processors should start on a subtree that does not fit as early as they can.
      if (task.vertex.subtreeUs - task.getCostUs() > getRemainingUs() + toleranceUs) {
        waitingRankUs = Math.max(waitingRankUs, task.rankUs - task.getCostUs());
      }
      ready.sort(ScheduledTask::compareUrgency);
    }
    ready.reversed().forEach(readyConsumers::push);
  }

  private @Nullable ScheduledTask takeNextTask() {
    while (!readyConsumers.isEmpty()) {
      ScheduledTask consumer = readyConsumers.pop();
      if (canRun(consumer) && suitsAsConsumer(consumer)) {
        return consumer;
      }
      deferredTasks.add(consumer);
      waitingRankUs = Math.max(waitingRankUs, consumer.rankUs);
    }
    ScheduledTask next = owner.peekTask(processor);
    if (next == null
        || !isUrgent(next)
        || Math.min(next.vertex.branchUs, next.vertex.chainUs + limitUs / 2) > getRemainingUs()
        || !canRun(next)) {
      return null;
    }
    owner.removeReadyTask(next);
    return next;
  }

  /** A chain continues past the limit, because its rest could run nowhere earlier. */
  private boolean suitsAsConsumer(ScheduledTask consumer) {
    return consumer.vertex.continuesChain()
        ? isUrgent(consumer) || (consumer.getCostUs() <= usualStepUs && getRemainingUs() > -limitUs)
        : isUrgent(consumer) && consumer.vertex.chainUs <= getRemainingUs() + toleranceUs;
  }

  private boolean isUrgent(ScheduledTask task) {
    return task.rankUs + toleranceUs >= waitingRankUs;
  }

  private boolean canRun(ScheduledTask task) {
    boolean isAllowed =
        task.home == null
            ? processor.capacity.isOpen()
            : task.home.equals(task.isBound ? processor : owner) || task.home.equals(processor);
    return isAllowed
        && processor.getReleaseUs(task) <= fragment.startUs
        && processor.hasRoomFor(task);
  }

  private long getRemainingUs() {
    return limitUs - fragment.getDurationUs();
  }
}
