package io.bumpless.protocol;

/**
 * A Paxos ballot.
 *
 * @param memberIndex the proposer's index among its group's gateways
 * @param incarnation the proposer's incarnation, so that a restarted proposer never reuses a ballot
 */
public record Ballot(long round, int memberIndex, long incarnation) {
  /** Lower than every ballot of a proposer. */
  public static final Ballot NONE = new Ballot(0, -1, 0);

  public boolean isHigherThan(Ballot other) {
    if (round != other.round) {
      return round > other.round;
    }
    return memberIndex != other.memberIndex
        ? memberIndex < other.memberIndex
        : incarnation > other.incarnation;
  }

  public Ballot max(Ballot other) {
    return other.isHigherThan(this) ? other : this;
  }
}
