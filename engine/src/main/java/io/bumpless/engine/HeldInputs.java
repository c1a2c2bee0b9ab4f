package io.bumpless.engine;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The delayed inputs of one revision that keep their newest value. The values are part of the
 * {@link State}, so they follow it through snapshots, moves and swaps.
 */
public final class HeldInputs {
  private final List<String> names;
  private final int[] inputIndexes;

  /** By position in {@link #names}, the entries of {@link #cachedMap}. */
  private final @Nullable HeldValue[] cachedValues;

  private @Nullable SortedMap<String, HeldValue> cachedMap;
  private Map<String, HeldValue> initialValues = Map.of();
  private long activationTick;

  /** Takes those delayed inputs of {@code definition} that are among {@code heldNames}. */
  public HeldInputs(ComponentDefinition definition, Collection<String> heldNames) {
    List<String> delayedInputs = definition.delayedInputs();
    int[] delayedIndexes =
        IntStream.range(0, delayedInputs.size())
            .filter(index -> heldNames.contains(delayedInputs.get(index)))
            .toArray();
    names = IntStream.of(delayedIndexes).mapToObj(delayedInputs::get).toList();
    inputIndexes =
        IntStream.of(delayedIndexes).map(index -> definition.inputs().size() + index).toArray();
    cachedValues = new HeldValue[names.size()];
  }

  /** Makes {@code values} replace those of the state at {@code tick}, before its inputs. */
  public void setInitialValues(long tick, Map<String, HeldValue> values) {
    activationTick = tick;
    initialValues = values;
  }

  /**
   * Stores each held input that is present in {@code inputs}, in the form of {@link
   * HeldValue#encode}, and replaces all of them with what {@code state} then holds. It drops the
   * values of other names. Call it before every step, also one that is skipped or fails.
   */
  @SuppressWarnings("ReferenceEquality")
  public void updateInputs(State state, long tick, Value[] inputs) {
    if (tick == activationTick) {
      state.putHeldValues(initialValues);
    }
    boolean isModified = false;
    if (state.getHeldValues() != cachedMap) {
      Arrays.setAll(cachedValues, position -> state.getHeldValues().get(names.get(position)));
      isModified = true;
    }
    for (int position = 0; position < inputIndexes.length; position++) {
      Value input = inputs[inputIndexes[position]];
      // Only a corrupt frame is shorter. Its replica must be outvoted, and not stop its worker.
      if (input.kind() == ValueKind.PRESENT && input.length() >= HeldValue.HEADER_BYTES) {
        cachedValues[position] = chooseNewer(cachedValues[position], HeldValue.decode(input), tick);
        isModified = true;
      }
      HeldValue held = cachedValues[position];
      if (held != null) {
        held.exposeAs(input);
      }
    }
    if (isModified) {
      cachedMap = collectValues();
      state.setHeldValues(cachedMap);
    }
  }

  /** A value from after {@code tick} was imported from a cluster with other ticks. */
  private static HeldValue chooseNewer(@Nullable HeldValue held, HeldValue offered, long tick) {
    return held != null && held.originTick() > offered.originTick() && held.originTick() <= tick
        ? held
        : offered;
  }

  private SortedMap<String, HeldValue> collectValues() {
    SortedMap<String, HeldValue> values = new TreeMap<>();
    for (int position = 0; position < cachedValues.length; position++) {
      HeldValue held = cachedValues[position];
      if (held != null) {
        values.put(names.get(position), held);
      }
    }
    return values.isEmpty()
        ? Collections.emptySortedMap()
        : Collections.unmodifiableSortedMap(values);
  }
}
