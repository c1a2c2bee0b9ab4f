package io.bumpless.protocol.assignment;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Values in the order of their keys. Their list stays the same instance until one changes. */
final class SortedValues<T> {
  private final NavigableMap<EntryKey, T> valuesByKey = new TreeMap<>();
  private @Nullable List<T> values = List.of();

  /** Null removes the value. */
  void setValue(EntryKey key, @Nullable T value) {
    if (value == null) {
      valuesByKey.remove(key);
    } else {
      valuesByKey.put(key, value);
    }
    values = null;
  }

  List<T> getValues() {
    if (values == null) {
      values = List.copyOf(valuesByKey.values());
    }
    return values;
  }
}
