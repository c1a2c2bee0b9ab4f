package io.bumpless.model.analysis;

import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * The fragments that determine the worst response time bound. Times are upper bounds, from the
 * start of the tick.
 *
 * @param holdUs the part of {@code deliveredUs} in which a gateway waits for further commands
 * @param deliveredUs when the command arrives at {@code substation}
 */
public record CriticalPath(
    String substation, long sealedUs, List<Stage> stages, long holdUs, long deliveredUs) {

  /** One fragment on one worker, with its components in execution order. */
  public record Stage(String worker, List<String> components, long stepsUs, long finishedUs) {}

  static CriticalPath trace(
      Timing timing, String substation, long sealedUs, ReplicatedFragment.Copy command) {
    List<Stage> stages = new ArrayList<>();
    for (Job job = command.source(); job != null; job = job.criticalSource) {
      List<String> components = job.fragment.steps.stream().map(Mode.Task::name).toList();
      stages.add(new Stage(job.worker.name, components, job.costUs, job.finishUs));
    }
    long holdUs = CostModel.getCommandHoldUs(timing, command.arrivalUs());
    return new CriticalPath(
        substation, sealedUs, List.copyOf(stages.reversed()), holdUs, command.arrivalUs() + holdUs);
  }
}
