package io.bumpless.manager.signal;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.SignalStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  public record Snapshot(
      List<SignalStatus> statuses,
      List<PendingValue> pendingValues,
      List<CurrentValues.Entry> currentValues,
      Map<String, Long> requiredTicksBySignal,
      List<ActivationBarrier> barriers) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), List.of(), Map.of(), List.of());

    /** Returns the part that another cluster can take over. */
    public Snapshot withoutPendingValues() {
      return new Snapshot(
          statuses.stream().filter(status -> status.state() != SignalStatus.State.PENDING).toList(),
          List.of(),
          currentValues,
          Map.of(),
          List.of());
    }
  }

  private record Retry(String id, long tick) {}

  private final Map<String, PendingValue> pendingById = new LinkedHashMap<>();
  private final Map<SignalOffer, String> idsByOffer = new HashMap<>();
  private final SignalAudit audit;
  private final CurrentValues current;
  private final ActivationBarriers barriers;

  public SignalLog(Snapshot snapshot) {
    audit = new SignalAudit(snapshot.statuses());
    current = new CurrentValues(snapshot.currentValues(), snapshot.requiredTicksBySignal());
    barriers = new ActivationBarriers(snapshot.barriers());
    snapshot.pendingValues().forEach(this::putValue);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        audit.listStatuses(),
        List.copyOf(pendingById.values()),
        current.listEntries(),
        new TreeMap<>(current.getRequiredTicks()),
        barriers.listBarriers());
  }

  public ActivationBarriers getBarriers() {
    return barriers;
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
    return pendingById.values().stream()
        .flatMap(this::streamSendableOffers)
        .anyMatch(
            offer ->
                cuts.stream()
                    .anyMatch(
                        cut ->
                            offer.tick() <= cut.tick()
                                && cut.groupIds().contains(offer.groupId())));
  }

  /** Returns the unanswered offers of {@code value} that no {@link ActivationBarrier} withholds. */
  Stream<SignalOffer> streamSendableOffers(PendingValue value) {
    return value.attempts().stream()
        .map(PendingValue.Attempt::offer)
        .filter(offer -> !barriers.withholdsOffer(value.getSignal(), offer));
  }

  /** Returns the signals whose current value is to be sealed again, for new consumers. */
  Stream<String> streamSignalsToRefresh() {
    return current.getRequiredTicks().keySet().stream().filter(this::needsRefresh);
  }

  /** Returns {@code desired}, with the initial values of {@code transition} if they are final. */
  public DesiredState addCommit(long index, Transition transition, DesiredState desired) {
    barriers.addBarrier(transition, this::streamOffers);
    return barriers.addDueValues(index, desired, this::findNewestValue);
  }

  /** Call it with the deployment that ran before {@code transition}. */
  public void addActivation(
      Transition transition, Deployment running, NetworkDiff diff, long tick) {
    current.applyEdits(diff.signals());
    barriers.removeBarrier(transition.changeId());
    CurrentValues.streamNewInputs(
            transition,
            running,
            (signal, initial) -> hasPendingValue(signal) || current.differsFrom(signal, initial))
        .forEach(signal -> current.getRequiredTicks().merge(signal, tick, Math::max));
  }

  public void addValue(LogEntry.SendSignal entry, DesiredState desired) {
    SignalStatus.Submission submission = entry.submission();
    if (audit.findStatus(submission.id()) == null) {
      long tick = Math.max(entry.tick(), findFreeTick(submission.signal()));
      offerValue(
          new LogEntry.SendSignal(submission, entry.payload(), tick, entry.timeoutTicks()),
          tick,
          desired);
    }
  }

  /** Offers the current value again, with its first origin tick, so that it replaces no other. */
  public void refreshValue(long index, LogEntry.RefreshSignal entry, DesiredState desired) {
    String signal = entry.signal();
    if (!needsRefresh(signal)) {
      return;
    }
    CurrentValues.Entry value = requireNonNull(current.findEntry(signal));
    SignalStatus.Submission first = value.submission();
    var submission =
        new SignalStatus.Submission(
            "refresh-" + entry.unixUs() + "-" + index,
            signal,
            first.value(),
            first.valueSha256(),
            LogEntry.Origin.MANAGER,
            "repeats " + first.id() + " for new consumers",
            entry.unixUs());
    long requiredTick = requireNonNull(current.getRequiredTicks().get(signal));
    long tick = Math.max(Math.max(entry.tick(), requiredTick), findFreeTick(signal));
    if (SignalRoute.findRoutes(desired, signal, tick).isEmpty()) {
      current.getRequiredTicks().remove(signal);
    } else {
      offerValue(
          new LogEntry.SendSignal(submission, value.payload(), tick, entry.timeoutTicks()),
          value.originTick(),
          desired);
    }
  }

  /** A pending value goes first, because it may replace the current one. */
  private boolean needsRefresh(String signal) {
    return current.getRequiredTicks().containsKey(signal)
        && current.findEntry(signal) != null
        && !hasPendingValue(signal);
  }

  /** Returns the newest value that has reached any consumer, even if others may still miss it. */
  private Optional<HeldValue> findNewestValue(String signal) {
    Stream<HeldValue> pending =
        streamPendingValues(signal)
            .filter(value -> !value.status().ticksByGroup().isEmpty())
            .map(value -> new HeldValue(value.status().originTick(), value.payload()));
    return Stream.concat(current.findNewestValue(signal).stream(), pending)
        .max(Comparator.comparingLong(HeldValue::originTick));
  }

  private boolean hasPendingValue(String signal) {
    return streamOffers(signal).findAny().isPresent();
  }

  private void offerValue(LogEntry.SendSignal entry, long originTick, DesiredState desired) {
    SignalStatus.Submission submission = entry.submission();
    long tick = entry.tick();
    List<SignalRoute> routes = SignalRoute.findRoutes(desired, submission.signal(), tick);
    Map<Integer, PendingValue.Attempt> attemptsByStream = new LinkedHashMap<>();
    for (SignalRoute route : routes) {
      var offer = new SignalOffer(route.groupId(), route.streamId(), tick, originTick);
      attemptsByStream.putIfAbsent(
          route.streamId(), new PendingValue.Attempt(offer, route.groupName(), 0));
    }
    SignalStatus.State state =
        routes.isEmpty() ? SignalStatus.State.NOT_APPLIED : SignalStatus.State.PENDING;
    PendingValue value =
        new PendingValue(
            new SignalStatus(submission, state, originTick, new TreeMap<>(), List.of()),
            entry.payload(),
            tick,
            tick + entry.timeoutTicks(),
            SignalRoute.computeDigest(routes),
            List.copyOf(attemptsByStream.values()));
    putValue(omitSilentGroups(value));
    audit.dropExcess(submission.unixUs());
  }

  /** Returns {@code desired}, with the initial values that the answers make final. */
  public DesiredState settleOffers(long index, LogEntry.SettleSignals entry, DesiredState desired) {
    // Hundreds of groups may miss one tick, and each digest takes a pass over all of them.
    Map<Retry, Boolean> verdicts = new HashMap<>();
    for (LogEntry.SignalAnswer answer : entry.answers()) {
      PendingValue value = findValue(answer.offer());
      if (value != null) {
        PendingValue.Attempt attempt = value.findAttempt(answer.offer()).orElseThrow();
        idsByOffer.remove(answer.offer());
        long retryTick = Math.max(answer.retryTick(), answer.offer().tick() + 1);
        boolean isRetried =
            answer.outcome() == SignalOffer.Outcome.MISSED
                && verdicts.computeIfAbsent(
                    new Retry(value.status().submission().id(), retryTick),
                    _ -> mayRetry(value, retryTick, desired));
        putValue(
            isRetried
                ? value.withRetry(attempt, retryTick)
                : value.withOutcome(attempt, answer.outcome()));
      }
    }
    barriers.retainOffers(idsByOffer::containsKey);
    return barriers.addDueValues(index, desired, this::findNewestValue);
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
    SignalStatus newest = audit.streamNewest(value.getSignal()).findFirst().orElseThrow();
    return tick <= value.lastTick()
        && newest.submission().equals(value.status().submission())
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

  private Stream<PendingValue> streamPendingValues(String signal) {
    return pendingById.values().stream().filter(value -> value.getSignal().equals(signal));
  }

  private Stream<SignalOffer> streamOffers(String signal) {
    return streamPendingValues(signal)
        .flatMap(value -> value.attempts().stream())
        .map(PendingValue.Attempt::offer);
  }

  private void putValue(PendingValue value) {
    String id = value.status().submission().id();
    audit.putStatus(value.status());
    pendingById.compute(id, (_, _) -> value.attempts().isEmpty() ? null : value);
    if (value.attempts().isEmpty()) {
      current.addOutcome(value);
    }
    value.attempts().forEach(attempt -> idsByOffer.put(attempt.offer(), id));
  }
}
