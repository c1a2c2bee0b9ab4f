package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fails the steps that too few replicas can run: they exhaust their workers, their state is lost,
 * or their code cannot be loaded.
 */
final class UnrunnableSteps {
  private final ReportIndex reports;
  private final Observation observation;
  private final Deployment deployment;
  private final Region region;
  private final Resolution resolution;

  UnrunnableSteps(ReportIndex reports, Region region, Resolution resolution) {
    this.reports = reports;
    this.region = region;
    this.resolution = resolution;
    observation = reports.observation;
    deployment = reports.getDeployment();
  }

  /**
   * Returns the components whose newly failed steps may have been computed before. {@link
   * StateSelection} announces those failures once the consumers' states are durable.
   */
  List<DeployedComponent> failSteps(List<DeployedComponent> components) {
    List<DeployedComponent> failed = new ArrayList<>();
    for (DeployedComponent component : components) {
      ForcedFailure failure =
          findLostState(component)
              .or(() -> findUnloadableRevision(component))
              .or(() -> findAbandonedCrash(component))
              .orElse(null);
      if (failure == null) {
        failFirstCrash(component);
      } else {
        resolution.updateTrust(component, trust -> trust.withFailure(failure));
        resolution.describe(
            failure.hasPlaceholderState()
                ? Resolution.Kind.STATE_LOST
                : Resolution.Kind.COMPONENT_FAILED,
            "the steps of %s from tick "
                + failure.firstTick()
                + " cannot be repeated; keep the workers of its consumers running until their states are saved",
            component.spec().name());
        failed.add(component);
      }
    }
    return failed;
  }

  /** Only a report from every holder shows a loss. One that is down may return with the state. */
  private Optional<ForcedFailure> findLostState(DeployedComponent component) {
    TransferMessage.Selector snapshot = reports.layout.findBaseSnapshot(component);
    Hosting hosting = reports.getOverlapHosting(component);
    boolean isLost =
        snapshot != null
            && !(component.trust().dispute() instanceof Dispute.Selected)
            && hosting.hosts().stream()
                .allMatch(host -> reports.isStateless(host, component.streamId()))
            && observation.currentNodes().containsAll(hosting.getHolders())
            && observation
                .currentNodes()
                .containsAll(
                    reports.layout.getSavedStates().getHolders(SavedStateId.ofSelector(snapshot)))
            && !reports.hasBaseSnapshot(component);
    return isLost
        ? Optional.of(
            new ForcedFailure(
                component.cutTick() + 1,
                component.revisions().getLast().epoch(),
                ForcedFailure.Cause.LOST_STATE))
        : Optional.empty();
  }

  /**
   * Until a change replaces or removes such a revision, a restart of the workers may still recover
   * every step.
   */
  private Optional<ForcedFailure> findUnloadableRevision(DeployedComponent component) {
    for (Revision revision : component.revisions()) {
      long firstTick =
          Math.max(component.cutTick() + 1, deployment.getActivationTick(revision.epoch()));
      if (isReplaced(component, revision)
          && revision.equals(deployment.findRevisionAt(component, firstTick))
          && !deployment.isFailedAt(component, firstTick)
          && observation.currentNodes().containsAll(component.hosting().hosts())
          && observation.isUnloadable(component, revision.epoch())) {
        return Optional.of(
            new ForcedFailure(firstTick, revision.epoch(), ForcedFailure.Cause.UNLOADABLE_CODE));
      }
    }
    return Optional.empty();
  }

  /**
   * A step that may have passed before a restart is repeated, because the machines may only lack
   * memory now. A change ends that: any that removes or resets the component, or one that replaces
   * its version unless the gateways have logged the step's results.
   */
  private Optional<ForcedFailure> findAbandonedCrash(DeployedComponent component) {
    Map<String, ReplicaReport.Crash> crashes = reports.getCrashes(component);
    return crashes.values().stream()
        .map(ReplicaReport.Crash::tick)
        .sorted()
        .filter(tick -> !isFirstCrash(component, tick))
        .filter(
            tick ->
                !component
                    .hosting()
                    .hasQuorum(
                        host ->
                            !observation.lostNodes().contains(host)
                                && (!crashes.containsKey(host) || crashes.get(host).tick() > tick)))
        .findFirst()
        .flatMap(tick -> createCrashFailure(component, tick))
        .filter(
            failure ->
                component.isRemoved()
                    || (isReplacedSince(component, failure, crashes.values())
                        && !areResultsLogged(failure.firstTick())));
  }

