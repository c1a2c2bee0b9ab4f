package io.bumpless.manager.signal;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.SignalRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Sends the logged offers of signals to the gateways, and logs their answers. */
public final class SignalDriver {
  /** Covers the managers' fsync, and the offer's way to the gateways, within one site. */
  private static final long BASE_LEAD_US = 25_000;

  /** The commit takes two link delays, and the offer a third. */
  private static final int LINK_DELAYS_PER_LEAD = 3;

  private static final int MAX_LEAD_DOUBLINGS = 4;

  /** Leaves room for dispatchers' values while a large change has many signals refreshed. */
  private static final int MAX_PENDING_COUNT_FOR_REFRESH = 128;

  private final LeaderContext context;
  private final GatewayTime gatewayTime;
  private final long leadUs;
  private final Set<SignalOffer> sentOffers = new HashSet<>();
  private final Set<SignalOffer> answeredOffers = new HashSet<>();
  private final Set<String> refreshedSignals = new HashSet<>();
  private final List<LogEntry.SignalAnswer> unproposedAnswers = new ArrayList<>();
  private boolean isRefreshDue;

  public SignalDriver(LeaderContext context) {
    this.context = context;
    gatewayTime = new GatewayTime(context.environment().clock());
    long maxDelayUs =
        context.topology().links().stream().mapToLong(Topology.Link::delayUs).max().orElse(0);
    leadUs = BASE_LEAD_US + LINK_DELAYS_PER_LEAD * maxDelayUs;
  }

  /** Returns the first tick that an offer reaches in time, if it is proposed now. */
  public long chooseTick() {
    return chooseTick(leadUs);
  }

  public void recordClock(String gateway, long unixUs) {
    gatewayTime.addReading(gateway, unixUs);
  }

  /** The first answer counts, because all gateways have the same decided record. */
  public void handleOutcome(SignalOffer offer, SignalOffer.Outcome outcome) {
    PendingValue value = context.getState().getSignals().findValue(offer);
    if (value != null && answeredOffers.add(offer)) {
      int retryCount = value.findAttempt(offer).orElseThrow().retryCount();
      long retryTick = chooseTick(leadUs << Math.min(retryCount, MAX_LEAD_DOUBLINGS));
      unproposedAnswers.add(new LogEntry.SignalAnswer(offer, outcome, retryTick));
    }
  }

  public void handleAppliedEntry(LogEntry entry) {
    isRefreshDue |= entry instanceof LogEntry.Apply;
    sendNewOffers();
  }

  /** Proposes the answers of this turn as one entry, and the refreshes that a change needs. */
  public void finishTurn() {
    if (isRefreshDue) {
      proposeRefreshes();
    }
    if (!unproposedAnswers.isEmpty()) {
      context.propose(new LogEntry.SettleSignals(List.copyOf(unproposedAnswers)));
      unproposedAnswers.clear();
    }
  }

  private void proposeRefreshes() {
    isRefreshDue = false;
    SignalLog log = context.getState().getSignals();
    long timeoutUs = TimeUnit.MILLISECONDS.toMicros(SignalRequest.DEFAULT_TIMEOUT_MS);
    long timeoutTicks = context.getState().getDesired().getTiming().getTickAt(timeoutUs);
    long unixUs = context.environment().clock().getUnixUs();
    List<String> signals =
        log.streamSignalsToRefresh()
            .limit(Math.max(0, MAX_PENDING_COUNT_FOR_REFRESH - log.getPendingValues().size()))
            .toList();
    for (String signal : signals) {
      if (refreshedSignals.add(signal)) {
        context.propose(new LogEntry.RefreshSignal(signal, chooseTick(), timeoutTicks, unixUs));
      }
    }
  }

  /** Sends all offers again, in case a message or a proposal was lost. */
  public void repeatOffers() {
    sentOffers.clear();
    answeredOffers.clear();
    refreshedSignals.clear();
    proposeRefreshes();
    sendNewOffers();
  }

  private void sendNewOffers() {
    SignalLog log = context.getState().getSignals();
    for (PendingValue value : log.getPendingValues()) {
      Map<String, List<SignalOffer>> offersByGateway = new TreeMap<>();
      for (SignalOffer offer : log.streamSendableOffers(value).toList()) {
        if (sentOffers.add(offer)) {
          addOffer(offer, offersByGateway);
        }
      }
      offersByGateway.forEach(
          (gateway, offers) ->
              context
                  .environment()
                  .transport()
                  .send(gateway, new GatewayCommand.OfferSignal(value.payload(), offers)));
    }
  }

  private void addOffer(SignalOffer offer, Map<String, List<SignalOffer>> offersByGateway) {
    List<String> gateways =
        SignalRoute.streamGroups(context.getState().getDesired())
            .filter(group -> group.groupId() == offer.groupId())
            .map(GatewayAssignment.GroupPlan::gateways)
            .findFirst()
            .orElse(List.of());
    gateways.forEach(
        gateway -> offersByGateway.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(offer));
    // A group that was rolled back, or retired by a cut before the tick, does not run it.
    if (gateways.isEmpty()) {
      handleOutcome(offer, SignalOffer.Outcome.UNREAD);
    }
  }

  private long chooseTick(long delayUs) {
    Timing timing = context.getState().getDesired().getTiming();
    return timing.getTickAt(gatewayTime.getUnixUs() + delayUs) + 1;
  }
}
