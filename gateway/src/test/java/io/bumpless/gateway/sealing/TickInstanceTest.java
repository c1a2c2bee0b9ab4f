package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The rules of member {@code a}. An estimate is written as its round, its kind and its inputs. */
class TickInstanceTest {
  private static final Membership MEMBERS = new Membership(0, List.of("a", "b", "c"));

  private final TickInstance instance = new TickInstance("a");

  @Test
  void votesForTheRecordOfAMajority() {
    addEstimates(createReport(1, 1), createReport(1, 2), createReport(1, 2));
    assertThat(describeNext(false)).isEqualTo("2 vote [2]");
  }

  @Test
  void votesForTheUnionOfThreeDifferentRecords() {
    addEstimates(createReport(1, 1), createReport(1, 2), createVote(1, 3));
    assertThat(describeNext(false)).isEqualTo("2 vote [1, 2, 3]");
  }

  @Test
  void mergesTwoDifferentRecordsOnlyAfterTheTimeoutAndWithoutAVote() {
    addEstimates(createReport(1, 1), createReport(1, 2), null);
    assertThat(describeNext(false)).isEqualTo("none");
    assertThat(describeNext(true)).isEqualTo("2 report [1, 2]");
  }

  @Test
  void keepsARecordThatMayBeDecided() {
    addEstimates(createReport(1, 1), createVote(1, 2), null);
    assertThat(describeNext(true)).isEqualTo("2 report [2]");
  }

  @Test
  void mergesDifferentVotesOfTheFastQuorum() {
    addEstimates(createVote(1, 1), createVote(1, 2), null);
    assertThat(describeNext(true)).isEqualTo("2 report [1, 2]");
  }

  @Test
  void copiesNoVoteOfTheFirstRound() {
    addEstimates(null, createVote(1, 1), createVote(1, 1));
    assertThat(describeNext(false)).isEqualTo("1 report [1]");
  }

  /** In the first round, its record could be merged with the third member's. */
  @Test
  void restartedMemberTakesAPeersFirstRoundVoteToTheSecondRound() {
    assertThat(describeEstimate(instance.deriveRecoveredEstimate(List.of(createVote(1, 1)))))
        .isEqualTo("2 report [1]");
  }

  @Test
  void firstRoundVotesDecideAfterTheSecondRoundHasBegun() {
    Estimate durable = instance.setOwnEstimate(createVote(1, 1), 0);
    addEstimates(createVote(2, 1), null, createReport(1, 1));
    assertThat(instance.isDecided(durable, MEMBERS)).isFalse();
    addEstimates(null, createVote(1, 1), null);
    assertThat(instance.isDecided(durable, MEMBERS)).isTrue();
  }

  @Test
  void repeatsALaterRoundButNotASingleFirstReport() {
    addEstimates(null, createReport(1, 1), null);
    assertThat(describeNext(true)).isEqualTo("none");
    addEstimates(null, createReport(2, 1), null);
    assertThat(describeNext(false)).isEqualTo("2 report [1]");
  }

  @Test
  void decidesOnlyWithAVoteOfItsOwn() {
    addEstimates(createReport(1, 1), createVote(1, 2), createVote(1, 2));
    assertThat(isDecided()).isFalse();
    instance.setOwnEstimate(requireNonNull(instance.deriveEstimate(MEMBERS, false)), 0);
    assertThat(isDecided()).isTrue();
  }

  @Test
  void countsNoVoteOfAnotherRoundOrOfAGatewayThatIsNoMember() {
    addEstimates(createVote(2, 1), createVote(1, 1), null);
    instance.addEstimate("d", createVote(2, 1), 0);
    assertThat(isDecided()).isFalse();
  }

  @Test
  void restartedMemberRepeatsOnlyAnEstimateThatIsAloneInItsRound() {
    assertThat(
            describeEstimate(
                instance.deriveRecoveredEstimate(List.of(createVote(2, 1), createReport(1, 2)))))
        .isEqualTo("2 vote [1]");
    addEstimates(createReport(2, 2), null, null);
    assertThat(
            describeEstimate(
                instance.deriveRecoveredEstimate(List.of(createVote(2, 1), createReport(1, 2)))))
        .isEqualTo("3 report [1]");
  }

  @Test
  void restartedMemberContinuesWithTheHighestBallotOfAnEarlierRelease() {
    List<Estimate> stored =
        List.of(createProposal(2, 2, 1), createProposal(2, 0, 2), createProposal(1, 0, 3));
    assertThat(describeEstimate(instance.deriveRecoveredEstimate(stored))).endsWith("vote [2]");
    assertThat(createProposal(3, 2, 1).round()).isGreaterThan(createProposal(2, 0, 1).round());
  }

  private void addEstimates(
      @Nullable Estimate own, @Nullable Estimate second, @Nullable Estimate third) {
    if (own != null) {
      instance.setOwnEstimate(own, 0);
    }
    if (second != null) {
      instance.addEstimate("b", second, 0);
    }
    if (third != null) {
      instance.addEstimate("c", third, 0);
    }
  }

  private boolean isDecided() {
    return instance.isDecided(requireNonNull(instance.getOwnEstimate()), MEMBERS);
  }

  private String describeNext(boolean hasTimedOut) {
    return describeEstimate(instance.deriveEstimate(MEMBERS, hasTimedOut));
  }

  private static String describeEstimate(@Nullable Estimate estimate) {
    return estimate == null
        ? "none"
        : estimate.round()
            + (estimate.isVote() ? " vote " : " report ")
            + Arrays.toString(estimate.sealRecord().streamIds());
  }

  private static Estimate createReport(long round, int streamId) {
    return new Estimate(round, false, createRecord(streamId));
  }

  private static Estimate createVote(long round, int streamId) {
    return new Estimate(round, true, createRecord(streamId));
  }

  private static Estimate createProposal(long round, int memberIndex, int streamId) {
    var ballot = new SealLogEntry.Ballot(round, memberIndex, 0);
    return new SealLogEntry.Proposal(ballot, createRecord(streamId)).toEstimate();
  }

  private static SealRecord createRecord(int streamId) {
    Value payload = new Value();
    payload.wrap(ValueKind.PRESENT, new byte[] {7}, 0, 1);
    TickInputs inputs = new TickInputs();
    inputs.addInput(streamId, payload);
    return inputs.createRecord(100);
  }
}
