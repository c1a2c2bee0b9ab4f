package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the members whose votes keep arriving late or never. The other two mask such a member's
 * slow disk or broken link, until one of them stops.
 */
final class VoteLagMonitor {
  private static final long MIN_LAG_DURATION_NS = 2_000_000_000L;

  /** A slow disk still syncs quickly now and then, so one timely vote does not end a lag. */
  private static final int MIN_TIMELY_VOTES = 4;

  private static final class Voter {
    long votedEndTick;

    /** The decided ticks whose vote is being timed, and when they were decided. */
    long awaitedEndTick;

    long decisionNs;

    /** When the first tick after the last timely vote was decided. */
    long lagStartNs = Long.MAX_VALUE;

    /** The timely votes that must still follow the last late one. */
    int missingTimelyCount;

    void countVote(boolean isTimely) {
      missingTimelyCount = isTimely ? Math.max(0, missingTimelyCount - 1) : MIN_TIMELY_VOTES;
      lagStartNs = missingTimelyCount == 0 ? Long.MAX_VALUE : lagStartNs;
    }
  }

  private final Members members;
  private final Map<String, Voter> votersByGateway = new HashMap<>();
  private long membershipVersion;
  private long decidedEndTick;

  VoteLagMonitor(Members members) {
    this.members = members;
  }

  void recordDecisions(long endTick, long nowNs) {
    if (endTick == decidedEndTick) {
      return;
    }
    decidedEndTick = endTick;
    Membership membership = members.getCurrent();
    // Only members receive votes.
    boolean isMember = membership.gateways().contains(members.getOwnName());
    if (membership.version() != membershipVersion || !isMember) {
      membershipVersion = membership.version();
      votersByGateway.clear();
      return;
    }
    for (String gateway : membership.gateways()) {
      Voter voter = getVoter(gateway);
      if (voter.votedEndTick >= voter.awaitedEndTick && endTick > voter.awaitedEndTick) {
        voter.awaitedEndTick = endTick;
        voter.decisionNs = nowNs;
        voter.lagStartNs = Math.min(voter.lagStartNs, nowNs);
        if (voter.votedEndTick >= endTick) {
          voter.countVote(true);
        }
      }
    }
  }

  void recordVote(String gateway, long endTick, long nowNs, Timing timing) {
    Voter voter = getVoter(gateway);
    if (voter.votedEndTick < voter.awaitedEndTick && endTick >= voter.awaitedEndTick) {
      voter.countVote(nowNs - voter.decisionNs <= getMaxLagNs(timing));
    }
    voter.votedEndTick = Math.max(voter.votedEndTick, endTick);
  }

  List<String> listLaggingMembers(long nowNs, Timing timing) {
    long limitNs = nowNs - Math.max(MIN_LAG_DURATION_NS, getMaxLagNs(timing));
    return members.getCurrent().gateways().stream()
        .filter(gateway -> getVoter(gateway).lagStartNs < limitNs)
        .toList();
  }

  private Voter getVoter(String gateway) {
    return votersByGateway.computeIfAbsent(gateway, _ -> new Voter());
  }

  private static long getMaxLagNs(Timing timing) {
    return 1000 * Math.max(timing.deadlineUs() / 2, timing.deadlineUs() - timing.inputWaitUs());
  }
}
