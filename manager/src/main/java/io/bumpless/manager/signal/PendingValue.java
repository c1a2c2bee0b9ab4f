package io.bumpless.manager.signal;

import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.SignalStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A sent value that some group may still seal. It has at most one unanswered offer per stream, so
 * no stream gets it twice.
 *
 * @param firstTick that of the first offers
 * @param lastTick no offer is for a later tick
 * @param routeDigest the {@link SignalRoute#computeDigest} of the first offers
 */
public record PendingValue(
    SignalStatus status,
    byte[] payload,
    long firstTick,
    long lastTick,
    long routeDigest,
    List<Attempt> attempts) {

  /** An unanswered offer, and the count of earlier ones for its stream. */
  public record Attempt(SignalOffer offer, String groupName, int retryCount) {}

  String getSignal() {
    return status.submission().signal();
  }

  Optional<Attempt> findAttempt(SignalOffer offer) {
    return attempts.stream().filter(attempt -> attempt.offer.equals(offer)).findFirst();
  }

  /** Replaces the missed {@code attempt} by one for {@code tick}. */
  PendingValue withRetry(Attempt attempt, long tick) {
    SignalOffer missed = attempt.offer;
    var offer = new SignalOffer(missed.groupId(), missed.streamId(), tick, missed.originTick());
    List<Attempt> remaining = new ArrayList<>(attempts);
    remaining.set(
        attempts.indexOf(attempt), new Attempt(offer, attempt.groupName, attempt.retryCount + 1));
    return new PendingValue(status, payload, firstTick, lastTick, routeDigest, remaining);
  }

  /** Ends {@code attempt}. Once none remains, the status is final. */
  PendingValue withOutcome(Attempt attempt, SignalOffer.Outcome outcome) {
    List<Attempt> remaining = new ArrayList<>(attempts);
    remaining.remove(attempt);
    SortedMap<String, Long> ticksByGroup = new TreeMap<>(status.ticksByGroup());
    List<String> missedGroups = new ArrayList<>(status.missedGroups());
    if (outcome == SignalOffer.Outcome.SEALED) {
      ticksByGroup.put(attempt.groupName, attempt.offer.tick());
    } else if (outcome == SignalOffer.Outcome.MISSED || attempt.retryCount > 0) {
      // A stream that a change has removed since an earlier offer had consumers then.
      missedGroups.add(attempt.groupName);
    }
    SignalStatus.State state =
        remaining.isEmpty()
            ? getFinalState(ticksByGroup, missedGroups)
            : SignalStatus.State.PENDING;
    return new PendingValue(
        new SignalStatus(
            status.submission(), state, status.originTick(), ticksByGroup, missedGroups),
        payload,
        firstTick,
        lastTick,
        routeDigest,
        remaining);
  }

  private static SignalStatus.State getFinalState(
      Map<String, Long> ticksByGroup, List<String> missedGroups) {
    if (ticksByGroup.isEmpty()) {
      return SignalStatus.State.NOT_APPLIED;
    }
    return missedGroups.isEmpty() ? SignalStatus.State.APPLIED : SignalStatus.State.PARTLY_APPLIED;
  }
}
