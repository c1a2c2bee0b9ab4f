package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.dispute.RegionConnections;
import io.bumpless.manager.planning.EditConflicts;
import io.bumpless.manager.planning.Inspection;
import io.bumpless.manager.planning.PlacementRetry;
import io.bumpless.manager.planning.Plan;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.planning.Refusals;
import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one change from its current state to the next. Each step follows from the replicated state
 * and the nodes' reports alone, so a new leader continues wherever the last one stopped.
 */
final class ChangeDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeDriver.class);
  private static final long PROPOSAL_RETRY_NS = 1_000_000_000;

  /** A large entry is not proposed again while it may still be replicating at 2 MB/s. */
  private static final long REPLICATION_NS_PER_BYTE = 500;

  /** How long a change that could be committed waits for the slowest replicas. */
  private static final long STRAGGLER_TIMEOUT_NS = 3_000_000_000L;

  /** The same for a node that runs no edited component, and lacks only the plan. */
  private static final long PLAN_COPY_TIMEOUT_NS = 200_000_000;

  /** The same for the first network, when no cycle waits and every node runs cold code. */
  private static final long FIRST_STRAGGLER_TIMEOUT_NS = 30_000_000_000L;

  /** How long the first network must run without a lagging replica before it is applied. */
  private static final long WARM_UP_NS = 2_000_000_000L;

  private enum PlanningStep {
    NOT_STARTED,
    INSPECTING,
    INSPECTED,
    PLACING,
    MOVING,
    PLACED
  }

  /** The result of an inspection that started while {@code epoch} ran. */
  private record Inspected(Inspection inspection, StateReplacement replacement, long epoch) {}

  private final LeaderContext context;
  private final PlanningService planning;
  private final ChangeScheduler scheduler;
  private final Change change;
  private final PlacementRetry placementRetry;
  private final long stateStartNs;
  private long lastBlockedNs;
  private long nextProposalNs;
  private PlanningStep planningStep = PlanningStep.NOT_STARTED;
  private @Nullable Inspected inspected;
  private @Nullable Plan planWithMoves;
  private @Nullable EarlyMoves earlyMoves;
  private boolean hasRequestedActivation;

  ChangeDriver(
      LeaderContext context, PlanningService planning, ChangeScheduler scheduler, Change change) {
    this.context = context;
    this.planning = planning;
    this.scheduler = scheduler;
    this.change = change;
    placementRetry = new PlacementRetry(context);
    stateStartNs = getMonotonicNs();
    lastBlockedNs = stateStartNs;
    nextProposalNs = stateStartNs;
  }

  /** The queue replaces the record of a change with each step. */
  @SuppressWarnings("ReferenceEquality")
  boolean isFor(Change current) {
    return change == current;
  }

  boolean isPlacing() {
    return planningStep == PlanningStep.PLACING
        || (planningStep == PlanningStep.PLACED && getMonotonicNs() < nextProposalNs);
  }

  /** Proposes the next step if it is due. Preparation is checked only with a {@code layout}. */
  void advance(@Nullable Layout layout) {
    if (getMonotonicNs() >= nextProposalNs) {
      runStep(() -> takeNextStep(layout));
    }
  }

  /** Every leader would repeat a defect in {@code step}, so it ends the change if it still can. */
  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      if (change.isCommitted()) {
        throw e;
      }
      planningStep = PlanningStep.NOT_STARTED;
      abort(Refusals.reportInternalError(e));
    }
  }

  private void takeNextStep(@Nullable Layout layout) {
    // Log format 2 admits an empty id, with which no operator can commit or cancel.
    if (!change.isCommitted() && change.getId().isEmpty()) {
      abort("the id is empty");
      return;
    }
    if (!change.isCommitted() && context.getState().getAdministration().isFrozenFor(change)) {
      abort("a change freeze is in force");
      return;
    }
    if (change.state() != ChangeState.QUEUED
        && context.getState().getDesired().isSuperseded(getTransition())) {
      propose(new LogEntry.Requeue(getTransition().epoch()));
      return;
    }
    switch (change.state()) {
      case QUEUED -> advancePlanning();
      case PREPARING, HELD -> {
        if (layout != null) {
          checkPreparation(layout);
        }
      }
      case COMMITTED -> checkActivation(getTransition());
      case APPLIED, REFUSED, ROLLED_BACK -> {}
    }
  }

  private void advancePlanning() {
    switch (planningStep) {
      case NOT_STARTED -> startInspection();
      case INSPECTED, PLACED -> startPlacement(requireNonNull(inspected));
      case MOVING -> advanceMoves(requireNonNull(earlyMoves), requireNonNull(planWithMoves));
      case INSPECTING, PLACING -> {}
    }
  }

  private void startInspection() {
    // The first placement lasts, so it waits for nodes that are still starting.
    if (isFirstNetwork() && context.monitor().hasUndecidedNodes()) {
      return;
    }
    List<String> refusals = checkRequest();
    if (!refusals.isEmpty()) {
      refuse(refusals);
      return;
    }
    Network network = resolveNetwork();
    StateReplacement replacement = new StateReplacement(context.getState(), change, network);
    if (!replacement.getRefusals().isEmpty()) {
      abort(replacement.getRefusals().getFirst());
      return;
    }
    planningStep = PlanningStep.INSPECTING;
    long epoch = getRunningEpoch();
    planning.inspectNetwork(
        network,
        replacement.getSizesByComponent(),
        inspection -> {
          inspected = new Inspected(inspection, replacement, epoch);
          planningStep = PlanningStep.INSPECTED;
          if (scheduler.isCurrent(this)) {
            runStep(this::advancePlanning);
          }
        });
  }

  private List<String> checkRequest() {
    ChangeRequest request = change.request();
    if (request == null) {
      String revertedId = change.submission().revertedId();
      return context.getState().getChanges().findDiff(revertedId) != null
          ? List.of()
          : List.of(
              revertedId
                  + " is not one of the last "
                  + ChangeQueue.MAX_REVERTIBLE_COUNT
                  + " applied changes");
    }
    if (request.baseEpoch() != null && request.baseEpoch() != getRunningEpoch()) {
      return List.of(
          "the change was planned against epoch %d, but epoch %d is running"
              .formatted(request.baseEpoch(), getRunningEpoch()));
    }
    return EditConflicts.findRefusals(context.getState(), request);
  }

  private void startPlacement(Inspected result) {
    if (scheduler.isPlacing()) {
      return;
    }
    planningStep = PlanningStep.PLACING;
    placementRetry.recordAttempt(result.inspection());
    planning.placeChange(
        change.getId(),
        change.request(),
        result.inspection(),
        result.epoch() == getRunningEpoch() ? result.inspection().network() : resolveNetwork(),
        planWithMoves == null ? Map.of() : planWithMoves.targetTasks(),
        plan -> runStep(() -> finishPlanning(result.replacement(), plan)));
  }

  private void finishPlanning(StateReplacement replacement, Plan plan) {
    planningStep = PlanningStep.PLACED;
    if (!scheduler.isCurrent(this)) {
      return; // A revert overtook the change, or an operator cancelled it.
    }

    if (plan.transition() != null) {
      List<String> refusals = new ArrayList<>(describeSharedGroups(plan.transition()));
      refusals.addAll(describeUnconfirmedDeletions(plan.report()));
      refusals.addAll(describeOverloadByRevert(plan));
      if (!refusals.isEmpty()) {
        refuse(refusals);
        return;
      }
      Optional<String> waitReason =
          RegionConnections.describeSpreadDispute(
              context.getState().getDesired(), plan.transition());
      context
          .waitReasonsByQueuedChange()
          .compute(change.getId(), (_, _) -> waitReason.orElse(null));
      if (waitReason.isPresent()) {
        planningStep = PlanningStep.INSPECTED;
        nextProposalNs = getMonotonicNs() + PROPOSAL_RETRY_NS;
        checkTimeout(plan.transition(), waitReason.get());
        return;
      }
      if (!plan.earlyMoves().isEmpty()) {
        planningStep = PlanningStep.MOVING;
        planWithMoves = plan;
        earlyMoves = new EarlyMoves(plan.earlyMoves(), plan.transition().epoch() - 1);
        advanceMoves(earlyMoves, plan);
        return;
      }
      HolderSelector holders = context.createHolderSelector();
      var originsByStream = replacement.getOriginsByStream(plan.transition());
      originsByStream.replaceAll((_, image) -> holders.addHolders(image));
      propose(
          new LogEntry.Prepare(
              plan.transition(),
              originsByStream,
              RestorePoints.planRestorePoint(
                  change,
                  plan.transition(),
                  !plan.report().deletedState().isEmpty(),
                  context.getState().getDesired().deployment(),
                  holders),
              listWarnings(plan.report(), replacement)));
    } else if (placementRetry.isRetryRequired(plan)) {
      planningStep = PlanningStep.INSPECTED;
      nextProposalNs = getMonotonicNs() + PlacementRetry.INTERVAL_NS;
      context
          .waitReasonsByQueuedChange()
          .put(change.getId(), "it does not fit without a worker that has just stopped answering");
    } else {
      refuse(plan.report().refusals());
    }
  }

  private void advanceMoves(EarlyMoves moves, Plan plan) {
    DesiredState desired = context.getState().getDesired();
    if (moves.haveEnded(desired)) {
      planningStep = PlanningStep.INSPECTED;
      context.waitReasonsByQueuedChange().remove(change.getId());
    } else {
      context.waitReasonsByQueuedChange().put(change.getId(), moves.describeWait());
      moves.createEntry(desired).ifPresent(this::propose);
      checkTimeout(requireNonNull(plan.transition()), moves.describeWait());
    }
  }

  /** A change that is applied after the review can alter what this one deletes. */
  private List<String> describeUnconfirmedDeletions(PlanReport report) {
    ChangeRequest request = change.request();
    if (request == null || request.deletableComponents() == null) {
      return List.of();
    }
    Set<String> confirmed = Set.copyOf(request.deletableComponents());
    List<String> names =
        report.deletedState().keySet().stream()
            .filter(name -> !confirmed.contains(name))
            .filter(name -> !confirmed.containsAll(report.listDeletions(name)))
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "the change would now delete state of "
                + AdministrationLog.formatNames(names)
                + ", which was not confirmed; submit it again");
  }

  /**
   * A revert needs no proof, because it returns to a network that has run. After later changes it
   * does not, and a worker that it overloaded would never catch up with any of its regions.
   */
  private List<String> describeOverloadByRevert(Plan plan) {
    Change reverted =
        change.isRevert()
            ? context.getState().getChanges().find(change.submission().revertedId())
            : null;
    if (reverted == null
        || reverted.result().epoch().number() == getRunningEpoch()
        || plan.report().marginBeforeUs() < 0) {
      return List.of();
    }
    long periodUs = CostModel.getPeriodUs(requireNonNull(plan.transition()).timing());
    return plan.report().workerLoadsUs().entrySet().stream()
        .filter(load -> load.getValue() > periodUs)
        .map(
            load ->
                "later changes have taken the time of worker %s that the earlier version needs; revert those first, or apply that version with --allow-unproven"
                    .formatted(load.getKey()))
        .toList();
  }

  /** An approver has not seen the plan, and a revert has no preview. */
  private List<String> listWarnings(PlanReport report, StateReplacement replacement) {
    List<String> warnings = new ArrayList<>();
    Set<String> deletedNames = new TreeSet<>(report.deletedState().keySet());
    Set<String> replacedNames = replacement.getSizesByComponent().keySet();
    if (!replacedNames.isEmpty() && change.submission().stateMode() != Change.StateMode.RESET) {
      warnings.add(
          "the change starts "
              + AdministrationLog.formatNames(replacedNames)
              + " from a saved state");
      deletedNames.removeAll(replacedNames);
    }
    if (!deletedNames.isEmpty()) {
      warnings.add("the change deletes state of " + AdministrationLog.formatNames(deletedNames));
    }
    warnings.addAll(report.warnings());
    return Refusals.truncateLines(warnings);
  }

  /** A scope cannot lock the name of an automatic group, which only planning chooses. */
  private List<String> describeSharedGroups(Transition planned) {
    Set<String> names = planned.groups().stream().map(GroupPlan::name).collect(Collectors.toSet());
    return context.getState().getDesired().transitions().stream()
        .filter(other -> !other.changeId().equals(change.getId()))
        .flatMap(
            other ->
                other.groups().stream()
                    .filter(group -> names.contains(group.name()))
                    .map(
                        group ->
                            "group "
                                + group.name()
                                + " belongs to the unfinished change "
                                + other.changeId()))
        .toList();
  }

  private void refuse(List<String> refusals) {
    abort(String.join("\n", Refusals.truncateLines(refusals)));
  }

  private void checkPreparation(Layout layout) {
    Transition transition = getTransition();
    Preparation preparation = new Preparation(layout, transition, context.monitor().observe());
    Optional<String> failure =
        preparation.findFailure(worker -> context.monitor().hasReportedSince(worker, stateStartNs));

    if (failure.isPresent()) {
      abort(failure.get());
    } else if (change.state() == ChangeState.PREPARING) {
      preparation
          .findUnmetPrecondition()
          .ifPresentOrElse(
              waitReason -> checkTimeout(transition, waitReason),
              () -> finishPreparation(transition, preparation));
    }
  }

  private void finishPreparation(Transition transition, Preparation preparation) {
    ClusterState state = context.getState();
    Straggler straggler = preparation.findStraggler().orElse(null);
    if (straggler != null && waitsFor(straggler, transition)) {
      return;
    }
    long epoch = transition.epoch();
    boolean wasCommitted = change.decision().unixUs() != 0;
    boolean isHeld =
        (change.request() != null && change.request().hold() && !wasCommitted)
            || !state.getAdministration().isApprovedBy(change, change.decision().user());
    if (isHeld) {
      propose(new LogEntry.Hold(epoch, preparation.getRehearsals()));
    } else {
      nextProposalNs = getMonotonicNs() + PROPOSAL_RETRY_NS;
      scheduler.proposeCommit(change.getId(), change.decision().user());
    }
  }

  /** A revert has run before and may be urgent, so it needs no second rehearsal. */
  private boolean waitsFor(Straggler straggler, Transition transition) {
    long waitedNs = getMonotonicNs() - lastBlockedNs;
    if (isFirstNetwork()) {
      return waitedNs < FIRST_STRAGGLER_TIMEOUT_NS;
    }
    if (straggler.kind() == Straggler.Kind.SECOND_REHEARSAL && !change.isRevert()) {
      checkTimeout(transition, straggler.reason());
      return true;
    }
    if (straggler.kind() == Straggler.Kind.PLAN_COPY) {
      return waitedNs < PLAN_COPY_TIMEOUT_NS;
    }
    if (waitedNs >= STRAGGLER_TIMEOUT_NS) {
      LOGGER.warn("Change {} goes on with less redundancy: {}", change.getId(), straggler.reason());
    }
    return waitedNs < STRAGGLER_TIMEOUT_NS;
  }

  private void checkTimeout(Transition transition, String waitReason) {
    lastBlockedNs = getMonotonicNs();
    long overdueNs = lastBlockedNs - stateStartNs - transition.timeoutUs() * 1000;
    Observation observation = context.monitor().observe();
    // Each cut sends a new assignment, whose absence would briefly hide the lasting reason.
    boolean areNodesCurrent =
        observation.currentNodes().size()
            == observation.gateways().size() + observation.workers().size();
    if (overdueNs > (areNodesCurrent ? 0 : PROPOSAL_RETRY_NS)) {
      abort(
          "preparation timed out after "
              + transition.timeoutUs() / 1_000_000
              + " s: "
              + waitReason);
    }
  }

  /**
   * The change is applied when every group of its scope has sealed the go and the activation tick.
   */
  private void checkActivation(Transition transition) {
    if (!hasRequestedActivation) {
      hasRequestedActivation = true;
      scheduler.requestActivation(transition);
    }
    Observation observation = context.monitor().observe();
    Optional<Epoch> activated = Optional.empty();
    for (GroupPlan group : transition.groups()) {
      activated =
          observation.getMembers(group).values().stream()
              .filter(
                  member ->
                      member.epoch().number() == transition.epoch()
                          && member.sealedTick() >= member.epoch().activationTick())
              .map(GatewayReport.GroupStatus::epoch)
              .findFirst();
      if (activated.isEmpty()) {
        lastBlockedNs = getMonotonicNs();
        return;
      }
    }
    if (!isFirstNetwork() || isWarm(observation)) {
      long unixUs = context.environment().clock().getUnixUs();
      Epoch epoch = activated.orElseThrow();
      List<String> failingNames =
          change.submission().autoRevertMs() == 0
              ? List.of()
              : new DefectDetector(context.getState().getDesired().deployment(), observation)
                  .findNamesFailingBefore(epoch.activationTick());
      propose(new LogEntry.Apply(epoch, unixUs, /* isFormatThree= */ true, failingNames));
    }
  }

  /**
   * Ticks flow from the activation on, with absent inputs, and workers lag while their code is
   * cold. An operator connects the substations once the network is applied, so that waits for them.
   */
  private boolean isWarm(Observation observation) {
    if (observation.workers().values().stream()
        .anyMatch(status -> status.replicas().laggingStreamIds().length > 0)) {
      lastBlockedNs = getMonotonicNs();
    }
    return getMonotonicNs() - lastBlockedNs >= WARM_UP_NS
        || getMonotonicNs() - stateStartNs >= FIRST_STRAGGLER_TIMEOUT_NS;
  }

  private boolean isFirstNetwork() {
    return getRunningEpoch() == 0;
  }

  private long getRunningEpoch() {
    return context.getState().getDesired().deployment().getEpoch().number();
  }

  private Transition getTransition() {
    return requireNonNull(context.getState().getDesired().findTransition(change.getId()));
  }

  private Network resolveNetwork() {
    ClusterState state = context.getState();
    return requireNonNull(state.resolveNetwork(change, state.getDesired().deployment().network()));
  }

  private void abort(String reason) {
    propose(
        new LogEntry.Abort(change.getId(), reason, context.createOrigin(LogEntry.Origin.MANAGER)));
  }

  private void propose(LogEntry entry) {
    long sizeBytes = context.propose(entry);
    nextProposalNs = getMonotonicNs() + PROPOSAL_RETRY_NS + sizeBytes * REPLICATION_NS_PER_BYTE;
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}
