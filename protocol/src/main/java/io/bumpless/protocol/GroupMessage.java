package io.bumpless.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** To one gateway of one input group. A Paxos instance is named by the first tick of its record. */
public sealed interface GroupMessage {

  /** A record that an acceptor holds from the proposer of {@code ballot}. */
  record Proposal(Ballot ballot, SealRecord sealRecord) {}

  /** Paxos phase 1a, for every tick from {@code firstTick} on. */
  record Prepare(Ballot ballot, long firstTick) implements GroupMessage {}

  /** Paxos phase 1b. */
  record Promise(Ballot ballot, List<Proposal> proposals) implements GroupMessage {}

  /** Paxos phase 2a. Every earlier tick is decided, and only the last record may be a range. */
  record Accept(Ballot ballot, List<SealRecord> records) implements GroupMessage {}

  /** Paxos phase 2b, sent to every member after the fsync. */
  record Accepted(Ballot ballot, long firstTick, long endTick) implements GroupMessage {}

  /**
   * The sender's promise, and the tick before which it knows every decision.
   *
   * @param unixUs the time by which the sender stops waiting for inputs
   * @param wallClockUs its wall clock, which is ahead of {@code unixUs} after an unconfirmed step
   * @param isBacklogged whether the group's commands are far behind at the sender
   * @param stalledStreamIds the input streams of the substations whose own commands are
   * @param punctualStreamIds while it is backlogged, those of the substations that lack no overdue
   *     command
   */
  record Progress(
      Ballot promise,
      long decidedEndTick,
      long unixUs,
      boolean isBacklogged,
      List<Integer> stalledStreamIds,
      List<Integer> punctualStreamIds,
      long wallClockUs)
      implements GroupMessage {}

  /**
   * The input wait of the ticks before {@code endTick} has passed by the sender's clock. It
   * replaces the previous report, which an {@code endTick} of 0 withdraws.
   *
   * @param records the inputs that the sender has for the undecided ones of those ticks
   */
  record InputsExpired(long endTick, List<SealRecord> records) implements GroupMessage {}

  /** Asks for {@link Decided} records from {@code firstTick} on. */
  record FetchDecided(long firstTick) implements GroupMessage {}

  /**
   * Decided records from {@code firstTick} on.
   *
   * @param baseState the state before them if the sender has discarded all earlier ticks, else null
   */
  record Decided(long firstTick, @Nullable ActivationState baseState, List<SealRecord> records)
      implements GroupMessage {}

  /** From a restarted member: asks for the receiver's {@link AcceptorState}. */
  record Recover() implements GroupMessage {}

  /** Everything that a restarted member may have voted for together with the sender. */
  record AcceptorState(Ballot promise, long decidedEndTick, List<Proposal> proposals)
      implements GroupMessage {}

  /** From the deciding group, which has sealed {@code attempt}: asks for a vote. */
  record RequestVote(ActivationAttempt attempt) implements GroupMessage {}

  /**
   * To the deciding group: the group {@code groupId} has sealed a yes vote, and needs the outcome.
   */
  record Vote(Epoch epoch, int groupId) implements GroupMessage {}

  /** From the deciding group, which has sealed {@code outcome}. */
  record Resolve(ActivationAttempt.Outcome outcome) implements GroupMessage {}

  /** Between members of the deciding group, because the manager may not reach the proposer. */
  record ForwardActivate(GatewayCommand.Activate request) implements GroupMessage {}
}
