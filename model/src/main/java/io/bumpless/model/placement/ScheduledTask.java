package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one task in one {@link ListSchedule}. */
final class ScheduledTask implements Comparable<ScheduledTask> {
  final TaskGraph.Vertex vertex;
  final List<ScheduledTask> producers;
  final List<ScheduledTask> consumers;
  int pendingInputCount;

  /** The time from its start to the end of the cycle, with the queuing of its subtree. */
  long rankUs;

  /** The rounded rank, so that similar tasks tie and keep their order. */
  long priority;

  /** The position of the source from which it descends, and then its position in the queues. */
  int sourceIndex;

  int queueIndex;

  /** The processor that runs it unless another one steals it. Null if any may take it. */
  @Nullable Processor home;

  /** Whether only its home may run it. The load of its home then includes it from the start. */
  boolean isBound;

  /** The processor that runs it, once it is scheduled. */
  @Nullable Processor processor;

  /** The end of its fragment, or 0 until that is complete. */
  long finishUs;

  ScheduledTask(TaskGraph.Vertex vertex) {
    this.vertex = vertex;
    producers = new ArrayList<>(vertex.producers.size());
    consumers = new ArrayList<>(vertex.consumers.size());
    pendingInputCount = vertex.producers.size();
  }

  long getCostUs() {
    return vertex.costUs;
  }

  /** Returns when the last input from another processor reaches {@code receiver}, or 0. */
  long getRemoteArrivalUs(@Nullable Processor receiver) {
    long arrivalUs = 0;
    for (ScheduledTask producer : producers) {
      if (producer.processor != null && !producer.processor.equals(receiver)) {
        arrivalUs = Math.max(arrivalUs, producer.finishUs + HOP_US);
      }
    }
    return arrivalUs;
  }

  /** Returns when the last producer ends. */
  long getInputsFinishUs() {
    long latestUs = 0;
    for (ScheduledTask producer : producers) {
      latestUs = Math.max(latestUs, producer.finishUs);
    }
    return latestUs;
  }

  /**
   * Returns the producer beside which it should run: of the late ones, that with the fewest
   * consumers. A zone thus stays with its estimator, and not with a scheme that feeds every area.
   */
  ScheduledTask findClosestProducer() {
    long lateUs = getInputsFinishUs() / 2;
    ScheduledTask closest = producers.getFirst();
    for (ScheduledTask producer : producers) {
      int order = Integer.compare(closest.consumers.size(), producer.consumers.size());
      if (producer.finishUs >= lateUs
          && (closest.finishUs < lateUs
              || order > 0
              || (order == 0 && producer.finishUs > closest.finishUs))) {
        closest = producer;
      }
    }
    return closest;
  }

  /** The task that should run first is the least. */
  @Override
  public int compareTo(ScheduledTask other) {
    if (priority != other.priority) {
      return Long.compare(other.priority, priority);
    }
    return sourceIndex != other.sourceIndex
        ? Integer.compare(sourceIndex, other.sourceIndex)
        : Integer.compare(queueIndex, other.queueIndex);
  }
}
