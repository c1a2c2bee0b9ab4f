package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the {@link Dispute} of one region to its next state, one log entry at a time. A new leader
 * continues from the log and the next reports.
 */
public final class DisputeResolver {
  /** Two replicas that differ may have one transient fault, which a third would have outvoted. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  /** After this time, a quorum of candidates suffices although a further replica is up. */
  private static final long CANDIDATE_TIMEOUT_US = 10_000_000;

  /** After this time, the agreed commands that too few gateways could get may become absent. */
  private static final long DRAIN_TIMEOUT_US = 10_000_000;

  /** A position that is further ahead of the gateways' reports is the result of a corrupt frame. */
  private static final long MAX_REPORT_SKEW_US = 2_000_000;

  private final ReportIndex reports;
  private final Observation observation;
  private final Region region;
  private final RegionGraph graph;
  private final Resolution resolution;

  /** The fenced components. */
  private final List<DeployedComponent> scope;

  private final DisputeDetector.@Nullable Report report;

  public DisputeResolver(
      ReportIndex reports,
      Region region,
      List<DeployedComponent> components,
      Resolution resolution) {
    this.reports = reports;
    this.region = region;
    this.resolution = resolution;
    observation = reports.observation;
    graph = new RegionGraph(components);
    scope = components.stream().filter(DisputeResolver::isFenced).toList();
    report =
        new DisputeDetector(
                reports,
                region,
                components.stream().filter(component -> !isFenced(component)).toList())
            .findDispute(scope.isEmpty());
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
        new UnrunnableSteps(reports, region, resolution).failSteps(graph.components);
    List<DeployedComponent> stopped =
        graph.components.stream()
            .filter(component -> component.trust().dispute() instanceof Dispute.Stopped)
            .toList();
    if (!failed.isEmpty()) {
      // The running consumers may be the only place that still has the effect of the failed steps.
      stopComponents(
          Stream.concat(stopped.stream(), failed.stream()).toList(),
          new Dispute.Stopping(failed.getFirst().cutTick() + 1, false));
    } else if (stopped.isEmpty()) {
      locateDispute();
    } else if (scope.isEmpty()) {
      fenceIfDrained(stopped);
    } else if (scope.size() < stopped.size()) {
      // A change has merged two disputed regions.
      restartDispute(stopped, getFenced(scope.getFirst()));
    } else {
      advanceFencedDispute(getFenced(scope.getFirst()));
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
          .forEach(component -> setState(component, new Dispute.Comparing(report.tick())));
      resolution.describe(
          Resolution.Kind.DISPUTE_STARTED,
          "no quorum of replicas agrees at tick " + report.tick() + " in region %s",
          region.getName());
    } else if (!reported.isEmpty()
        && graph.components.stream().allMatch(this::areRunningHostsCurrent)) {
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
              tick, findDeliveredTick(), findSealedTick() + countTicks(DRAIN_TIMEOUT_US));
      for (DeployedComponent component : graph.addConsumers(origins)) {
        setState(component, draining);
        resolution.describe(
            Resolution.Kind.COMPONENTS_STOPPED,
            "stopping the steps of %s",
            component.spec().name());
      }
    }
  }

  private void fenceIfDrained(List<DeployedComponent> stopped) {
    var draining = (Dispute.Draining) requireNonNull(stopped.getFirst().trust().dispute());
    if (findSealedTick() > draining.timeoutTick()
        || stopped.stream()
            .allMatch(
                component ->
                    hasPositions(component)
                        && new CommandDrain(reports, region, component).isComplete())) {
      stopComponents(stopped, new Dispute.Stopping(draining.tick(), true));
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
        scope.stream()
            .map(DisputeResolver::getFenced)
            .allMatch(
                other ->
                    other.getClass() == dispute.getClass()
                        && other.candidateTick() == dispute.candidateTick());
    if (!isOneDispute || (report != null && !(dispute instanceof Dispute.Selected))) {
      restartDispute(graph.components, dispute);
      return;
    }
    switch (dispute) {
      case Dispute.Stopping stopping -> chooseCandidateTick(stopping);
      case Dispute.Halting halting -> rankCandidates(halting);
      case Dispute.Recomputing recomputing -> judgeRecomputation(recomputing);
      case Dispute.Selected selected -> {
        if (!createSelection().finishSelection()) {
          restartDispute(scope, selected);
        }
      }
    }
  }

  /**
   * Any change that is committed later activates after the candidates, so its consumers need no
   * fence.
   */
  private void chooseCandidateTick(Dispute.Stopping stopping) {
    if (graph.addConsumers(scope).size() > scope.size()) {
      stopComponents(scope, stopping);
      return;
    }
    if (!reports.hasGatewayReports(region) || !scope.stream().allMatch(this::hasPositions)) {
      return;
    }
    long sealedTick = findSealedTick();
    long maxTick = sealedTick + countTicks(MAX_REPORT_SKEW_US);
    long computedTick =
        scope.stream()
            .flatMap(component -> reports.getHistories(component.streamId()).values().stream())
            .mapToLong(ReplicaHistory::lastTick)
            .filter(tick -> tick <= maxTick)
            .reduce(sealedTick, Math::max);
    var halting =
        new Dispute.Halting(
            stopping.tick(), stopping.isReproducible(), findDeliveredTick(), computedTick + 1);
    scope.forEach(component -> setState(component, halting));
    describeScope(
        Resolution.Kind.CANDIDATES_REQUESTED,
        "saving each replica's state of %s after tick " + halting.candidateTick());
  }

  private void rankCandidates(Dispute.Halting halting) {
    if (!reports.hasGatewayReports(region)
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
      recomputeScope(
          component ->
              new Dispute.Recomputing(
                  halting.tick(),
                  halting.firstTick(),
                  halting.candidateTick(),
                  1,
                  List.of(),
                  ranking.rankCandidates(component.streamId())));
    } else {
      selectCandidates(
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
            !observation.isUp(host)
                || reports.isLost(host, component)
                || (histories.containsKey(host) && histories.get(host).lastTick() > candidateTick);
    Hosting hosting = component.hosting();
    boolean isOverdue = findSealedTick() - candidateTick > countTicks(CANDIDATE_TIMEOUT_US);
    return (isOverdue && hosting.hasQuorum(writers::contains))
        || (!Collections.disjoint(hosting.hosts(), writers)
            && hosting.hosts().stream().allMatch(isExempt.or(writers::contains)));
  }

  /** A missing gateway may have delivered what a missing replica had in common with another. */
  private boolean isDeliveredHistoryUnknown() {
    return !region.groups().stream()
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

  private void judgeRecomputation(Dispute.Recomputing dispute) {
    List<RecomputationVote> unconfirmed =
        scope.stream()
            .map(component -> new RecomputationVote(reports, component))
            .filter(vote -> vote.verdict != RecomputationVote.Verdict.CONFIRMED)
            .toList();
    if (unconfirmed.isEmpty()) {
      continueRecomputedStates(dispute);
      return;
    }
    List<RecomputationVote> causes = findFirstUnconfirmed(unconfirmed);
    if (causes.stream().anyMatch(cause -> cause.verdict == RecomputationVote.Verdict.INCOMPLETE)) {
      return;
    }
    List<RecomputationVote> undecided =
        causes.stream()
            .filter(cause -> cause.verdict == RecomputationVote.Verdict.UNDECIDED)
            .toList();
    if (scope.size() < graph.components.size()
        && causes.stream().anyMatch(RecomputationVote::hasDifferingInputs)) {
      restartDispute(graph.components, dispute);
    } else if (!undecided.isEmpty() && dispute.attemptCount() < MAX_ATTEMPT_COUNT) {
      recomputeScope(
          component -> copyRecomputing(component, dispute.attemptCount() + 1, List.of()));
    } else if (undecided.stream().allMatch(RecomputationVote::isAbandoned)) {
      selectOriginalCandidates(dispute, causes, undecided);
    } else if (dispute.undecidedNames().isEmpty()) {
      awaitFurtherVotes(dispute, undecided);
    }
  }

  /** Abandons the recomputation, and fails the components of {@code causes}. */
  private void selectOriginalCandidates(
      Dispute.Recomputing dispute,
      List<RecomputationVote> causes,
      List<RecomputationVote> undecided) {
    selectCandidates(
        dispute,
        component -> getRecomputing(component).candidates(),
        causes.stream()
            .collect(
                Collectors.toMap(
                    cause -> cause.component.streamId(), RecomputationVote::findFailedEpoch)));
    if (resolution.hasKind(Resolution.Kind.STATE_SELECTED)) {
      undecided.forEach(
          cause ->
              resolution.describe(
                  Resolution.Kind.VOTE_ABANDONED,
                  "a change has ended the wait for a further vote on %s; the selected states may be those of a faulty worker",
                  cause.component.spec().name()));
    }
  }

  private void awaitFurtherVotes(Dispute.Recomputing dispute, List<RecomputationVote> undecided) {
    List<String> names = undecided.stream().map(cause -> cause.component.spec().name()).toList();
    scope.forEach(
        component ->
            setState(component, copyRecomputing(component, dispute.attemptCount(), names)));
    names.forEach(
        name ->
            resolution.describe(
                Resolution.Kind.VOTE_AWAITED,
                "the running replicas of %s keep differing; waiting for a further replica, or for a change of the component",
                name));
  }

  /** The candidates before the halt tick may follow from the fault, so no cut may name them. */
  private void continueRecomputedStates(Dispute.Recomputing dispute) {
    for (DeployedComponent component : scope) {
      resolution.updateDisputes(
          component, disputes -> disputes.finishDispute(dispute.getHaltTick(), List.of()));
      if (getRecomputing(component).candidates().hasLostHistory()) {
        StateSelection.describeLostHistory(resolution, component);
      }
    }
    describeScope(
        Resolution.Kind.RECOMPUTATION_AGREED,
        "the replicas of %s agree after recomputing tick " + dispute.tick());
  }

  private void selectCandidates(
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
  private void recomputeScope(Function<DeployedComponent, Dispute.Recomputing> getState) {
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
  private void restartDispute(List<DeployedComponent> components, Dispute.Fenced dispute) {
    boolean isReproducible =
        switch (dispute) {
          case Dispute.Stopping stopping -> stopping.isReproducible();
          case Dispute.Halting halting -> halting.isReproducible();
          case Dispute.Recomputing _, Dispute.Selected _ -> true;
        };
    stopComponents(components, new Dispute.Stopping(dispute.tick(), isReproducible));
  }

  private void stopComponents(List<DeployedComponent> origins, Dispute.Stopping stopping) {
    for (DeployedComponent component : graph.addConsumers(origins)) {
      resolution.updateDisputes(
          component,
          disputes -> disputes.withState(stopping).withFence(reports.getNextGeneration()));
      resolution.describe(
          Resolution.Kind.COMPONENTS_FENCED, "stopping the outputs of %s", component.spec().name());
    }
  }

  private void setState(DeployedComponent component, Dispute state) {
    resolution.updateDisputes(component, disputes -> disputes.withState(state));
  }

  private void describeScope(Resolution.Kind kind, String format) {
    scope.forEach(component -> resolution.describe(kind, format, component.spec().name()));
  }

  private StateSelection createSelection() {
    return new StateSelection(reports, region, scope, resolution);
  }

  private boolean areRunningHostsCurrent(DeployedComponent component) {
    return component.hosting().hosts().stream()
        .filter(observation::isUp)
        .allMatch(observation.currentNodes()::contains);
  }

  private boolean hasPositions(DeployedComponent component) {
    return areRunningHostsCurrent(component)
        && component.hosting().hasQuorum(reports.getHistories(component.streamId())::containsKey);
  }

  private long countTicks(long durationUs) {
    return reports.layout.getDesired().getTiming().countTicks(durationUs);
  }

  private long findDeliveredTick() {
    return region.groups().stream()
        .mapToLong(reports::getMajorityResultTick)
        .filter(tick -> tick > 0)
        .min()
        .orElse(1);
  }

  private long findSealedTick() {
    return region.groups().stream()
        .flatMap(group -> observation.getMembers(group).values().stream())
        .mapToLong(GatewayReport.GroupStatus::sealedTick)
        .max()
        .orElse(0);
  }

  /** Returns the votes whose components read no other unconfirmed one. */
  private static List<RecomputationVote> findFirstUnconfirmed(List<RecomputationVote> unconfirmed) {
    Set<Integer> streamIds =
        RegionGraph.collectIds(unconfirmed.stream().map(vote -> vote.component).toList());
    List<RecomputationVote> first =
        unconfirmed.stream()
            .filter(vote -> !RegionGraph.readsAny(vote.component, streamIds))
            .toList();
    // A change that reverses an edge can leave no such component. Those that have voted are then
    // the first.
    List<RecomputationVote> complete =
        unconfirmed.stream()
            .filter(vote -> vote.verdict != RecomputationVote.Verdict.INCOMPLETE)
            .toList();
    return !first.isEmpty() ? first : complete.isEmpty() ? unconfirmed : complete;
  }

  private static Dispute.Recomputing copyRecomputing(
      DeployedComponent component, int attemptCount, List<String> undecidedNames) {
    Dispute.Recomputing old = getRecomputing(component);
    return new Dispute.Recomputing(
        old.tick(),
        old.firstTick(),
        old.candidateTick(),
        attemptCount,
        undecidedNames,
        old.candidates());
  }

  private static Dispute.Recomputing getRecomputing(DeployedComponent component) {
    return (Dispute.Recomputing) requireNonNull(component.trust().dispute());
  }

  private static Dispute.Fenced getFenced(DeployedComponent component) {
    return (Dispute.Fenced) requireNonNull(component.trust().dispute());
  }

  private static boolean isFenced(DeployedComponent component) {
    return component.trust().dispute() instanceof Dispute.Fenced;
  }
}
