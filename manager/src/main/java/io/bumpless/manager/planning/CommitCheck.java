package io.bumpless.manager.planning;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import io.bumpless.protocol.Epoch;
import java.util.List;
import java.util.Optional;

/**
 * Repeats the validation and the admission of a change on what has been committed since its
 * planning. It is immutable, so it runs off the event loop.
 *
 * @param committed the other transitions that will be applied, by ascending epoch
 * @param network the network with those and {@code added}
 */
public record CommitCheck(
    Deployment deployment,
    List<Transition> committed,
    Transition added,
    Network network,
    boolean allowsUnproven) {

  /**
   * Why a change must not be committed.
   *
   * @param isCurable true if another placement may be admitted
   */
  public record Refusal(String reason, boolean isCurable) {}

  /**
   * Returns false if {@code transition} only swaps code, so that it fits whatever else is
   * committed.
   */
  public static boolean canConflict(Transition transition, Deployment deployment) {
    return transition.isRewiring()
        || !transition.edits().stream()
            .allMatch(edit -> keepsDemandAndTypes(edit, deployment.getComponent(edit.streamId())));
  }

  Optional<Refusal> findRefusal(Topology topology, Observation observation, PlanningCache cache) {
    Deployment before = deployment;
    for (Transition transition : committed) {
      before = before.merge(transition, Epoch.NOT_ACTIVATED, deployment.network());
    }
    Deployment after = before.merge(added, Epoch.NOT_ACTIVATED, network);
    List<String> errors = ChangeValidator.validateMerged(after);
    if (!errors.isEmpty() || allowsUnproven) {
      return errors.stream().findFirst().map(error -> new Refusal(error, false));
    }
    Mode oldMode = Modes.createMode(before, cache.getRunningComponents(before), observation);
    Mode newMode = Modes.createMode(after, cache.getRunningComponents(after), observation);
    return Admission.analyzeChange(topology, oldMode, newMode, cache.analyses)
        .deadlineRefusals()
        .stream()
        .findFirst()
        .map(refusal -> new Refusal(refusal, true));
  }

  private static boolean keepsDemandAndTypes(Transition.Edit edit, DeployedComponent running) {
    return edit.targets().isEmpty()
        && edit.plannedFinishUs() == 0
        && edit.spec().definition().wcetUs() <= running.spec().definition().wcetUs()
        && edit.spec().definition().rate().equals(running.spec().definition().rate())
        && edit.profile().outputType().equals(running.profile().outputType())
        && edit.profile().inputTypes().equals(running.profile().inputTypes());
  }
}
