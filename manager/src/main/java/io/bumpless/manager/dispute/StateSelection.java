package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayAssignment.CommandGap;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The last phase of a dispute: it names one candidate of each component, and logs them as a cut
 * once each is on two disks.
 */
final class StateSelection {
  private final ReportIndex reports;
  private final Observation observation;
  private final Region region;
  private final List<DeployedComponent> scope;
  private final Resolution resolution;

  StateSelection(
      ReportIndex reports, Region region, List<DeployedComponent> scope, Resolution resolution) {
    this.reports = reports;
    this.region = region;
    this.scope = scope;
    this.resolution = resolution;
    observation = reports.observation;
  }

  /**
   * Names the best candidate of each component that a worker still has. Returns false if all of one
   * component's are gone.
   *
   * @param getSelection returns a component's candidates and failure; its digest is ignored
   */
  boolean selectCandidates(Function<DeployedComponent, Dispute.Selected> getSelection) {
    Map<DeployedComponent, Dispute.Selected> selections = new LinkedHashMap<>();
    for (DeployedComponent component : scope) {
      Dispute.Selected planned = getSelection.apply(component);
      Candidates candidates = planned.candidates();
      Integer digest =
          candidates.digests().stream()
              .filter(
                  reports.snapshots.getDigests(component.streamId(), planned.candidateTick())
                      ::containsValue)
              .findFirst()
              .orElse(null);
      boolean isMissing = digest == null && !candidates.digests().isEmpty();
      boolean isWorse = !candidates.continuesHistory(digest) && !candidates.hasLostHistory();
      if ((isMissing || isWorse)
          && !reports.getOverlapHosting(component).getHolders().stream()
              .allMatch(reports::isCurrentOrLost)) {
        // A holder that restarts may have the delivered history.
        return true;
      }
      if (isMissing) {
        return false;
      }
      selections.put(
          component,
          new Dispute.Selected(
              planned.tick(), planned.candidateTick(), candidates, digest, planned.failedEpoch()));
    }
    selections.forEach(
        (component, selected) -> {
          resolution.updateDisputes(component, disputes -> disputes.withState(selected));
          resolution.describe(
              Resolution.Kind.STATE_SELECTED,
              "selected one replica's state after tick " + selected.candidateTick() + " for %s",
              component.spec().name());
        });
    return true;
  }

  /**
   * Logs the cut if it is durable, or selects again if a selected state is gone. Returns false if
   * no candidate is left.
   */
  boolean finishSelection() {
    if (!scope.stream()
        .allMatch(
            component -> observation.currentNodes().containsAll(listRunningHolders(component)))) {
      return true;
    }
    if (scope.stream()
        .anyMatch(component -> countCopies(component, reports.getOverlapHosting(component)) == 0)) {
      return selectCandidates(StateSelection::getSelected);
    }
    if (scope.stream().allMatch(this::isDurable) && reports.hasGatewayReports(region)) {
      List<DeployedComponent> rewritten =
          scope.stream()
              .filter(
                  component ->
                      !getSelected(component)
                              .candidates()
                              .continuesHistory(getSelected(component).digest())
                          && !reports
                              .getDeployment()
                              .isFailedAt(component, getSelected(component).candidateTick()))
              .toList();
      rewritten.forEach(component -> describeLostHistory(resolution, component));
      scope.forEach(
          component ->
              logCut(
                  component,
                  rewritten.isEmpty()
                      ? ForcedFailure.Cause.NONDETERMINISM
                      : ForcedFailure.Cause.LOST_HISTORY));
    }
    return true;
  }

  static void describeLostHistory(Resolution resolution, DeployedComponent component) {
    resolution.describe(
        Resolution.Kind.HISTORY_LOST,
        "no replica of %s has kept the state behind its delivered outputs; it continues from a replay since tick "
            + component.cutTick()
            + " that computed others, and the logged results stay",
        component.spec().name());
  }

  private void logCut(DeployedComponent component, ForcedFailure.Cause cause) {
    Dispute.Selected selected = getSelected(component);
    long tick = selected.candidateTick();
    List<CommandGap> gaps = listGaps(component, tick);
    resolution.updateDisputes(
        component,
        disputes -> disputes.withRestart(reports.getNextGeneration()).finishDispute(tick, gaps));
    if (reports.getDeployment().getActivationTick(component.revisions().getFirst().epoch())
        <= tick) {
      resolution.setCut(component, tick, selected.digest());
    }
    resolution.describe(
        Resolution.Kind.SELECTION_LOGGED,
        "continuing %s after tick "
            + tick
            + "; the commands up to it that had no quorum are absent",
        component.spec().name());
    component.trust().failures().stream()
        .filter(failure -> failure.firstTick() > component.cutTick())
        .forEach(
            failure ->
                resolution.describe(
                    Resolution.Kind.SELECTION_LOGGED,
                    DisputeDescriptions.describeFailure("%s", failure),
                    component.spec().name()));
    if (selected.failedEpoch() != 0) {
      resolution.addFailure(component, new ForcedFailure(tick + 1, selected.failedEpoch(), cause));
    }
  }

  /** A gateway that lacks an earlier command takes it from the peer that has delivered it. */
  private List<CommandGap> listGaps(DeployedComponent component, long lastTick) {
    List<CommandGap> gaps = new ArrayList<>();
    for (GroupPlan group : reports.listCommandGroups(region, component)) {
      long deliveredTick =
          LongStream.concat(
                  reports.getDeliveries(component).stream()
                      .filter(delivery -> delivery.groupId() == group.groupId())
                      .mapToLong(StreamReport.Delivery::tick),
                  observation.getMembers(group).values().stream()
                      .mapToLong(GatewayReport.GroupStatus::resultTick))
              .reduce(group.cutTick(), Math::max);
      gaps.add(new CommandGap(group.groupId(), component.streamId(), deliveredTick + 1, lastTick));
    }
    return gaps;
  }

  /**
   * Hosts that an uncommitted change adds do not count, because a rollback deletes their snapshots.
   */
  private boolean isDurable(DeployedComponent component) {
    long holderCount =
        component.hosting().getHolders().stream()
            .filter(holder -> !observation.lostNodes().contains(holder))
            .count();
    return countCopies(component, component.hosting())
        >= Math.clamp(holderCount, 1, reports.layout.getRequiredCopyCount());
  }

  private long countCopies(DeployedComponent component, Hosting hosting) {
    Dispute.Selected selected = getSelected(component);
    Map<String, Integer> digests =
        reports.snapshots.getDigests(component.streamId(), selected.candidateTick());
    return selected.digest() == null
        ? Long.MAX_VALUE
        : hosting.getHolders().stream()
            .filter(holder -> Objects.equals(selected.digest(), digests.get(holder)))
            .count();
  }

  private List<String> listRunningHolders(DeployedComponent component) {
    return reports.getOverlapHosting(component).getHolders().stream()
        .filter(observation::isUp)
        .toList();
  }

  private static Dispute.Selected getSelected(DeployedComponent component) {
    return (Dispute.Selected) requireNonNull(component.trust().dispute());
  }
}
