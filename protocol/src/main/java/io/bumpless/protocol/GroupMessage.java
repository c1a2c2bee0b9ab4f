package io.bumpless.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** To one gateway of one input group. A consensus instance is named by its record's first tick. */
public sealed interface GroupMessage {
  /**
   * The sender's only record for one round of one tick, sent to every member after the fsync.
   *
   * @param isVote whether it counts towards a decision, which takes a majority's equal votes in one
   *     round
   */
  record Estimate(long round, boolean isVote, SealRecord sealRecord) implements GroupMessage {
    public static final long FIRST_ROUND = 1;

    public long getTick() {
      return sealRecord.tick();
    }
  }

  /**
   * An {@link Estimate} with the record that the sender has sent in {@code recordRound}. A receiver
   * that lacks that one waits for a retransmission, which is complete.
   */
  record NextEstimate(long tick, SealRecord.Part part, long recordRound, long round, boolean isVote)
      implements GroupMessage {}

  /** Asks the members to include the entries of a record without inputs in their own. */
  record AnnounceEntries(SealRecord entries) implements GroupMessage {}

  /**
   * The sender's heartbeat.
   *
   * @param decidedEndTick the tick before which it knows every decision
   * @param isRecovered whether it may vote in the ticks of which it is or becomes a member
   * @param unixUs the time by which the sender stops waiting for inputs
   * @param wallClockUs its wall clock, which is ahead of {@code unixUs} after an unconfirmed step
   * @param isBacklogged whether the group's commands are far behind at the sender
   * @param stalledStreamIds the input streams of the substations whose own commands are
   * @param onTimeStreamIds while it is backlogged, those of the substations that lack no overdue
   *     command
   * @param disconnectedStreamIds those of the substations that it has not heard for a while
   * @param peerTimings one for each other member, if the sender is a member
   */
  record Progress(
      long decidedEndTick,
      boolean isRecovered,
      long unixUs,
      long wallClockUs,
      boolean isBacklogged,
      List<Integer> stalledStreamIds,
      List<Integer> onTimeStreamIds,
      List<Integer> disconnectedStreamIds,
      List<PeerTiming> peerTimings)
      implements GroupMessage {}

  /**
   * How the estimates of {@code gateway} arrive at another member.
   *
   * @param delayUs the one-way delay of the link
   * @param latePermille the share of recent ticks in which they were sent later than that member's
   */
  record PeerTiming(String gateway, long delayUs, int latePermille) {}

  /**
   * From a gateway that cannot decide {@code firstTick}. Asks for the {@link Decided} records from
   * there on, or else for a retransmission of the receiver's estimates.
   */
  record FetchDecided(long firstTick) implements GroupMessage {}

  /** What a group's discarded records have led to. */
  record BaseState(ActivationState activation, List<GroupConfiguration> configurations) {}

  /**
   * Decided records from {@code firstTick} on.
   *
   * @param baseState the state before them if the sender has discarded all earlier ticks, else null
   */
  record Decided(long firstTick, @Nullable BaseState baseState, List<SealRecord> records)
      implements GroupMessage {}

  /** From a gateway that has started as {@code incarnation}: asks for a {@link VoterState}. */
  record Recover(long incarnation) implements GroupMessage {}

  /**
   * Everything that the receiver may have voted for with the sender, before {@code incarnation}.
   *
   * @param peerIncarnations for each gateway that the sender has heard, the process that it accepts
   */
  record VoterState(
      long incarnation,
      long decidedEndTick,
      List<Estimate> estimates,
      Map<String, Long> peerIncarnations)
      implements GroupMessage {}

  /** From the deciding group, which has sealed {@code attempt}: asks for a vote. */
  record RequestVote(ActivationAttempt attempt) implements GroupMessage {}

  /**
   * To the deciding group: the group {@code groupId} has sealed a yes vote, and needs the outcome.
   */
  record Vote(Epoch epoch, int groupId) implements GroupMessage {}

  /** From the deciding group, which has sealed {@code outcome}. */
  record Resolve(ActivationAttempt.Outcome outcome) implements GroupMessage {}

  /** Between members of the deciding group, because the manager may not reach all of them. */
  record ForwardActivate(GatewayCommand.Activate request) implements GroupMessage {}
}
