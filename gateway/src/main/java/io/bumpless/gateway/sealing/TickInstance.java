package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's consensus instance for one tick, or one part of it. It has no leader, and does no
 * I/O. {@code specs/rounds.h} has the same rules.
 *
 * <p>Each member has one {@link Estimate} per round, and derives the next from those of a majority.
 * At most one record can get a majority's votes in a round. In the first, only the fast quorum
 * votes, which is one majority. Later, a vote is for the record that a majority had in the round
 * before, or else for the merge of all members' records. If a majority has voted for a record,
 * every majority of that round includes such a vote, so no later round has another record.
 */
final class TickInstance {
  /**
   * The newest estimate of {@code gateway}, and when this member obtained it.
   *
   * @param hasFirstRoundVote whether {@code gateway} has voted for that record in the first round
   */
  private record Held(String gateway, Estimate estimate, long timeNs, boolean hasFirstRoundVote) {}

  private static final Comparator<Estimate> PRECEDENCE =
      Comparator.comparingLong(Estimate::round).thenComparing(Estimate::isVote);

  private final String ownName;

  /** Equal records in this list are one object, so that they are compared once. */
  private final List<Held> estimates = new ArrayList<>(3);

  TickInstance(String ownName) {
    this.ownName = ownName;
  }

  @Nullable Estimate getOwnEstimate() {
    Held own = findHeld(ownName);
    return own == null ? null : own.estimate();
  }

  /** Returns the record of the newest estimate of {@code peer}, if that is of {@code round}. */
  @Nullable SealRecord findRecord(String peer, long round) {
    Held held = findHeld(peer);
    return held == null || held.estimate().round() != round ? null : held.estimate().sealRecord();
  }

  /** Returns when this member entered its round, or {@link Long#MAX_VALUE} if it is in none. */
  long getRoundStartNs() {
    Held own = findHeld(ownName);
    return own == null ? Long.MAX_VALUE : own.timeNs();
  }

  /** Replaces this member's estimate, and returns the stored one. */
  Estimate setOwnEstimate(Estimate estimate, long nowNs) {
    return putEstimate(ownName, estimate, nowNs);
  }

  /** Takes the estimate of an earlier process, whose vote counts only once it is recovered. */
  void restoreOwnEstimate(Estimate estimate, long nowNs) {
    estimates.add(new Held(ownName, estimate, nowNs, false));
  }

  /** Stores a peer's estimate, unless one of at least its round is known. */
  void addEstimate(String peer, Estimate estimate, long nowNs) {
    Held known = findHeld(peer);
    if (known == null || estimate.round() > known.estimate().round()) {
      putEstimate(peer, estimate, nowNs);
    }
  }

  void discardEstimate(String gateway) {
    for (int index = 0; index < estimates.size(); index++) {
      if (estimates.get(index).gateway().equals(gateway)) {
        estimates.remove(index);
        return;
      }
    }
  }

