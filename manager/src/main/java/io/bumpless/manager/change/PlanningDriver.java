package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.dispute.RegionConnections;
import io.bumpless.manager.planning.EditConflicts;
import io.bumpless.manager.planning.Inspection;
import io.bumpless.manager.planning.PlacementRetry;
import io.bumpless.manager.planning.Plan;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.planning.Refusals;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Inspects and places a queued change, and proposes its transition or its refusal. */
final class PlanningDriver extends ChangeDriver {
  private enum PlanningStep {
    NOT_STARTED,
    INSPECTING,
    INSPECTED,
    PLACING,
    WAITING,
    MOVING,
    PLACED
  }

  /** The result of an inspection that started while {@code epoch} ran. */
  private record Inspected(Inspection inspection, StateReplacement replacement, long epoch) {}

  /** For this long, a change that waits for one transition keeps later ones out of its regions. */
  private static final long RESERVATION_NS = 1_000_000_000;

  private final PlanningService planning;
  private final PlacementRetry placementRetry;
  private PlanningStep planningStep = PlanningStep.NOT_STARTED;
  private @Nullable Inspected inspected;
  private @Nullable Plan planWithMoves;
  private @Nullable EarlyMoves earlyMoves;

  /** The version of the desired state for which the last placement started. */
  private long baseVersion;

  /** The last conflict with a transition in flight. */
  private Plan.@Nullable Conflict conflict;

  private long conflictNs;

  private BooleanSupplier hasWaitEnded = () -> true;

  PlanningDriver(
      LeaderContext context, PlanningService planning, ChangeScheduler scheduler, Change change) {
    super(context, scheduler, change);
    this.planning = planning;
    placementRetry = new PlacementRetry(context);
  }

  boolean isPlacing() {
    return planningStep == PlanningStep.PLACING
        || (planningStep == PlanningStep.PLACED && isPaused());
  }

  /**
   * Returns true if {@code later} must let this change go first. A stream of conflicting changes
   * would otherwise starve it.
   */
  boolean reservesRegionsOf(Transition later) {
    if (conflict == null || !conflict.planned().sharesGroupWith(later)) {
      return false;
    }
    Transition other = findInFlight(conflict.other());
    return change.isRevert()
        || (getMonotonicNs() - conflictNs < RESERVATION_NS
            && (other == null
                || (!other.isDeferred()
                    && context.getState().getChange(other).state() != ChangeState.HELD)));
  }

  @Override
  boolean isProposalSettled() {
    return planningStep == PlanningStep.WAITING
        ? hasWaitEnded.getAsBoolean()
        : planningStep == PlanningStep.PLACED && !context.getState().isPlanValid(baseVersion);
  }

  @Override
  void takeNextStep(@Nullable Layout layout) {
    advancePlanning();
  }

  @Override
  void resetProgress() {
    planningStep = PlanningStep.NOT_STARTED;
  }

