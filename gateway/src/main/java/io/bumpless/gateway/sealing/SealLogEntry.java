package io.bumpless.gateway.sealing;

import io.bumpless.model.Since;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.SealRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway writes to its seal log. Replaying the entries in order restores every group. */
public sealed interface SealLogEntry {
  int groupId();

  /**
   * Returns the record that this entry gives the archive, where the last of each tick and part
   * counts.
   */
  default @Nullable SealRecord findArchivedRecord() {
    return null;
  }

  /** This member's estimate, with another record than its previous one of that tick. */
  @Since(3)
  record Estimated(int groupId, Estimate estimate) implements SealLogEntry {
    /** A range would replace the later ticks before it is decided. It is logged again then. */
    @Override
    public @Nullable SealRecord findArchivedRecord() {
      return estimate.sealRecord().extraTickCount() == 0 ? estimate.sealRecord() : null;
    }
  }

  /** This member's next estimate of {@code tick}, with the record logged at {@code position}. */
  @Since(3)
  record Advanced(int groupId, long tick, long position, long round, boolean isVote)
      implements SealLogEntry {}

  /** A copy of a decided record; in format 2 and earlier, also one that Paxos had accepted. */
  record Proposed(int groupId, Proposal proposal) implements SealLogEntry {
    private static final Ballot DECIDED_BALLOT = new Ballot(Long.MAX_VALUE, 0, 0);

    static Proposed ofDecided(int groupId, SealRecord sealed) {
      return new Proposed(groupId, new Proposal(DECIDED_BALLOT, sealed));
    }

    @Override
    public SealRecord findArchivedRecord() {
      return proposal.sealRecord();
    }
  }

  /**
   * The record of {@code tick} logged at {@code position} is decided. If that entry is corrupt, no
   * other counts instead.
   *
   * @param linkPosition see {@link RecordLocation}
   */
  record Chosen(int groupId, long tick, long position, @Since(3) long linkPosition)
      implements SealLogEntry {}

  /**
   * The records before {@code firstTick} are discarded, and led to {@code state} and {@code
   * configurations}.
   */
  record Base(
      int groupId,
      long firstTick,
      ActivationState state,
      @Since(3) List<GroupConfiguration> configurations)
      implements SealLogEntry {}

  /** Only in format 2 and earlier. It bound proposers that no longer run. */
  record Promised(int groupId, Ballot ballot) implements SealLogEntry {}

  /** A Paxos ballot. Among those of one round, that of the lowest member index is the highest. */
  record Ballot(long round, int memberIndex, long incarnation) {}

  record Proposal(Ballot ballot, SealRecord sealRecord) {
    private static final int ROUNDS_PER_BALLOT_ROUND = 4;
    private static final long MAX_BALLOT_ROUND = 1L << 56;

    /** A ballot has one record, as the votes of a round do, and the order of ballots is kept. */
    Estimate toEstimate() {
      long round = ROUNDS_PER_BALLOT_ROUND * (Math.min(ballot.round(), MAX_BALLOT_ROUND) + 1);
      return new Estimate(round - ballot.memberIndex(), true, sealRecord);
    }
  }
}
