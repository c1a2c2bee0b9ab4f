package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.RehearsalScope;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.plan.Replication;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits, holds, defers or rolls back a change that the nodes prepare. It commits once every
 * reachable replica of each edited component is ready, and a quorum of each other one that is
 * rehearsed.
 */
final class PreparationDriver extends ChangeDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparationDriver.class);

  /** How long a change that could be committed waits for the slowest replicas. */
  private static final long STRAGGLER_TIMEOUT_NS = 3_000_000_000L;

  /** The same for a {@link Straggler.Kind#SPARE}. */
  private static final long SPARE_TIMEOUT_NS = 200_000_000;

  /**
   * Among hundreds of machines, some third rehearsal is always slow, so this delays each change.
   */
  private static final long THIRD_REHEARSAL_TIMEOUT_NS = 50_000_000;

  private enum RarePath {
    CHANGE_DEFERRED
  }

  private final DeferralPolicy deferrals;

  /** If the change adds a component with too few hosts for a quorum, the workers that were down. */
  private final List<String> missingWorkers;

  /** The number of the transition at the last step. */
  private long epoch;

  /** When a precondition was last unmet. */
  private long lastBlockedNs;

  /** Every assignment from this version on has {@link #epoch}. */
  private long planVersion = Long.MAX_VALUE;

  /** True if the change waits for nothing but its predecessors. */
  private boolean isReady;

  /** True if a straggler has had its time while the change was deferred. */
  private boolean hasAwaitedStraggler;

  PreparationDriver(LeaderContext context, ChangeScheduler scheduler, Change change) {
    super(context, scheduler, change);
    deferrals = new DeferralPolicy(stateStartNs);
    epoch = getTransition().epoch();
    lastBlockedNs = stateStartNs;
    missingWorkers =
        getTransition().edits().stream().anyMatch(this::isAddedWithoutQuorum)
            ? context.topology().getNames(NodeRole.WORKER).stream()
                .filter(Predicate.not(context.monitor().observe()::isUp))
                .toList()
            : List.of();
  }

  private boolean isAddedWithoutQuorum(Transition.Edit edit) {
    return !context.getState().getDesired().deployment().components().containsKey(edit.streamId())
        && edit.targets().size() < Replication.getQuorum(edit.spec().replicas());
  }

  boolean isReady() {
    return isReady;
  }

  @Override
  boolean isProposalSettled() {
    return getTransition().epoch() != epoch;
  }

  @Override
  void takeNextStep(@Nullable Layout layout) {
    Transition transition = getTransition();
    if (transition.epoch() != epoch) {
      epoch = transition.epoch();
      planVersion = Long.MAX_VALUE;
      lastBlockedNs = getMonotonicNs();
      deferrals.recordNewNumber(lastBlockedNs);
    }
    isReady = false;
    RehearsalScope scope = layout == null ? null : layout.findRehearsalScope(transition);
    if (layout != null && scope != null) {
      planVersion = Math.min(planVersion, layout.getDesired().version());
      checkPreparation(
          transition, new Preparation(layout, scope, context.monitor().observe(), planVersion));
    }
  }

  private void checkPreparation(Transition transition, Preparation preparation) {
    // The rehearsal has the edits of the predecessors, so one of those may be what has failed.
    boolean isBehind =
        !transition.isDeferred()
            && context.getState().findUncommittedPredecessor(transition).isPresent();
    Optional<String> failure =
        preparation.findFailure(worker -> context.monitor().hasReportedSince(worker, stateStartNs));
    if (failure.isPresent() && !isBehind) {
      abort(failure.get());
      return;
    }
    if (isBehind) {
      deferrals.recordUncommittedPredecessor(getMonotonicNs());
    }
    if (change.state() == ChangeState.PREPARING && failure.isEmpty()) {
      preparation
          .findUnmetPrecondition()
          .ifPresentOrElse(
              waitReason -> recordBlocker(transition, waitReason),
              () -> finishPreparation(transition, preparation));
    }
    if (!isReady && !isPaused() && !transition.isDeferred() && mustDefer(transition, preparation)) {
      context.environment().pathCounter().countPath(RarePath.CHANGE_DEFERRED);
      propose(new LogEntry.Defer(epoch));
    }
  }

  private boolean mustDefer(Transition transition, Preparation preparation) {
    List<PreparationDriver> successors = scheduler.listSuccessors(transition);
    return !successors.isEmpty()
        && (change.state() == ChangeState.HELD
            || successors.stream()
                .anyMatch(successor -> context.getState().canRequeue(successor.change, transition))
            || deferrals.checkTimeouts(
                getMonotonicNs(),
                preparation::isLoading,
                successors.stream().anyMatch(PreparationDriver::isReady)));
  }

  private void finishPreparation(Transition transition, Preparation preparation) {
    Straggler straggler = preparation.findStraggler().orElse(null);
    if ((straggler != null && waitsFor(straggler, transition))
        || preparation.findRunningSlowStep().isPresent()) {
      return;
    }
    isReady = true;
    if (scheduler.isSuspended(change)) {
      return;
    }
    if (transition.isDeferred() && deferrals.allowsResumption(getMonotonicNs())) {
      hasAwaitedStraggler = straggler != null && straggler.kind() == Straggler.Kind.REPLICA;
      propose(new LogEntry.Resume(epoch));
    } else if (!transition.isDeferred()
        && context.getState().getDesired().listPredecessors(transition).stream()
            .allMatch(scheduler.getCommits()::isCommitting)) {
      commitOrHold(transition, preparation, straggler);
    }
  }

  private void commitOrHold(
      Transition transition, Preparation preparation, @Nullable Straggler straggler) {
    // Repair would copy the state of the few hosts, which no quorum has confirmed.
    if (missingWorkers.stream().anyMatch(worker -> context.monitor().observe().isUp(worker))) {
      propose(new LogEntry.Requeue(epoch));
      return;
    }
    Optional<String> inputLoss = preparation.findInputLoss(change);
    if (inputLoss.isPresent()) {
      abort(inputLoss.get());
      return;
    }
    boolean wasCommitted = change.decision().unixUs() != 0;
    boolean isHeld =
        (change.request() != null && change.request().hold() && !wasCommitted)
            || !context
                .getState()
                .getAdministration()
                .isApprovedBy(change, change.decision().user());
    if (isHeld) {
      if (context.getState().findUncommittedPredecessor(transition).isEmpty()) {
        propose(new LogEntry.Hold(transition.epoch(), preparation.getRehearsals()));
      }
      return;
    }
    List<String> warnings =
        straggler == null || !straggler.reducesRedundancy()
            ? List.of()
            : List.of("it was committed with reduced redundancy: " + straggler.reason());
    warnings.forEach(warning -> LOGGER.warn("Change {}: {}", change.getId(), warning));
    pause(PROPOSAL_RETRY_NS);
    scheduler
        .getCommits()
        .addCommit(
            transition,
            new LogEntry.Commit(epoch, context.createOrigin(change.decision().user()), warnings));
  }

  /** A revert has run before and may be urgent, so it needs no second rehearsal. */
  private boolean waitsFor(Straggler straggler, Transition transition) {
    long waitedNs = getMonotonicNs() - lastBlockedNs;
    if (isFirstNetwork()) {
      return waitedNs < FIRST_NETWORK_TIMEOUT_NS;
    }
    if (straggler.kind() == Straggler.Kind.SECOND_REHEARSAL && !change.isRevert()) {
      recordBlocker(transition, straggler.reason());
      return true;
    }
    return waitedNs
        < switch (straggler.kind()) {
          case SECOND_REHEARSAL, REPLICA ->
              hasAwaitedStraggler ? SPARE_TIMEOUT_NS : STRAGGLER_TIMEOUT_NS;
          case SPARE -> SPARE_TIMEOUT_NS;
          case THIRD_REHEARSAL -> THIRD_REHEARSAL_TIMEOUT_NS;
        };
  }

  private void recordBlocker(Transition transition, String waitReason) {
    lastBlockedNs = getMonotonicNs();
    checkTimeout(transition, waitReason);
  }
}
