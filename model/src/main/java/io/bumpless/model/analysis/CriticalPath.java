package io.bumpless.model.analysis;

import java.util.ArrayList;
import java.util.List;

/**
 * The fragments that determine the worst response time bound. Times are upper bounds, from the
 * start of the tick.
 *
 * @param deliveredUs when the command arrives at {@code substation}
 */
public record CriticalPath(String substation, long sealedUs, List<Stage> stages, long deliveredUs) {

  /** One fragment on one worker, with its components in execution order. */
  public record Stage(String worker, List<String> components, long stepsUs, long finishedUs) {}

  static CriticalPath trace(String substation, long sealedUs, ReplicatedFragment.Copy command) {
    List<Stage> stages = new ArrayList<>();
    for (Job job = command.source(); job != null; job = job.criticalSource) {
      List<String> components = job.fragment.steps.stream().map(Mode.Task::name).toList();
      stages.add(new Stage(job.worker.name, components, job.costUs, job.finishUs));
    }
    return new CriticalPath(
        substation, sealedUs, List.copyOf(stages.reversed()), command.arrivalUs());
  }
}