  /**
   * Returns true if a majority has voted for the record of {@code own} in one round. That must be
   * this member's vote of that round or a later one, which the caller has fsynced. Otherwise a peer
   * that lost its disk could get answers that both lack the record.
   */
  boolean isDecided(Estimate own, Membership membership) {
    Estimate newestOwn = getOwnEstimate();
    if (!own.isVote() || newestOwn == null || !isSameRecord(own, newestOwn)) {
      return false;
    }
    int firstRoundVoteCount = 0;
    for (Held held : estimates) {
      Estimate vote = held.estimate();
      if (isSameRecord(vote, own) && membership.gateways().contains(held.gateway())) {
        firstRoundVoteCount += held.hasFirstRoundVote() ? 1 : 0;
        if (membership.isMajority(firstRoundVoteCount)
            || (vote.round() <= own.round()
                && membership.isMajority(countEqual(vote, membership, true)))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns this member's next estimate, or null if it has to wait. While the estimates differ and
   * a member's is missing, it waits for that one unless {@code hasTimedOut}.
   */
  @Nullable Estimate deriveEstimate(Membership membership, boolean hasTimedOut) {
    Estimate own = getOwnEstimate();
    Estimate newest = findNewest(membership);
    if (newest == null || (own != null && isDecided(own, membership))) {
      return null;
    }
    if (own == null) {
      // One report of the first round may come from a fast clock, so it ends no input wait.
      return newest.round() > Estimate.FIRST_ROUND
              || membership.isMajority(countEqual(newest, membership, false))
          ? copyEstimate(newest)
          : null;
    }
    if (newest.round() > own.round()) {
      return newest;
    }
    List<Estimate> round = listRound(own.round(), membership);
    if (!membership.isMajority(round.size())) {
      return null;
    }
    for (Estimate estimate : round) {
      if (membership.isMajority(countEqual(estimate, membership, false))) {
        return new Estimate(own.round() + 1, true, estimate.sealRecord());
      }
    }
    if (round.size() == membership.gateways().size()) {
      return new Estimate(own.round() + 1, true, mergeRecords(round));
    }
    return hasTimedOut ? new Estimate(own.round() + 1, false, mergeVotes(round)) : null;
  }

  /**
   * Returns by when every member's estimate of this member's round should have arrived, or {@link
   * Long#MAX_VALUE} while no majority's has.
   */
  long estimateRoundEndNs(Membership membership, Members members) {
    Estimate own = getOwnEstimate();
    int presentCount = 0;
    long lastSentNs = Long.MIN_VALUE;
    long maxDelayNs = 0;
    for (String gateway : membership.gateways()) {
      Held held = findHeld(gateway);
      long delayNs = members.getDelayNs(gateway);
      if (own != null && held != null && held.estimate().round() == own.round()) {
        presentCount++;
        lastSentNs = Math.max(lastSentNs, held.timeNs() - delayNs);
      } else {
        maxDelayNs = Math.max(maxDelayNs, delayNs);
      }
    }
    return membership.isMajority(presentCount) ? lastSentNs + maxDelayNs : Long.MAX_VALUE;
  }

  /**
   * Returns the estimate with which a restarted member continues, from its stored one and those of
   * its peers' answers, or null if there are none.
   *
   * <p>Its lost incarnation may have sent anything in a round that another estimate has reached. So
   * it repeats the highest estimate only if that is alone in its round. It cannot repeat a peer's
   * vote of the first round, which may be decided, and so takes that record to the second.
   */
  @Nullable Estimate deriveRecoveredEstimate(List<Estimate> answers) {
    List<Estimate> known = new ArrayList<>(answers);
    Estimate own = getOwnEstimate();
    if (own != null) {
      known.add(own);
    }
    Estimate highest = known.stream().max(PRECEDENCE).orElse(null);
    if (highest == null) {
      return null;
    }
    known.removeIf(estimate -> estimate.round() < highest.round());
    boolean isFirstRoundVote = highest.round() == Estimate.FIRST_ROUND && highest.isVote();
    if (known.size() == 1 && (highest.equals(own) || !isFirstRoundVote)) {
      return highest;
    }
    return new Estimate(highest.round() + 1, false, mergeVotes(known));
  }

  /** Returns a peer's estimate as this member's. Only the peer could vote in the first round. */
  private static Estimate copyEstimate(Estimate estimate) {
    return estimate.round() == Estimate.FIRST_ROUND
        ? new Estimate(Estimate.FIRST_ROUND, false, estimate.sealRecord())
        : estimate;
  }

  /**
   * Merges the votes among the estimates of one round, whose record may be decided, or all if there
   * are none. Votes differ only if both members of the fast quorum cast them, and then decide
   * nothing.
   */
  private static SealRecord mergeVotes(List<Estimate> round) {
    // No stream or lambda: this path first runs during a fault, and linking one takes milliseconds.
    List<Estimate> votes = new ArrayList<>();
    for (Estimate estimate : round) {
      if (estimate.isVote()) {
        votes.add(estimate);
      }
    }
    return mergeRecords(votes.isEmpty() ? round : votes);
  }

  private static SealRecord mergeRecords(List<Estimate> estimates) {
    SealRecord merged = estimates.getFirst().sealRecord();
    for (Estimate estimate : estimates.subList(1, estimates.size())) {
      merged = SealRecords.merge(merged, estimate.sealRecord());
    }
    return merged;
  }

  /** For two estimates of {@link #estimates}. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSameRecord(Estimate first, Estimate second) {
    return first.sealRecord() == second.sealRecord();
  }

  private int countEqual(Estimate expected, Membership membership, boolean isVoteRequired) {
    int count = 0;
    for (Held held : estimates) {
      Estimate estimate = held.estimate();
      if (estimate.round() == expected.round()
          && isSameRecord(estimate, expected)
          && (estimate.isVote() || !isVoteRequired)
          && membership.gateways().contains(held.gateway())) {
        count++;
      }
    }
    return count;
  }

  /** Lists them in the order of the members, so that every member merges them alike. */
  private List<Estimate> listRound(long round, Membership membership) {
    List<Estimate> found = new ArrayList<>(3);
    for (String gateway : membership.gateways()) {
      Held held = findHeld(gateway);
      if (held != null && held.estimate().round() == round) {
        found.add(held.estimate());
      }
    }
    return found;
  }

  private @Nullable Estimate findNewest(Membership membership) {
    Estimate newest = null;
    for (Held held : estimates) {
      if (membership.gateways().contains(held.gateway())
          && (newest == null || PRECEDENCE.compare(held.estimate(), newest) > 0)) {
        newest = held.estimate();
      }
    }
    return newest;
  }

  private @Nullable Held findHeld(String gateway) {
    for (int index = 0; index < estimates.size(); index++) {
      if (estimates.get(index).gateway().equals(gateway)) {
        return estimates.get(index);
      }
    }
    return null;
  }

  private Estimate putEstimate(String gateway, Estimate estimate, long nowNs) {
    Estimate stored = estimate;
    for (Held held : estimates) {
      if (SealRecords.areEqual(held.estimate().sealRecord(), estimate.sealRecord())) {
        stored = new Estimate(estimate.round(), estimate.isVote(), held.estimate().sealRecord());
        break;
      }
    }
    Held previous = findHeld(gateway);
    boolean hasFirstRoundVote =
        estimate.round() == Estimate.FIRST_ROUND
            ? estimate.isVote()
            : previous != null
                && previous.hasFirstRoundVote()
                && isSameRecord(previous.estimate(), stored);
    discardEstimate(gateway);
    estimates.add(new Held(gateway, stored, nowNs, hasFirstRoundVote));
    return stored;
  }
}
