package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.HeldValue;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.runtime.Transport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Adds the signals that the leader offers to the sensor inputs of their ticks, and answers each
 * offer from its tick's decided record. An offer is an input that no tick waits for, so consensus
 * has no rule for it. The leader repeats offers, so nothing here is stored.
 */
final class SignalSealer {
  /** Further offers are still sealed, but answered only when they are repeated. */
  private static final int MAX_AWAITED_COUNT = 1024;

  private final Transport transport;
  private final IntFunction<@Nullable GroupMember> groups;
  private final Map<SignalOffer, String> managersByAwaitedOffer = new LinkedHashMap<>();

  SignalSealer(Transport transport, IntFunction<@Nullable GroupMember> groups) {
    this.transport = transport;
    this.groups = groups;
  }

  void handleOffers(String manager, GatewayCommand.OfferSignal command) {
    for (SignalOffer offer : command.offers()) {
      GroupMember group = groups.apply(offer.groupId());
      if (group != null && !answerIfDecided(offer, manager)) {
        byte[] sealed = HeldValue.encode(offer.originTick(), wrapPayload(command.payload()));
        group.submitSignal(offer.streamId(), offer.tick(), wrapPayload(sealed));
        if (managersByAwaitedOffer.size() < MAX_AWAITED_COUNT) {
          managersByAwaitedOffer.put(offer, manager);
        }
      }
    }
  }

  /** Call it after a group has released or loaded ticks. */
  void answerOffers(int groupId) {
    if (!managersByAwaitedOffer.isEmpty()) {
      managersByAwaitedOffer
          .entrySet()
          .removeIf(
              awaited ->
                  awaited.getKey().groupId() == groupId
                      && answerIfDecided(awaited.getKey(), awaited.getValue()));
    }
  }

  void discardOffers(int groupId) {
    managersByAwaitedOffer.keySet().removeIf(offer -> offer.groupId() == groupId);
  }

  private boolean answerIfDecided(SignalOffer offer, String manager) {
    SignalOffer.Outcome outcome = findOutcome(requireNonNull(groups.apply(offer.groupId())), offer);
    if (outcome != null) {
      transport.send(manager, new GatewayReport.SignalOutcome(offer, outcome));
    }
    return outcome != null;
  }

  /** Returns null until the tick is released and its record is in memory. */
  private static SignalOffer.@Nullable Outcome findOutcome(GroupMember group, SignalOffer offer) {
    GroupTimeline timeline = group.getTimeline();
    // No cut passes an unanswered offer, so this one was made after the cut, or is answered.
    if (offer.tick() < timeline.getFirstTick()) {
      return SignalOffer.Outcome.MISSED;
    }
    DecidedLog decided = group.getDecidedLog();
    SealRecord sealed =
        offer.tick() < timeline.getReleasedEndTick() ? decided.read(offer.tick()) : null;
    if (sealed == null) {
      return null;
    }
    GatewayAssignment.GroupRevision revision =
        timeline.findRevision(decided.getEpochAt(offer.tick()));
    if (revision == null
        || revision.signals().stream().noneMatch(plan -> plan.streamId() == offer.streamId())) {
      return SignalOffer.Outcome.UNREAD;
    }
    Value value = new Value();
    sealed.readInput(offer.streamId(), value);
    return value.kind() == ValueKind.PRESENT
            && HeldValue.decode(value).originTick() == offer.originTick()
        ? SignalOffer.Outcome.SEALED
        : SignalOffer.Outcome.MISSED;
  }

  private static Value wrapPayload(byte[] payload) {
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
    return value;
  }
}
