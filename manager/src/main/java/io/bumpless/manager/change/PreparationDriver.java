package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits, holds or rolls back a change that the nodes prepare. It commits once every reachable
 * replica of each edited component is ready, and a quorum of each other one that is rehearsed.
 */
final class PreparationDriver extends ChangeDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparationDriver.class);

  /** How long a change that could be committed waits for the slowest replicas. */
  private static final long STRAGGLER_TIMEOUT_NS = 3_000_000_000L;

  /** The same for a {@link Straggler.Kind#SPARE}. */
  private static final long SPARE_TIMEOUT_NS = 200_000_000;

  /** When a precondition was last unmet. */
  private long lastBlockedNs;

  /** Every assignment from this version on has the change. */
  private long planVersion = Long.MAX_VALUE;

  PreparationDriver(LeaderContext context, ChangeScheduler scheduler, Change change) {
    super(context, scheduler, change);
    lastBlockedNs = stateStartNs;
  }

  @Override
  void takeNextStep(@Nullable Layout layout) {
    if (layout == null) {
      return;
    }
    planVersion = Math.min(planVersion, layout.getDesired().version());
    Transition transition = getTransition();
    Preparation preparation =
        new Preparation(layout, transition, context.monitor().observe(), planVersion);
    Optional<String> failure =
        preparation.findFailure(worker -> context.monitor().hasReportedSince(worker, stateStartNs));
    if (failure.isPresent()) {
      abort(failure.get());
    } else if (change.state() == ChangeState.PREPARING) {
      preparation
          .findUnmetPrecondition()
          .ifPresentOrElse(
              waitReason -> recordBlocker(transition, waitReason),
              () -> finishPreparation(transition, preparation));
    }
  }

  private void finishPreparation(Transition transition, Preparation preparation) {
    Straggler straggler = preparation.findStraggler().orElse(null);
    if (straggler != null && waitsFor(straggler, transition)) {
      return;
    }
    Optional<String> inputLoss = preparation.findInputLoss();
    if (inputLoss.isPresent()
        && (change.request() == null || !change.request().allowsInputLoss())) {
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
      propose(new LogEntry.Hold(transition.epoch(), preparation.getRehearsals()));
      return;
    }
    List<String> warnings =
        straggler == null || straggler.kind() == Straggler.Kind.SPARE
            ? List.of()
            : List.of("it was committed with reduced redundancy: " + straggler.reason());
    warnings.forEach(warning -> LOGGER.warn("Change {}: {}", change.getId(), warning));
    pause(PROPOSAL_RETRY_NS);
    scheduler.proposeCommit(change.getId(), change.decision().user(), warnings);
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
        < (straggler.kind() == Straggler.Kind.SPARE ? SPARE_TIMEOUT_NS : STRAGGLER_TIMEOUT_NS);
  }

  private void recordBlocker(Transition transition, String waitReason) {
    lastBlockedNs = getMonotonicNs();
    checkTimeout(transition, waitReason);
  }
}
