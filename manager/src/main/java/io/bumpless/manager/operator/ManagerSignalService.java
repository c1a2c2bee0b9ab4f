package io.bumpless.manager.operator;

import io.bumpless.manager.Leader;
import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.signal.SignalAudit;
import io.bumpless.manager.signal.SignalLog;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.Sha256;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SignalService;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.SignalSummary;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the requests about signals on the leader. Neither changes nor safeguards affect them. */
final class ManagerSignalService implements SignalService {
  private static final int MAX_PENDING_COUNT = 1024;

  /** A signal takes one value per tick, so further ones wait for later ticks. */
  private static final int MAX_QUEUED_TICKS = 8;

  private static final int MAX_AUDITED_VALUE_LENGTH = 200;

  private final LeaderRequests requests;
  private final Supplier<Leader> leaders;
  private final StateWatchers watchers;

  ManagerSignalService(LeaderRequests requests, Supplier<Leader> leaders, StateWatchers watchers) {
    this.requests = requests;
    this.leaders = leaders;
    this.watchers = watchers;
  }

  @Override
  public CompletableFuture<SignalStatus> sendSignal(
      String user, String signal, SignalRequest request) {
    return requests.runRequest(
        context -> {
          Supplier<Optional<SignalStatus>> logged =
              () -> Optional.ofNullable(getAudit(context).findStatus(request.id()));
          if (logged.get().isEmpty()) {
            context.propose(createEntry(context, user, signal, request));
          }
          return requests
              .waitForProposal(() -> logged.get().isPresent())
              .thenRun(() -> checkRepetition(logged.get().orElseThrow(), user, signal, request))
              .thenCompose(
                  _ ->
                      watchers.waitUntil(
                          () -> logged.get().orElseThrow().state() != SignalStatus.State.PENDING,
                          WAIT_MS))
              .thenApply(_ -> logged.get().orElseThrow());
        });
  }

  @Override
  public CompletableFuture<List<SignalSummary>> listSignals() {
    return requests.runQuery(
        context ->
            listSpecs(context).stream()
                .map(spec -> new SignalSummary(spec, findLastApplied(context, spec.name())))
                .toList());
  }

  @Override
  public CompletableFuture<List<SignalStatus>> listSentValues(@Nullable String signal) {
    return requests.runQuery(
        context -> {
          if (signal == null) {
            return getAudit(context).listStatuses();
          }
          List<SignalStatus> statuses = getAudit(context).streamNewest(signal).toList();
          if (statuses.isEmpty()) {
            var _ = getSpec(context, signal);
          }
          return statuses.reversed();
        });
  }

  private LogEntry.SendSignal createEntry(
      LeaderContext context, String user, String signal, SignalRequest request) {
    SignalSpec spec = getSpec(context, signal);
    if (!spec.senders().isEmpty() && !spec.senders().contains(user)) {
      throw new ApiException(
          ApiException.Code.FORBIDDEN,
          "signal %s: %s is not among its senders %s".formatted(signal, user, spec.senders()));
    }
    byte[] payload;
    try {
      payload = spec.encodeValue(request.value());
    } catch (IllegalArgumentException e) {
      throw new ApiException(ApiException.Code.INVALID, String.valueOf(e.getMessage()));
    }
    long tick = leaders.get().getSignals().chooseTick();
    long unixUs = context.environment().clock().getUnixUs();
    checkLimits(context.getState().getSignals(), signal, tick, unixUs);

    String value = request.value();
    var submission =
        new SignalStatus.Submission(
            request.id(),
            signal,
            value.length() <= MAX_AUDITED_VALUE_LENGTH
                ? value
                : value.substring(0, MAX_AUDITED_VALUE_LENGTH) + "...",
            computeValueSha256(request),
            user,
            request.comment(),
            unixUs);
    Timing timing = context.getState().getDesired().getTiming();
    return new LogEntry.SendSignal(
        submission,
        payload,
        tick,
        timing.getTickAt(TimeUnit.MILLISECONDS.toMicros(request.timeoutMs())));
  }

  private static void checkLimits(SignalLog log, String signal, long tick, long unixUs) {
    if (log.findFreeTick(signal) > tick + MAX_QUEUED_TICKS) {
      throw new ApiException(
          ApiException.Code.RATE_LIMITED, "signal " + signal + " takes one value per tick");
    }
    if (log.getPendingValues().size() >= MAX_PENDING_COUNT || log.getAudit().isFull(unixUs)) {
      throw new ApiException(
          ApiException.Code.RATE_LIMITED, "too many values of signals are pending or recent");
    }
  }

  private static void checkRepetition(
      SignalStatus logged, String user, String signal, SignalRequest request) {
    SignalStatus.Submission first = logged.submission();
    if (!first.user().equals(user)
        || !first.signal().equals(signal)
        || !first.valueSha256().equals(computeValueSha256(request))) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "%s has used the id %s to send \"%s\" to signal %s"
              .formatted(first.user(), first.id(), first.value(), first.signal()));
    }
  }

  private static String computeValueSha256(SignalRequest request) {
    return Sha256.computeHex(request.value().getBytes(StandardCharsets.UTF_8));
  }

  private static @Nullable SignalStatus findLastApplied(LeaderContext context, String signal) {
    return getAudit(context)
        .streamNewest(signal)
        .filter(
            status ->
                !status.ticksByGroup().isEmpty()
                    && !status.submission().user().equals(LogEntry.Origin.MANAGER))
        .findFirst()
        .orElse(null);
  }

  private static SignalSpec getSpec(LeaderContext context, String signal) {
    return listSpecs(context).stream()
        .filter(spec -> spec.name().equals(signal))
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Code.NOT_FOUND, "the running network has no signal " + signal));
  }

  private static List<SignalSpec> listSpecs(LeaderContext context) {
    return context.getState().getDesired().deployment().network().signals();
  }

  private static SignalAudit getAudit(LeaderContext context) {
    return context.getState().getSignals().getAudit();
  }
}
