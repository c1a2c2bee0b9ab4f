package io.bumpless.manager.signal;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.SignalStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the signals. A value is offered for one tick at a time, and only after
 * the log has that offer. The next offer needs the logged answer that the previous one was missed.
 * So no leader, whatever it has seen, can get a value sealed twice.
 */
public final class SignalLog {
  /** A group that answers none of this many offers of a signal gets no further ones meanwhile. */
  static final int MAX_ATTEMPTS_PER_STREAM = 32;

  /** The whole state, immutable. {@code statuses} has the pending values too. */
  public record Snapshot(List<SignalStatus> statuses, List<PendingValue> pendingValues) {
    public static final Snapshot EMPTY = new Snapshot(List.of(), List.of());
  }

  private final Map<String, PendingValue> pendingById = new LinkedHashMap<>();
  private final Map<SignalOffer, String> idsByOffer = new HashMap<>();
  private SignalAudit audit;

  public SignalLog(Snapshot snapshot) {
    audit = new SignalAudit(snapshot.statuses());
    snapshot.pendingValues().forEach(this::putValue);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(audit.listStatuses(), List.copyOf(pendingById.values()));
  }

  public SignalAudit getAudit() {
    return audit;
  }

  public Collection<PendingValue> getPendingValues() {
    return pendingById.values();
  }

  /** Returns the lowest tick for a new value of {@code signal}, which follows all earlier ones. */
  public long findFreeTick(String signal) {
    long usedTick =
        audit
            .streamNewest(signal)
            .findFirst()
            .map(
                newest ->
                    newest.ticksByGroup().values().stream().reduce(newest.originTick(), Math::max))
            .orElse(0L);
    return 1 + streamOffers(signal).map(SignalOffer::tick).reduce(usedTick, Math::max);
  }

  /** Returns true if one of {@code cuts} would discard the record that answers an offer. */
  public boolean needsRecordsOf(List<LogEntry.Cut> cuts) {
    return idsByOffer.keySet().stream()
        .anyMatch(
            offer ->
                cuts.stream()
                    .anyMatch(
                        cut ->
                            offer.tick() <= cut.tick()
                                && cut.groupIds().contains(offer.groupId())));
  }

  /** Takes the records of a backup, in a cluster that has none. */
  public void restoreStatuses(List<SignalStatus> statuses) {
    audit = new SignalAudit(statuses);
  }

  public void addValue(LogEntry.SendSignal entry, DesiredState desired) {
    SignalStatus.Submission submission = entry.submission();
    if (audit.findStatus(submission.id()) != null) {
      return;
    }
    long tick = Math.max(entry.tick(), findFreeTick(submission.signal()));
    List<SignalRoute> routes = SignalRoute.findRoutes(desired, submission.signal(), tick);
    Map<Integer, PendingValue.Attempt> attemptsByStream = new LinkedHashMap<>();
    for (SignalRoute route : routes) {
      var offer = new SignalOffer(route.groupId(), route.streamId(), tick, tick);
      attemptsByStream.putIfAbsent(
          route.streamId(), new PendingValue.Attempt(offer, route.groupName(), 0));
    }
    SignalStatus.State state =
        routes.isEmpty() ? SignalStatus.State.NOT_APPLIED : SignalStatus.State.PENDING;
    PendingValue value =
        new PendingValue(
            new SignalStatus(submission, state, tick, new TreeMap<>(), List.of()),
            entry.payload(),
            tick + entry.timeoutTicks(),
            SignalRoute.computeDigest(routes),
            List.copyOf(attemptsByStream.values()));
    putValue(omitSilentGroups(value));
    audit.dropExcess(submission.unixUs());
  }

  public void settleOffers(LogEntry.SettleSignals entry, DesiredState desired) {
    for (LogEntry.SignalAnswer answer : entry.answers()) {
      PendingValue value = findValue(answer.offer());
      if (value != null) {
        PendingValue.Attempt attempt = value.findAttempt(answer.offer()).orElseThrow();
        idsByOffer.remove(answer.offer());
        long retryTick = Math.max(answer.retryTick(), answer.offer().tick() + 1);
        putValue(
            answer.outcome() == SignalOffer.Outcome.MISSED && mayRetry(value, retryTick, desired)
                ? value.withRetry(attempt, retryTick)
                : value.withOutcome(attempt, answer.outcome()));
      }
    }
  }

  /** Returns the value of {@code offer}, or null if that is answered. */
  @Nullable PendingValue findValue(SignalOffer offer) {
    String id = idsByOffer.get(offer);
    return id == null ? null : pendingById.get(id);
  }

  /**
   * A value never follows a newer one. And if groups seal it at different ticks, a consumer that
   * moves between them could get it twice, or from neither.
   */
  private boolean mayRetry(PendingValue value, long tick, DesiredState desired) {
    long originTick = value.status().originTick();
    return tick <= value.lastTick()
        && audit.streamNewest(value.getSignal()).findFirst().orElseThrow().originTick()
            == originTick
        && value.routeDigest() != 0
        && value.routeDigest()
            == SignalRoute.computeDigest(SignalRoute.findRoutes(desired, value.getSignal(), tick));
  }

  /** Keeps a group without a majority from collecting offers, or blocking the other groups. */
  private PendingValue omitSilentGroups(PendingValue value) {
    Map<Integer, Long> countsByStream =
        streamOffers(value.getSignal())
            .collect(Collectors.groupingBy(SignalOffer::streamId, Collectors.counting()));
    PendingValue remaining = value;
    for (PendingValue.Attempt attempt : value.attempts()) {
      if (countsByStream.getOrDefault(attempt.offer().streamId(), 0L) >= MAX_ATTEMPTS_PER_STREAM) {
        remaining = remaining.withOutcome(attempt, SignalOffer.Outcome.MISSED);
      }
    }
    return remaining;
  }

  private Stream<SignalOffer> streamOffers(String signal) {
    return pendingById.values().stream()
        .filter(value -> value.getSignal().equals(signal))
        .flatMap(value -> value.attempts().stream())
        .map(PendingValue.Attempt::offer);
  }

  private void putValue(PendingValue value) {
    String id = value.status().submission().id();
    audit.putStatus(value.status());
    pendingById.compute(id, (_, _) -> value.attempts().isEmpty() ? null : value);
    value.attempts().forEach(attempt -> idsByOffer.put(attempt.offer(), id));
  }
}
