package io.bumpless.protocol;

import io.bumpless.model.HeldValue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The values of the signals that a revision begins to read. At its activation tick they replace
 * whatever its state holds. The managers determine them after the commit, and until a worker has
 * them, it does not step the revision.
 *
 * @param awaitedSignals those whose values are not determined yet
 * @param valuesBySignal omits a signal that has no value
 */
public record InitialValues(List<String> awaitedSignals, Map<String, HeldValue> valuesBySignal) {
  public static final InitialValues NONE = new InitialValues(List.of(), Map.of());

  public boolean isDetermined() {
    return awaitedSignals.isEmpty();
  }

  /** Takes the values of the awaited signals from {@code currentValues}. */
  public InitialValues determineFrom(Map<String, HeldValue> currentValues) {
    Map<String, HeldValue> values = new TreeMap<>(valuesBySignal);
    awaitedSignals.forEach(signal -> values.computeIfAbsent(signal, currentValues::get));
    return new InitialValues(List.of(), values);
  }
}
