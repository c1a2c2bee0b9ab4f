package io.bumpless.manager.signal;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.HeldValue;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.SignalOffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One {@link ActivationBarrier} for each committed change that has new consumers of signals. */
public final class ActivationBarriers {
  private final List<ActivationBarrier> barriers;

  ActivationBarriers(List<ActivationBarrier> barriers) {
    this.barriers = new ArrayList<>(barriers);
  }

  public Optional<ActivationBarrier> findBarrier(String changeId) {
    return barriers.stream().filter(barrier -> barrier.changeId().equals(changeId)).findFirst();
  }

  List<ActivationBarrier> listBarriers() {
    return List.copyOf(barriers);
  }

  boolean withholdsOffer(String signal, SignalOffer offer) {
    return barriers.stream().anyMatch(barrier -> barrier.withholdsOffer(signal, offer));
  }

  /** Takes a function that returns the unanswered offers of a signal. */
  void addBarrier(Transition transition, Function<String, Stream<SignalOffer>> streamOffers) {
    List<String> signals = transition.listAwaitedSignals();
    if (signals.isEmpty()) {
      return;
    }
    List<Integer> groupIds = transition.groups().stream().map(GroupPlan::groupId).toList();
    List<SignalOffer> awaitedOffers =
        signals.stream()
            .flatMap(
                signal -> streamOffers.apply(signal).filter(each -> !withholdsOffer(signal, each)))
            .filter(offer -> groupIds.contains(offer.groupId()))
            .toList();
    barriers.add(new ActivationBarrier(transition.changeId(), signals, groupIds, awaitedOffers, 0));
  }

  void retainOffers(Predicate<SignalOffer> isUnanswered) {
    barriers.replaceAll(barrier -> barrier.retainOffers(isUnanswered));
  }

  /** Returns {@code desired} with the initial values that have become final at {@code index}. */
  DesiredState addDueValues(
      long index, DesiredState desired, Function<String, Optional<HeldValue>> findNewestValue) {
    DesiredState updated = desired;
    for (int position = 0; position < barriers.size(); position++) {
      ActivationBarrier barrier = barriers.get(position);
      if (barrier.areValuesDue()) {
        Map<String, HeldValue> valuesBySignal = new TreeMap<>();
        for (String signal : barrier.signals()) {
          findNewestValue.apply(signal).ifPresent(value -> valuesBySignal.put(signal, value));
        }
        Transition transition = requireNonNull(updated.findTransition(barrier.changeId()));
        updated = updated.replaceTransition(index, transition.withInitialValues(valuesBySignal));
        barriers.set(position, barrier.withValuesVersion(index));
      }
    }
    return updated;
  }

  void removeBarrier(String changeId) {
    barriers.removeIf(barrier -> barrier.changeId().equals(changeId));
  }
}
