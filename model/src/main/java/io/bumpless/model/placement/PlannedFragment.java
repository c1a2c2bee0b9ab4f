package io.bumpless.model.placement;

import java.util.ArrayList;
import java.util.List;

/** Tasks that one processor of a {@link ListSchedule} runs in one piece. */
final class PlannedFragment {
  final Processor processor;
  final long startUs;
  final List<ScheduledTask> tasks = new ArrayList<>();
  long finishUs;

  PlannedFragment(Processor processor, long startUs) {
    this.processor = processor;
    this.startUs = startUs;
    finishUs = startUs;
  }

  long getDurationUs() {
    return finishUs - startUs;
  }

  void addTask(ScheduledTask task) {
    tasks.add(task);
    task.fragment = this;
    finishUs += processor.getDurationUs(task.getCostUs());
  }

  /**
   * Takes the tasks of {@code next}, the following fragment of its processor, unless that would
   * delay any fragment. Returns true if it did.
   */
  boolean mergeIfFree(PlannedFragment next) {
    for (ScheduledTask task : next.tasks) {
      if (processor.getReleaseUs(task) > startUs) {
        return false;
      }
    }
    for (ScheduledTask task : tasks) {
      for (ScheduledTask consumer : task.consumers) {
        PlannedFragment receiver = consumer.getFragment();
        if (!receiver.processor.equals(processor)
            && next.finishUs + receiver.processor.getInputDelayUs(consumer) > receiver.startUs) {
          return false;
        }
      }
    }
    next.tasks.forEach(this::addTask);
    finishUs = next.finishUs;
    return true;
  }
}
