package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GroupMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in switching several groups at one tick. This is two-phase commit in which the
 * coordinator and every participant is a replicated log, so no single failure blocks it, and it
 * finishes without a manager.
 *
 * <p>Everything here is soft state that the senders repeat; only sealed records count.
 */
final class ActivationParticipant {

  private final int groupId;
  private final DecidedLog log;
  private final Members members;
  private final SealingContext context;
  private final IntHashSet votedGroupIds = new IntHashSet();
  private long votedActivationTick;
  private long reportedEpoch;
  private GatewayCommand.@Nullable Activate request;
  private @Nullable ActivationAttempt requestedAttempt;
  private ActivationAttempt.@Nullable Outcome reportedOutcome;

  ActivationParticipant(int groupId, DecidedLog log, Members members, SealingContext context) {
    this.members = members;
    this.groupId = groupId;
    this.log = log;
    this.context = context;
  }

  void handleActivate(GatewayCommand.Activate activate) {
    if (request == null || activate.epoch() >= request.epoch()) {
      request = activate;
    }
  }

  /** Returns the manager's request, until this group has sealed a go for it. */
  Optional<GatewayCommand.Activate> findPendingRequest() {
    return Optional.ofNullable(request)
        .filter(pending -> pending.epoch() > log.getState().newest().number());
  }

  void handleRequestVote(ActivationAttempt attempt) {
    requestedAttempt = attempt;
  }

  void handleResolve(ActivationAttempt.Outcome outcome) {
    reportedOutcome = outcome;
  }

  /** Counts a vote, or answers it if the attempt has ended. */
  void handleVote(String gateway, GroupMessage.Vote vote) {
    Epoch epoch = vote.epoch();
    Epoch newest = log.getState().newest();
    if (newest.number() == epoch.number()
        || (newest.number() < epoch.number()
            && !ActivationRules.isOpen(log.getState(), epoch)
            && log.getEndTick() > ActivationRules.getDecisionTick(epoch))) {
      context.links().send(gateway, vote.groupId(), createResolve(epoch));
    } else if (epoch.activationTick() >= votedActivationTick) {
      if (epoch.activationTick() > votedActivationTick) {
        votedActivationTick = epoch.activationTick();
        votedGroupIds.clear();
      }
      votedGroupIds.add(vote.groupId());
    }
  }

  /** Returns the outcome that the record of {@code tick} should carry, if any. */
  ActivationAttempt.@Nullable Outcome proposeOutcome(long tick) {
    ActivationAttempt open = log.getState().openAttempt();
    if (open == null) {
      return null;
    }
    if (open.decidingGroupId() != groupId) {
      return reportedOutcome != null
              && ActivationRules.isOpen(log.getState(), reportedOutcome.epoch())
          ? reportedOutcome
          : null;
    }
    if (tick > ActivationRules.getDecisionTick(open.epoch())) {
      return null;
    }
    for (int scopeGroupId : open.scopeGroupIds()) {
      if (scopeGroupId != groupId
          && (votedActivationTick != open.epoch().activationTick()
              || !votedGroupIds.contains(scopeGroupId))) {
        return null;
      }
    }
    return new ActivationAttempt.Outcome(open.epoch(), true);
  }

  /**
   * Returns the attempt that the record of {@code tick} should open after {@code outcome}, if any.
   * Its lead counts from {@code presentTick} if the group is behind, so that no change activates
   * before its submission.
   */
  @Nullable ActivationAttempt proposeAttempt(
      long tick,
      Timing timing,
      LongSupplier presentTick,
      ActivationAttempt.@Nullable Outcome outcome) {
    ActivationState state = ActivationRules.applyOutcome(log.getState(), outcome);
    ActivationAttempt attempt = requestedAttempt;
    if (request != null && request.epoch() > state.newest().number()) {
      // The peers of a group that has decided nothing may start only after the attempt's lead.
      if (!log.hasAppended()) {
        return null;
      }
      // The other groups of a first epoch may still be starting, which takes up to two heartbeats.
      int doublingCount = state.noGoCount() + (request.epoch() == 1 ? 1 : 0);
      long leadTicks =
          ActivationLead.countTicks(
              timing,
              members.getMaxDelayNs() / 1000,
              request.scopeGroupIds().length,
              doublingCount);

      long lagTicks = Math.max(0, presentTick.getAsLong() - tick);
      // A group that is far behind catches up first. An incomplete tick lags by its input wait.
      if (lagTicks
          > timing.countTicks(timing.inputWaitUs()) + ActivationLead.countMaxTicks(timing)) {
        return null;
      }
      Epoch epoch =
          new Epoch(request.epoch(), Math.max(tick + lagTicks + leadTicks, request.minimumTick()));
      attempt =
          new ActivationAttempt(
              epoch,
              groupId,
              request.scopeGroupIds(),
              request.earlierEpochs(),
              request.scopeGroupIds().length == 1);
    }
    return attempt != null && ActivationRules.canJoin(state, attempt.epoch(), tick)
        ? attempt
        : null;
  }

  /** Tells the other groups what this group has sealed since it was in the state {@code before}. */
  void announceChange(ActivationState before) {
    ActivationAttempt ended = before.openAttempt();
    if (ended != null
        && ended.decidingGroupId() == groupId
        && !ActivationRules.isOpen(log.getState(), ended.epoch())
        && log.getState().newest().number() <= ended.epoch().number()) {
      sendToScope(ended, createResolve(ended.epoch()));
    }
    if (log.getState().noGoCount() > before.noGoCount()) {
      context.counters().increment(SealingCounters.Event.NO_GO);
    }

    announceOpenAttempt();
  }

  /** Tells the managers once that this group has sealed the activation tick of its newest epoch. */
  void reportActivation() {
    Epoch newest = log.getState().newest();
    if (newest.number() > reportedEpoch && log.getEndTick() > newest.activationTick()) {
      reportedEpoch = newest.number();
      context.onStatusChange().run();
    }
  }

  /** Requests the votes for the open attempt, or sends this group's vote. */
  void announceOpenAttempt() {
    ActivationAttempt open = log.getState().openAttempt();
    if (open != null && open.decidingGroupId() == groupId) {
      sendToScope(open, new GroupMessage.RequestVote(open));
    } else if (open != null) {
      sendToGroup(open.decidingGroupId(), new GroupMessage.Vote(open.epoch(), groupId));
    }
  }

  private GroupMessage.Resolve createResolve(Epoch ended) {
    Epoch newest = log.getState().newest();
    boolean isGo =
        newest.number() == ended.number() && newest.activationTick() == ended.activationTick();
    return new GroupMessage.Resolve(new ActivationAttempt.Outcome(ended, isGo));
  }

  private void sendToScope(ActivationAttempt attempt, GroupMessage message) {
    for (int scopeGroupId : attempt.scopeGroupIds()) {
      if (scopeGroupId != groupId) {
        sendToGroup(scopeGroupId, message);
      }
    }
  }

  private void sendToGroup(int targetGroupId, GroupMessage message) {
    for (String gateway : context.gatewaysByGroup().getOrDefault(targetGroupId, List.of())) {
      context.links().send(gateway, targetGroupId, message);
    }
  }
}