  private void advancePlanning() {
    switch (planningStep) {
      case NOT_STARTED -> startInspection();
      case INSPECTED, PLACED -> startPlacement(requireNonNull(inspected));
      case WAITING -> checkWait();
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
    if (scheduler.isPlacing() || scheduler.isSuspended(change)) {
      return;
    }
    planningStep = PlanningStep.PLACING;
    baseVersion = context.getState().getDesired().version();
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

    PlanReview review = new PlanReview(context.getState(), change);
    List<String> refusals = plan.transition() == null ? List.of() : review.listRefusals(plan);
    if (!refusals.isEmpty()) {
      refuse(refusals);
      return;
    }
    if (waitsForOtherChange(plan)) {
      return;
    }
    Transition planned = plan.transition();
    if (planned != null) {
      if (!waitsForDispute(planned) && !waitsForCut(planned)) {
        startPlan(plan, planned, replacement, review);
      }
    } else if (placementRetry.isRetryRequired(plan)) {
      planningStep = PlanningStep.INSPECTED;
      pause(PlacementRetry.INTERVAL_NS);
      context
          .waitReasonsByQueuedChange()
          .put(change.getId(), "it does not fit without a worker that has just stopped answering");
    } else {
      refuse(plan.report().refusals());
    }
  }

  /** Starts the early moves of {@code plan}, or proposes its transition if it needs none. */
  private void startPlan(
      Plan plan, Transition planned, StateReplacement replacement, PlanReview review) {
    if (!plan.earlyMoves().isEmpty()) {
      planningStep = PlanningStep.MOVING;
      planWithMoves = plan;
      earlyMoves = new EarlyMoves(plan.earlyMoves(), planned.epoch() - 1);
      advanceMoves(earlyMoves, plan);
      return;
    }
    HolderSelector holders = context.createHolderSelector();
    var originsByStream = replacement.getOriginsByStream(planned);
    originsByStream.replaceAll((_, snapshot) -> holders.addHolders(snapshot));
    propose(
        new LogEntry.Prepare(
            planned.withoutUneditedGroups(),
            originsByStream,
            RestorePoints.planRestorePoint(
                change,
                planned,
                !plan.report().deletedState().isEmpty(),
                context.getState().getDesired().deployment(),
                holders),
            review.listWarnings(plan.report(), replacement),
            baseVersion));
  }

  /** Plans again later if {@code planned} would connect a disputed region to another. */
  private boolean waitsForDispute(Transition planned) {
    String region =
        RegionConnections.findDisputedRegion(context.getState().getDesired(), planned).orElse(null);
    if (region == null) {
      context.waitReasonsByQueuedChange().remove(change.getId());
      return false;
    }
    String waitReason =
        "the dispute of region %s must end first, because the change connects it to another region"
            .formatted(region);
    context.waitReasonsByQueuedChange().put(change.getId(), waitReason);
    planningStep = PlanningStep.INSPECTED;
    pause(PROPOSAL_RETRY_NS);
    LogEntry.Origin origin = context.createOrigin(LogEntry.Origin.MANAGER);
    describeTimeout(planned, waitReason)
        .ifPresent(reason -> propose(new LogEntry.Abort(change.getId(), reason, origin, region)));
    return true;
  }

  /** Starts to wait if {@code plan} conflicts with a transition, or an earlier change does. */
  private boolean waitsForOtherChange(Plan plan) {
    Plan.Conflict found = plan.conflict();
    if (found != null) {
      conflict = found;
      conflictNs = getMonotonicNs();
      startWait(
          describeWaitFor(found.other().changeId()), () -> findInFlight(found.other()) == null);
      return true;
    }
    Transition planned = plan.transition();
    PlanningDriver earlier = planned == null ? null : scheduler.findReservation(this, planned);
    if (earlier != null) {
      startWait(
          describeWaitFor(earlier.change.getId()),
          () ->
              !scheduler.isCurrent(earlier) || !earlier.reservesRegionsOf(requireNonNull(planned)));
    }
    return earlier != null;
  }

  private static String describeWaitFor(String changeId) {
    return "change " + changeId + " must finish first";
  }

  /** Starts to wait if the {@link EpochThrottle} delays {@code planned}. */
  private boolean waitsForCut(Transition planned) {
    Optional<String> delay = describeThrottleDelay(planned);
    if (delay.isPresent()) {
      startWait(delay.get(), () -> describeThrottleDelay(planned).isEmpty());
    } else {
      scheduler
          .getThrottle()
          .recordStart(planned, context.getState().getDesired().deployment(), getMonotonicNs());
    }
    return delay.isPresent();
  }

  private Optional<String> describeThrottleDelay(Transition planned) {
    return scheduler
        .getThrottle()
        .describeDelay(
            change,
            planned,
            context.getState().getDesired().deployment(),
            stateStartNs,
            getMonotonicNs());
  }

  private void startWait(String reason, BooleanSupplier hasEnded) {
    planningStep = PlanningStep.WAITING;
    hasWaitEnded = hasEnded;
    context.waitReasonsByQueuedChange().put(change.getId(), reason);
    checkWait();
  }

  private void checkWait() {
    Transition other = conflict == null ? null : findInFlight(conflict.other());
    if (hasWaitEnded.getAsBoolean()) {
      planningStep = PlanningStep.INSPECTED;
      context.waitReasonsByQueuedChange().remove(change.getId());
      advancePlanning();
    } else if (other != null && context.getState().canRequeue(change, other)) {
      propose(new LogEntry.Requeue(other.epoch()));
    }
  }

  /** Returns {@code transition} under its present number, or null if it has ended. */
  private @Nullable Transition findInFlight(Transition transition) {
    Transition current = context.getState().getDesired().findTransition(transition.changeId());
    return current != null && current.preparedEpoch() == transition.preparedEpoch()
        ? current
        : null;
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

  private void refuse(List<String> refusals) {
    abort(String.join("\n", Refusals.truncateLines(refusals)));
  }

  private Network resolveNetwork() {
    ClusterState state = context.getState();
    return requireNonNull(state.resolveNetwork(change, state.getDesired().deployment().network()));
  }
}
