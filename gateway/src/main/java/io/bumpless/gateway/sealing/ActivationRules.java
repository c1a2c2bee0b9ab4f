package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that a group's seal records drive. It is a pure function of them, so every
 * member, and every replay, derives the same epoch for each tick. Entries that do not fit the state
 * are ignored.
 */
final class ActivationRules {
  /** The go is sealed at least this many ticks early, so that the other groups seal it in time. */
  static final int DECISION_LEAD_TICKS = 2;

  /**
   * A worker's assignment can lack the ticks of this many activations when all managers fail: two
   * that they have not distributed yet, and two that follow.
   */
  private static final int RECENT_ACTIVATION_COUNT = 4;

  private ActivationRules() {}

  /** Returns a view of those of the ascending {@code epochs} that a worker may not know yet. */
  static List<Epoch> selectRecentEpochs(List<Epoch> epochs) {
    int activationCount = 0;
    for (int index = epochs.size() - 1; index > 0; index--) {
      if (epochs.get(index - 1).activationTick() < epochs.get(index).activationTick()
          && ++activationCount == RECENT_ACTIVATION_COUNT) {
        return epochs.subList(index, epochs.size());
      }
    }
    return epochs;
  }

  /** Returns the last tick in which the deciding group can seal a go for {@code epoch}. */
  static long getDecisionTick(Epoch epoch) {
    return epoch.activationTick() - DECISION_LEAD_TICKS;
  }

  static ActivationState applyRecord(ActivationState before, int groupId, SealRecord sealed) {
    // A range leaves an attempt open past its decision tick, because a stored log may have the go
    // in the next record. Without one, that record finds the same state as after single records.
    ActivationState state =
        expireAttempt(applyOutcome(before, sealed.outcome()), groupId, sealed.tick() - 1);
    ActivationAttempt attempt = sealed.attempt();
    if (attempt != null && canJoin(state, attempt.epoch(), sealed.tick())) {
      state = state.withAttempt(attempt, state.noGoCount());
      if (attempt.isGo()) {
        return applyOutcome(state, new ActivationAttempt.Outcome(attempt.epoch(), true));
      }
    }
    return expireAttempt(state, groupId, sealed.tick());
  }

  /** Ends the group's own attempt with a no-go if its decision tick is at most {@code tick}. */
  private static ActivationState expireAttempt(ActivationState state, int groupId, long tick) {
    ActivationAttempt open = state.openAttempt();
    if (open != null
        && open.decidingGroupId() == groupId
        && tick >= getDecisionTick(open.epoch())) {
      return applyOutcome(state, new ActivationAttempt.Outcome(open.epoch(), false));
    }
    return state;
  }

  static ActivationState applyOutcome(
      ActivationState state, ActivationAttempt.@Nullable Outcome outcome) {
    if (outcome == null || !isOpen(state, outcome.epoch())) {
      return state;
    }
    if (!outcome.isGo()) {
      return state.withAttempt(null, state.noGoCount() + 1);
    }
    List<Epoch> earlierEpochs = new ArrayList<>(selectRecentEpochs(state.listEpochsAfter(-1)));
    earlierEpochs.remove(state.newest());
    for (long number : requireNonNull(state.openAttempt()).earlierEpochs()) {
      if (number > state.newest().number()) {
        earlierEpochs.add(new Epoch(number, outcome.epoch().activationTick()));
      }
    }
    return new ActivationState(state.newest(), outcome.epoch(), null, 0, earlierEpochs);
  }

  static boolean canJoin(ActivationState state, Epoch epoch, long tick) {
    return state.openAttempt() == null
        && epoch.number() > state.newest().number()
        && tick >= state.newest().activationTick()
        && tick < epoch.activationTick();
  }

  static boolean isOpen(ActivationState state, Epoch epoch) {
    ActivationAttempt open = state.openAttempt();
    return open != null
        && open.epoch().number() == epoch.number()
        && open.epoch().activationTick() == epoch.activationTick();
  }
}
