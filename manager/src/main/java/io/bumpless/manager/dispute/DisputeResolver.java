package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the {@link Dispute} of one region to its next state, one log entry at a time. A new leader
 * continues from the log and the next reports.
 */
public final class DisputeResolver {

  /** After this time, the agreed commands that too few gateways could get may become absent. */
  private static final long DRAIN_TIMEOUT_US = 10_000_000;

  private final DisputedRegion disputed;
  private final ReportIndex reports;
  private final Region region;
  private final RegionGraph graph;
  private final DisputeDetector.@Nullable Report report;

  public DisputeResolver(
      ReportIndex reports,
      Region region,
      List<DeployedComponent> components,
      Resolution resolution) {
    this.reports = reports;
    this.region = region;
    disputed = new DisputedRegion(reports, region, components, resolution);
    graph = disputed.graph;
    List<DeployedComponent> unfenced =
        components.stream().filter(component -> !DisputedRegion.isFenced(component)).toList();
    report = new DisputeDetector(reports, region, unfenced).findDispute(disputed.scope.isEmpty());
  }

  public boolean isDisputed() {
    return report != null || region.findDispute() != null;
  }

  /**
   * Adds the next transition, if one is due. No committed change of the region may lack its
   * activation tick.
   */
  public void advanceDispute() {
    List<DeployedComponent> failed =
        new UnrunnableSteps(reports, region, disputed.resolution).failSteps(graph.components);
    List<DeployedComponent> stopped =
        graph.components.stream()
            .filter(component -> component.trust().dispute() instanceof Dispute.Stopped)
            .toList();
    if (!failed.isEmpty()) {
      // The running consumers may be the only place that still has the effect of the failed steps.
      disputed.stopComponents(
          Stream.concat(stopped.stream(), failed.stream()).toList(),
          new Dispute.Stopping(failed.getFirst().cutTick() + 1, false));
    } else if (stopped.isEmpty()) {
      locateDispute();
    } else if (disputed.scope.isEmpty()) {
      fenceIfDrained(stopped);
    } else if (disputed.scope.size() < stopped.size()) {
      // A change has merged two disputed regions.
      disputed.restartDispute(stopped, DisputedRegion.getFenced(disputed.scope.getFirst()));
    } else {
      advanceFencedDispute(DisputedRegion.getFenced(disputed.scope.getFirst()));
    }
  }

  private void locateDispute() {
    List<DeployedComponent> reported =
        graph.components.stream()
            .filter(component -> component.trust().dispute() instanceof Dispute.Comparing)
            .toList();
    if (reported.isEmpty() && report != null) {
      report
          .components()
          .forEach(component -> disputed.setState(component, new Dispute.Comparing(report.tick())));
      disputed.resolution.describe(
          Resolution.Kind.DISPUTE_STARTED,
          "no quorum of replicas agrees at tick " + report.tick() + " in region %s",
          region.getName());
    } else if (!reported.isEmpty()
        && graph.components.stream().allMatch(disputed::areRunningHostsCurrent)) {
      long tick = requireNonNull(reported.getFirst().trust().dispute()).tick();
      List<DeployedComponent> differing =
          graph.components.stream()
              .filter(component -> hasDifferingReplicas(component, tick))
              .toList();
      // Equal hashes do not exclude a corrupt copy, or a replay that differs from the delivered
      // outputs.
      List<DeployedComponent> origins =
          differing.isEmpty()
              ? graph.addProducers(reported)
              : Stream.concat(differing.stream(), reported.stream()).toList();
      var draining =
          new Dispute.Draining(
              tick,
              disputed.findDeliveredTick(),
              disputed.findSealedTick() + disputed.countTicks(DRAIN_TIMEOUT_US));
      for (DeployedComponent component : graph.addConsumers(origins)) {
        disputed.setState(component, draining);
        disputed.resolution.describe(
            Resolution.Kind.COMPONENTS_STOPPED,
            "stopping the steps of %s",
            component.spec().name());
      }
    }
  }

  private void fenceIfDrained(List<DeployedComponent> stopped) {
    var draining = (Dispute.Draining) requireNonNull(stopped.getFirst().trust().dispute());
    if (disputed.findSealedTick() > draining.timeoutTick()
        || stopped.stream()
            .allMatch(
                component ->
                    disputed.hasPositions(component)
                        && new CommandDrain(reports, region, component).isComplete())) {
      disputed.stopComponents(stopped, new Dispute.Stopping(draining.tick(), true));
    }
  }

  private boolean hasDifferingReplicas(DeployedComponent component, long tick) {
    Stream<Integer> hashes =
        reports.getHistories(component.streamId()).values().stream()
            .flatMap(history -> Stream.ofNullable(history.findStep(tick)))
            .map(Step::hash);
    return hashes.distinct().count() > 1
        || Set.copyOf(reports.snapshots.getDigests(component.streamId(), tick).values()).size() > 1;
  }

  private void advanceFencedDispute(Dispute.Fenced dispute) {
    // A change can merge two disputed regions.
    boolean isOneDispute =
        disputed.scope.stream()
            .map(DisputedRegion::getFenced)
            .allMatch(
                other ->
                    other.getClass() == dispute.getClass()
                        && other.candidateTick() == dispute.candidateTick());
    if (!isOneDispute || (report != null && !(dispute instanceof Dispute.Selected))) {
      disputed.restartDispute(graph.components, dispute);
      return;
    }
    switch (dispute) {
      case Dispute.Stopping stopping ->
          new CandidateCollector(disputed).chooseCandidateTick(stopping);
      case Dispute.Halting halting -> new CandidateCollector(disputed).rankCandidates(halting);
      case Dispute.Recomputing recomputing ->
          new RecomputationCheck(disputed).judgeRecomputation(recomputing);
      case Dispute.Selected selected -> {
        if (!disputed.createSelection().finishSelection()) {
          disputed.restartDispute(disputed.scope, selected);
        }
      }
    }
  }
}
