package io.bumpless.manager.dispute;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.util.Optional;
import java.util.stream.Stream;

/** Explains disputes and failures to an operator, with the remedy. */
public final class DisputeDescriptions {
  private DisputeDescriptions() {}

  /** {@code name} is the failed component, or a placeholder for it. */
  public static String describeFailure(String name, ForcedFailure failure) {
    String cause =
        switch (failure.cause()) {
          case NONDETERMINISM -> "the replicas of %s compute different values from equal inputs";
          case LOST_HISTORY ->
              "%s is not deterministic, and its replay after a restart has not reproduced the delivered outputs, so the states downstream follow from other values than the logged results";
          case CRASH -> "the steps of %s exhaust their workers";
          case UNLOADABLE_CODE -> "no host can load the replaced version of %s";
          case LOST_STATE -> "no worker has the state of %s";
        };
    return cause.formatted(name)
        + "; every step from tick "
        + failure.firstTick()
        + " fails until a change replaces, resets or removes the component";
  }

  /**
   * Returns why {@code component} has no outputs, if a dispute or a crashing step is the reason.
   */
  public static Optional<String> describeDispute(
      DeployedComponent component, Observation observation) {
    String name = component.spec().name();
    Dispute dispute = component.trust().dispute();
    if (dispute instanceof Dispute.Recomputing recomputing
        && !recomputing.undecidedNames().isEmpty()) {
      return Optional.of(
          "the running replicas of %s keep differing at tick %d, and only a further one can tell a faulty worker from nondeterministic code; start or add a worker, or revert, replace or reset the component, which may keep a faulty worker's state"
              .formatted(String.join(", ", recomputing.undecidedNames()), dispute.tick()));
    }
    Optional<ReplicaReport.Crash> crash =
        component.hosting().hosts().stream()
            .flatMap(host -> Stream.ofNullable(observation.workers().get(host)))
            .flatMap(status -> status.replicas().crashes().stream())
            .filter(each -> each.streamId() == component.streamId())
            .findFirst();
    if (crash.isPresent()
        && !component
            .hosting()
            .hasQuorum(host -> observation.isCaughtUp(host, component.streamId()))) {
      return Optional.of(
          "the step of %s at tick %d exhausts its workers; if that persists, free memory and restart them, or replace, reset or remove the component"
              .formatted(name, crash.get().tick()));
    }
    if (component.trust().failures().stream()
        .anyMatch(failure -> isAwaitingSelection(component, failure))) {
      return Optional.of(
          "the steps of %s since its last checkpoint cannot all be repeated; keep the workers of its consumers running until their states are saved"
              .formatted(name));
    }
    return Optional.ofNullable(dispute)
        .map(current -> name + " is stopped, because replicas disagree at tick " + current.tick());
  }

  /** Returns true while only the memory of the consumers has the effect of the failed steps. */
  public static boolean isAwaitingSelection(DeployedComponent component, ForcedFailure failure) {
    return component.trust().dispute() instanceof Dispute.Fenced fenced
        && !(fenced instanceof Dispute.Recomputing)
        && failure.firstTick() > component.cutTick();
  }
}
