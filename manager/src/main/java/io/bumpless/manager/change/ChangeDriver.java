package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.migration.SupersededTransitions;
import io.bumpless.manager.planning.Refusals;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.api.ChangeState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes one change from its current state to the next; each state has a subclass. Each step follows
 * from the replicated state and the nodes' reports alone, so a new leader continues wherever the
 * last one stopped.
 */
abstract sealed class ChangeDriver permits PlanningDriver, PreparationDriver, ActivationDriver {
  static final long PROPOSAL_RETRY_NS = 1_000_000_000;

  /** How long the first network waits for slow nodes. No cycle waits, and all code is cold. */
  static final long FIRST_NETWORK_TIMEOUT_NS = 30_000_000_000L;

  /** A large entry is not proposed again while it may still be replicating at 2 MB/s. */
  private static final long REPLICATION_NS_PER_BYTE = 500;

  final LeaderContext context;
  final ChangeScheduler scheduler;
  final Change change;
  final long stateStartNs;
  private long nextStepNs;

  ChangeDriver(LeaderContext context, ChangeScheduler scheduler, Change change) {
    this.context = context;
    this.scheduler = scheduler;
    this.change = change;
    stateStartNs = context.environment().clock().getMonotonicNs();
    nextStepNs = stateStartNs;
  }

  /** The queue replaces the record of a change with each step. */
  @SuppressWarnings("ReferenceEquality")
  final boolean isFor(Change current) {
    return change == current;
  }

  /** Proposes the next step if it is due. {@code layout} may be that of an earlier state. */
  final void advance(@Nullable Layout layout) {
    if (isProposalSettled()) {
      pause(0);
    }
    if (!isPaused()) {
      runStep(() -> checkAndStep(layout));
    }
  }

  /**
   * Returns true if the last proposal has taken effect or never will, although the change is in the
   * same state.
   */
  boolean isProposalSettled() {
    return false;
  }

  /** Takes the next step of a change that may go on. */
  abstract void takeNextStep(@Nullable Layout layout);

  /** Every leader would repeat a defect in {@code step}, so it ends the change if it still can. */
  final void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      if (change.isCommitted()) {
        throw e;
      }
      resetProgress();
      abort(Refusals.reportInternalError(e));
    }
  }

  /** Forgets what a failed step may have left inconsistent. */
  void resetProgress() {}

  /** Rolls the change back, naming {@code waitReason}, once {@code transition} has timed out. */
  final void checkTimeout(Transition transition, String waitReason) {
    describeTimeout(transition, waitReason).ifPresent(this::abort);
  }

  /** Returns the reason for an abort, if {@code transition} has timed out. */
  final Optional<String> describeTimeout(Transition transition, String waitReason) {
    long overdueNs = getMonotonicNs() - stateStartNs - transition.timeoutUs() * 1000;
    // A new assignment that is on its way would briefly hide the lasting reason.
    boolean areNodesCurrent = context.monitor().observe().areAllNodesCurrent();
    return overdueNs > (areNodesCurrent ? 0 : PROPOSAL_RETRY_NS)
        ? Optional.of(
            "preparation timed out after "
                + transition.timeoutUs() / 1_000_000
                + " s: "
                + waitReason)
        : Optional.empty();
  }

  final boolean isFirstNetwork() {
    return getRunningEpoch() == 0;
  }

  final long getRunningEpoch() {
    return context.getState().getDesired().deployment().getEpoch().number();
  }

  final Transition getTransition() {
    return requireNonNull(context.getState().getDesired().findTransition(change.getId()));
  }

  final void abort(String reason) {
    propose(
        new LogEntry.Abort(change.getId(), reason, context.createOrigin(LogEntry.Origin.MANAGER)));
  }

  final void propose(LogEntry entry) {
    pause(PROPOSAL_RETRY_NS + context.propose(entry) * REPLICATION_NS_PER_BYTE);
  }

  /** Takes no step for {@code durationNs}. */
  final void pause(long durationNs) {
    nextStepNs = getMonotonicNs() + durationNs;
  }

  final boolean isPaused() {
    return getMonotonicNs() < nextStepNs;
  }

  final long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }

  private void checkAndStep(@Nullable Layout layout) {
    // Log format 2 admits an empty id, with which no operator can commit or cancel.
    if (!change.isCommitted() && change.getId().isEmpty()) {
      abort("the id is empty");
    } else if (!change.isCommitted()
        && context.getState().getAdministration().isFrozenFor(change)) {
      abort("a change freeze is in force");
    } else if (change.state() != ChangeState.QUEUED
        && SupersededTransitions.isSuperseded(getTransition(), context.getState().getDesired())) {
      propose(new LogEntry.Requeue(getTransition().epoch()));
    } else {
      takeNextStep(layout);
    }
  }
}
