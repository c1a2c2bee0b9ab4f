package io.bumpless.manager.signal;

import io.bumpless.protocol.SignalOffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps the {@link io.bumpless.protocol.InitialValues} of a committed change current until it is
 * applied. Its groups get no further offers of its signals meanwhile, so once the earlier offers
 * are answered, the log has every value that they seal before the activation tick.
 *
 * @param awaitedOffers the unanswered offers that may have been sent before the commit
 * @param valuesVersion the first version of the desired state that has the values, or 0
 */
public record ActivationBarrier(
    String changeId,
    List<String> signals,
    List<Integer> groupIds,
    List<SignalOffer> awaitedOffers,
    long valuesVersion) {

  /** Returns true if {@code offer} must not be sent until the change is applied. */
  boolean withholdsOffer(String signal, SignalOffer offer) {
    return signals.contains(signal)
        && groupIds.contains(offer.groupId())
        && !awaitedOffers.contains(offer);
  }

  /** Returns true if the values are final, and the desired state lacks them. */
  boolean areValuesDue() {
    return awaitedOffers.isEmpty() && valuesVersion == 0;
  }

  ActivationBarrier retainOffers(Predicate<SignalOffer> isUnanswered) {
    List<SignalOffer> remaining = awaitedOffers.stream().filter(isUnanswered).toList();
    return new ActivationBarrier(changeId, signals, groupIds, remaining, valuesVersion);
  }

  ActivationBarrier withValuesVersion(long version) {
    return new ActivationBarrier(changeId, signals, groupIds, awaitedOffers, version);
  }
}
