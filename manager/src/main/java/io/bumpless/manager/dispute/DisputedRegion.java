package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayReport;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One region in one round of maintenance, and the steps that several states of its dispute share.
 */
final class DisputedRegion {
  final ReportIndex reports;
  final Region region;
  final RegionGraph graph;
  final Resolution resolution;

  /** The fenced components. */
  final List<DeployedComponent> scope;

  DisputedRegion(
      ReportIndex reports,
      Region region,
      List<DeployedComponent> components,
      Resolution resolution) {
    this.reports = reports;
    this.region = region;
    this.resolution = resolution;
    graph = new RegionGraph(components);
    scope = components.stream().filter(DisputedRegion::isFenced).toList();
  }

  void selectCandidates(
      Dispute.Fenced dispute,
      Function<DeployedComponent, Candidates> getCandidates,
      Map<Integer, Long> failedEpochs) {
    if (!createSelection()
        .selectCandidates(
            component ->
                new Dispute.Selected(
                    dispute.tick(),
                    dispute.candidateTick(),
                    getCandidates.apply(component),
                    null,
                    failedEpochs.getOrDefault(component.streamId(), 0L)))) {
      restartDispute(scope, dispute);
    }
  }

  /** Recomputing discards the running states, so each must be recoverable without them. */
  void recomputeScope(Function<DeployedComponent, Dispute.Recomputing> getState) {
    if (scope.stream().allMatch(reports::hasBaseSnapshot)) {
      for (DeployedComponent component : scope) {
        resolution.updateDisputes(
            component,
            disputes ->
                disputes
                    .withState(getState.apply(component))
                    .withRestart(reports.getNextGeneration()));
      }
      describeScope(
          Resolution.Kind.RECOMPUTATION_STARTED, "recomputing %s from the last checkpoint");
    }
  }

  /** Takes new candidates from the states that run now. */
  void restartDispute(List<DeployedComponent> components, Dispute.Fenced dispute) {
    boolean isReproducible =
        switch (dispute) {
          case Dispute.Stopping stopping -> stopping.isReproducible();
          case Dispute.Halting halting -> halting.isReproducible();
          case Dispute.Recomputing _, Dispute.Selected _ -> true;
        };
    stopComponents(components, new Dispute.Stopping(dispute.tick(), isReproducible));
  }

  void stopComponents(List<DeployedComponent> origins, Dispute.Stopping stopping) {
    for (DeployedComponent component : graph.addConsumers(origins)) {
      resolution.updateDisputes(
          component,
          disputes -> disputes.withState(stopping).withFence(reports.getNextGeneration()));
      resolution.describe(
          Resolution.Kind.COMPONENTS_FENCED, "stopping the outputs of %s", component.spec().name());
    }
  }

  void setState(DeployedComponent component, Dispute state) {
    resolution.updateDisputes(component, disputes -> disputes.withState(state));
  }

  void describeScope(Resolution.Kind kind, String format) {
    scope.forEach(component -> resolution.describe(kind, format, component.spec().name()));
  }

  StateSelection createSelection() {
    return new StateSelection(reports, region, scope, resolution);
  }

  boolean areRunningHostsCurrent(DeployedComponent component) {
    return component.hosting().hosts().stream()
        .filter(reports.observation::isUp)
        .allMatch(reports.observation.currentNodes()::contains);
  }

  boolean hasPositions(DeployedComponent component) {
    return areRunningHostsCurrent(component)
        && component.hosting().hasQuorum(reports.getHistories(component.streamId())::containsKey);
  }

  long countTicks(long durationUs) {
    return reports.layout.getDesired().getTiming().countTicks(durationUs);
  }

  long findDeliveredTick() {
    return region.groups().stream()
        .mapToLong(reports::getMajorityResultTick)
        .filter(tick -> tick > 0)
        .min()
        .orElse(1);
  }

  long findSealedTick() {
    return region.groups().stream()
        .flatMap(group -> reports.observation.getMembers(group).values().stream())
        .mapToLong(GatewayReport.GroupStatus::sealedTick)
        .max()
        .orElse(0);
  }

  static Dispute.Fenced getFenced(DeployedComponent component) {
    return (Dispute.Fenced) requireNonNull(component.trust().dispute());
  }

  static boolean isFenced(DeployedComponent component) {
    return component.trust().dispute() instanceof Dispute.Fenced;
  }
}
