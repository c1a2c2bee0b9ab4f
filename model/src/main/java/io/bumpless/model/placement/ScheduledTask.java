package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one task in one {@link ListSchedule}. */
final class ScheduledTask {
  final TaskGraph.Vertex vertex;
  final Area area;
  final List<ScheduledTask> producers;
  final List<ScheduledTask> consumers;

  /** Whether it keeps the hosts that it has. */
  final boolean isFixed;

  int pendingInputCount;

  /** The time from its start to the end of the cycle, with the queuing of its subtree. */
  long rankUs;

  /** The rounded rank of its anchor's longest path, so that an area's tasks stay together. */
  long priorityUs;

  /** The position of the source from which it descends. It breaks ties of the priority. */
  int sourceIndex;

  /** The order in which it became ready. It breaks the remaining ties. */
  int queueIndex;

  /** The processor that runs it unless another one steals it. Null while any may take it. */
  @Nullable Processor home;

  /** Whether only its home may run it. The load of its home then includes it already. */
  boolean isBound;

  /** Null until it is scheduled. */
  @Nullable PlannedFragment fragment;

  ScheduledTask(TaskGraph.Vertex vertex, Area area, boolean isFixed) {
    this.area = area;
    this.isFixed = isFixed;
    this.vertex = vertex;
    producers = new ArrayList<>(vertex.producers.size());
    consumers = new ArrayList<>(vertex.consumers.size());
    pendingInputCount = vertex.producers.size();
  }

  /** The task that should run first is the least. */
  static int compareUrgency(ScheduledTask first, ScheduledTask second) {
    if (first.priorityUs != second.priorityUs) {
      return Long.compare(second.priorityUs, first.priorityUs);
    }
    return first.sourceIndex != second.sourceIndex
        ? Integer.compare(first.sourceIndex, second.sourceIndex)
        : Integer.compare(first.queueIndex, second.queueIndex);
  }

  long getCostUs() {
    return vertex.costUs;
  }

  PlannedFragment getFragment() {
    return requireNonNull(fragment);
  }

  void bindTo(Processor processor) {
    home = processor;
    isBound = true;
    processor.reserveResources(this);
  }

  /** Returns when its last producer outside {@code excluded} ends, or 0 without one. */
  long getInputsFinishUs(@Nullable Processor excluded) {
    long finishUs = 0;
    for (int index = 0; index < producers.size(); index++) {
      PlannedFragment source = producers.get(index).getFragment();
      if (!source.processor.equals(excluded)) {
        finishUs = Math.max(finishUs, source.finishUs);
      }
    }
    return finishUs;
  }

  /**
   * Returns the processor of the producer beside which it should run: of the late ones, that with
   * the fewest consumers. A zone thus stays with its estimator, and not with a scheme that feeds
   * every area.
   */
  Processor findClosestProcessor() {
    long lateUs = getInputsFinishUs(null) / 2;
    ScheduledTask closest = null;
    for (ScheduledTask producer : producers) {
      if (producer.getFragment().finishUs >= lateUs
          && (closest == null || producer.isCloserThan(closest))) {
        closest = producer;
      }
    }
    return requireNonNull(closest).getFragment().processor;
  }

  private boolean isCloserThan(ScheduledTask other) {
    return consumers.size() != other.consumers.size()
        ? consumers.size() < other.consumers.size()
        : getFragment().finishUs > other.getFragment().finishUs;
  }
}