  /**
   * A successor from before the workers' restart may have run on the state of the crashing step.
   */
  private boolean isReplacedSince(
      DeployedComponent component, ForcedFailure failure, Collection<ReplicaReport.Crash> crashes) {
    long restartTick =
        crashes.stream().mapToLong(ReplicaReport.Crash::firstUncomputedTick).min().orElseThrow();
    return deployment.getActivationTick(component.revisions().getLast().epoch()) >= restartTick
        && isReplaced(
            component, requireNonNull(deployment.findRevisionAt(component, failure.firstTick())));
  }

  /** Fails a step that no quorum has ever passed. That alters no output, so it needs no fence. */
  private void failFirstCrash(DeployedComponent component) {
    Dispute dispute = component.trust().dispute();
    ForcedFailure failure =
        reports.getCrashes(component).values().stream()
            .map(ReplicaReport.Crash::tick)
            .sorted()
            .filter(tick -> isFirstCrash(component, tick))
            .findFirst()
            .flatMap(tick -> createCrashFailure(component, tick))
            .orElse(null);
    if (failure != null
        && (dispute instanceof Dispute.Fenced
            || new Dispute.Crashed(failure.firstTick()).equals(dispute))) {
      resolution.addFailure(component, failure);
      endCrashedState(component);
    } else if (failure != null && dispute == null) {
      resolution.updateDisputes(
          component, disputes -> disputes.withState(new Dispute.Crashed(failure.firstTick())));
      resolution.describe(
          Resolution.Kind.CRASH_REPORTED,
          "the step of %s at tick " + failure.firstTick() + " exhausts its workers",
          component.spec().name());
    } else if (failure == null
        && dispute instanceof Dispute.Crashed
        && component.hosting().hosts().stream()
            .filter(observation::isUp)
            .allMatch(observation.currentNodes()::contains)) {
      endCrashedState(component);
      resolution.describe(
          Resolution.Kind.CRASH_REPORTED,
          "repeating the step of %s at tick " + dispute.tick() + ", which a worker may have passed",
          component.spec().name());
    }
  }

  private void endCrashedState(DeployedComponent component) {
    if (component.trust().dispute() instanceof Dispute.Crashed) {
      resolution.updateDisputes(component, disputes -> disputes.withState(null));
    }
  }

  /** The hosts without a vote count too, because they had one before the quorum was lowered. */
  private boolean isFirstCrash(DeployedComponent component, long tick) {
    Map<String, ReplicaReport.Crash> crashes = reports.getCrashes(component);
    Predicate<String> mayHavePassed =
        host -> {
          ReplicaReport.Crash crash = crashes.get(host);
          return crash == null
              || crash.tick() > tick
              || !crash.isRepeated()
              || tick < crash.firstUncomputedTick();
        };
    return !component.hosting().hasQuorum(mayHavePassed)
        && !component.hosting().withVoters(List.of()).hasQuorum(mayHavePassed);
  }

  private Optional<ForcedFailure> createCrashFailure(DeployedComponent component, long tick) {
    return Optional.ofNullable(deployment.findRevisionAt(component, tick))
        .filter(_ -> tick > component.cutTick() && !deployment.isFailedAt(component, tick))
        .map(revision -> new ForcedFailure(tick, revision.epoch(), ForcedFailure.Cause.CRASH));
  }

  private boolean areResultsLogged(long tick) {
    return region.groups().stream()
        .allMatch(
            group ->
                observation.getMembers(group).values().stream()
                    .anyMatch(member -> member.resultTick() >= tick));
  }

  private static boolean isReplaced(DeployedComponent component, Revision revision) {
    return !Objects.equals(revision.definition(), component.revisions().getLast().definition());
  }
}
