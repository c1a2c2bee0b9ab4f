package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the members whose votes keep arriving late or never. The other two mask such a member's
 * slow disk or broken link, until one of them stops.
 */
final class VoteLagMonitor {
  private static final long MIN_LAG_DURATION_NS = 2_000_000_000L;

  private static final class Voter {
    long votedEndTick;

    /** The decided ticks whose vote is being timed, and when they were decided. */
    long awaitedEndTick;

    long decisionNs;

    /** When the first tick after the last timely vote was decided. */
    long lagStartNs = Long.MAX_VALUE;
  }

  private final List<Voter> voters;

  VoteLagMonitor(int memberCount) {
    voters = Stream.generate(Voter::new).limit(memberCount).toList();
  }

  void recordDecisions(long endTick, long nowNs) {
    for (int index = 0; index < voters.size(); index++) {
      Voter voter = voters.get(index);
      if (voter.votedEndTick >= voter.awaitedEndTick && endTick > voter.awaitedEndTick) {
        voter.awaitedEndTick = endTick;
        voter.decisionNs = nowNs;
        voter.lagStartNs =
            voter.votedEndTick >= endTick ? Long.MAX_VALUE : Math.min(voter.lagStartNs, nowNs);
      }
    }
  }

  void recordVote(int memberIndex, long endTick, long nowNs, Timing timing) {
    Voter voter = voters.get(memberIndex);
    voter.votedEndTick = Math.max(voter.votedEndTick, endTick);
    if (endTick >= voter.awaitedEndTick && nowNs - voter.decisionNs <= getMaxLagNs(timing)) {
      voter.lagStartNs = Long.MAX_VALUE;
    }
  }

  boolean isLagging(int memberIndex, long nowNs, Timing timing) {
    return voters.get(memberIndex).lagStartNs
        < nowNs - Math.max(MIN_LAG_DURATION_NS, getMaxLagNs(timing));
  }

  private static long getMaxLagNs(Timing timing) {
    return 1000 * Math.max(timing.deadlineUs() / 2, timing.deadlineUs() - timing.inputWaitUs());
  }
}
