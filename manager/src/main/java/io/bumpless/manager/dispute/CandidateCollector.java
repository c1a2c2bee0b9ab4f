package io.bumpless.manager.dispute;

import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.ReplicaHistory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Advances {@link Dispute.Stopping} and {@link Dispute.Halting}, which save and rank the states.
 */
final class CandidateCollector {
  /** After this time, a quorum of candidates suffices although a further replica is up. */
  private static final long CANDIDATE_TIMEOUT_US = 10_000_000;

  /** A position that is further ahead of the gateways' reports is the result of a corrupt frame. */
  private static final long MAX_REPORT_SKEW_US = 2_000_000;

  private final DisputedRegion disputed;
  private final ReportIndex reports;
  private final List<DeployedComponent> scope;

  CandidateCollector(DisputedRegion disputed) {
    this.disputed = disputed;
    reports = disputed.reports;
    scope = disputed.scope;
  }

  /**
   * Any change that is committed later activates after the candidates, so its consumers need no
   * fence.
   */
  void chooseCandidateTick(Dispute.Stopping stopping) {
    if (disputed.graph.addConsumers(scope).size() > scope.size()) {
      disputed.stopComponents(scope, stopping);
      return;
    }
    if (!reports.hasGatewayReports(disputed.region)
        || !scope.stream().allMatch(disputed::hasPositions)) {
      return;
    }
    long sealedTick = disputed.findSealedTick();
    long maxTick = sealedTick + disputed.countTicks(MAX_REPORT_SKEW_US);
    long computedTick =
        scope.stream()
            .flatMap(component -> reports.getHistories(component.streamId()).values().stream())
            .mapToLong(ReplicaHistory::lastTick)
            .filter(tick -> tick <= maxTick)
            .reduce(sealedTick, Math::max);
    var halting =
        new Dispute.Halting(
            stopping.tick(),
            stopping.isReproducible(),
            disputed.findDeliveredTick(),
            computedTick + 1);
    scope.forEach(component -> disputed.setState(component, halting));
    disputed.describeScope(
        Resolution.Kind.CANDIDATES_REQUESTED,
        "saving each replica's state of %s after tick " + halting.candidateTick());
  }

  void rankCandidates(Dispute.Halting halting) {
    if (!reports.hasGatewayReports(disputed.region)
        || !scope.stream().allMatch(component -> hasCandidates(component, halting.candidateTick()))
        || isDeliveredHistoryUnknown()) {
      return;
    }
    CandidateRanking ranking =
        new CandidateRanking(
            scope.stream()
                .map(component -> HaltReports.collect(reports, component, halting.candidateTick()))
                .toList());
    if (halting.isReproducible()) {
      disputed.recomputeScope(
          component ->
              new Dispute.Recomputing(
                  halting.tick(),
                  halting.firstTick(),
                  halting.candidateTick(),
                  1,
                  List.of(),
                  ranking.rankCandidates(component.streamId())));
    } else {
      disputed.selectCandidates(
          halting, component -> ranking.rankCandidates(component.streamId()), Map.of());
    }
  }

  private boolean hasCandidates(DeployedComponent component, long candidateTick) {
    if (reports.getDeployment().findRevisionAt(component, candidateTick) == null) {
      return true;
    }
    Set<String> writers =
        reports.snapshots.getDigests(component.streamId(), candidateTick).keySet();
    Map<String, ReplicaHistory> histories = reports.getHistories(component.streamId());
    Predicate<String> isExempt =
        host ->
            !reports.observation.isUp(host)
                || reports.isLost(host, component)
                || (histories.containsKey(host) && histories.get(host).lastTick() > candidateTick);
    Hosting hosting = component.hosting();
    boolean isOverdue =
        disputed.findSealedTick() - candidateTick > disputed.countTicks(CANDIDATE_TIMEOUT_US);
    return (isOverdue && hosting.hasQuorum(writers::contains))
        || (!Collections.disjoint(hosting.hosts(), writers)
            && hosting.hosts().stream().allMatch(isExempt.or(writers::contains)));
  }

  /** A missing gateway may have delivered what a missing replica had in common with another. */
  private boolean isDeliveredHistoryUnknown() {
    return !disputed.region.groups().stream()
            .flatMap(group -> group.gateways().stream())
            .allMatch(reports::isCurrentOrLost)
        && !scope.stream()
            .allMatch(
                component ->
                    reports
                        .getHistories(component.streamId())
                        .keySet()
                        .containsAll(component.hosting().hosts()));
  }
}
