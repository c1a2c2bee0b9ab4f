package io.bumpless.manager.state;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map by ascending identifier, in two arrays. An edited copy, and the comparison of
 * two versions, take microseconds for the largest network.
 */
@SuppressWarnings("JdkObsolete") // The codec knows no more specific interface.
public final class IdMap<T> extends AbstractMap<Integer, T> implements SortedMap<Integer, T> {
  private final int[] ids;
  private final List<T> values;

  private IdMap(int[] ids, T[] values) {
    this.ids = ids;
    this.values = Arrays.asList(values);
  }

  /** Returns {@code map} itself if it is an instance of this class. */
  @SuppressWarnings("unchecked")
  static <T> IdMap<T> copyOf(SortedMap<Integer, T> map) {
    return map instanceof IdMap<T> same
        ? same
        : new IdMap<>(
            map.keySet().stream().mapToInt(id -> id).toArray(), (T[]) map.values().toArray());
  }

  /** Returns {@code map} with the values of {@code edits}, in which null removes an identifier. */
  @SuppressWarnings("unchecked")
  static <T> IdMap<T> applyEdits(SortedMap<Integer, T> map, SortedMap<Integer, @Nullable T> edits) {
    IdMap<T> old = copyOf(map);
    if (edits.isEmpty()) {
      return old;
    }
    Object[] oldValues = old.values.toArray();
    int[] ids = new int[old.size() + edits.size()];
    Object[] values = new Object[ids.length];
    int oldIndex = 0;
    int size = 0;
    for (Map.Entry<Integer, @Nullable T> edit : edits.entrySet()) {
      int position = Arrays.binarySearch(old.ids, oldIndex, old.size(), edit.getKey());
      int keptCount = (position < 0 ? -position - 1 : position) - oldIndex;
      System.arraycopy(old.ids, oldIndex, ids, size, keptCount);
      System.arraycopy(oldValues, oldIndex, values, size, keptCount);
      oldIndex += keptCount + (position < 0 ? 0 : 1);
      size += keptCount;
      if (edit.getValue() != null) {
        ids[size] = edit.getKey();
        values[size++] = edit.getValue();
      }
    }
    int keptCount = old.size() - oldIndex;
    System.arraycopy(old.ids, oldIndex, ids, size, keptCount);
    System.arraycopy(oldValues, oldIndex, values, size, keptCount);
    size += keptCount;
    return new IdMap<>(Arrays.copyOf(ids, size), (T[]) Arrays.copyOf(values, size));
  }

  /** Returns, ascending, the identifiers that are added, removed, or have another instance. */
  @SuppressWarnings("ReferenceEquality") // What an edit leaves alone is shared.
  public static <T> int[] findChangedIds(
      SortedMap<Integer, T> before, SortedMap<Integer, T> after) {
    IdMap<T> first = copyOf(before);
    IdMap<T> second = copyOf(after);
    IntArrayList changedIds = new IntArrayList();
    int firstIndex = 0;
    int secondIndex = 0;
    while (first != second && (firstIndex < first.size() || secondIndex < second.size())) {
      long firstId = firstIndex < first.size() ? first.ids[firstIndex] : Long.MAX_VALUE;
      long secondId = secondIndex < second.size() ? second.ids[secondIndex] : Long.MAX_VALUE;
      if (firstId != secondId || first.values.get(firstIndex) != second.values.get(secondIndex)) {
        changedIds.addInt((int) Math.min(firstId, secondId));
      }
      firstIndex += firstId <= secondId ? 1 : 0;
      secondIndex += secondId <= firstId ? 1 : 0;
    }
    return changedIds.toIntArray();
  }

  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable T get(Object key) {
    int index = key instanceof Integer id ? Arrays.binarySearch(ids, id) : -1;
    return index < 0 ? null : values.get(index);
  }

  @Override
  public List<T> values() {
    return Collections.unmodifiableList(values);
  }

  @Override
  public void forEach(BiConsumer<? super Integer, ? super T> action) {
    for (int index = 0; index < ids.length; index++) {
      action.accept(ids[index], values.get(index));
    }
  }

  @Override
  public Set<Map.Entry<Integer, T>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<Integer, T>> iterator() {
        return IntStream.range(0, ids.length)
            .mapToObj(index -> Map.entry(ids[index], values.get(index)))
            .iterator();
      }

      @Override
      public int size() {
        return ids.length;
      }
    };
  }

  @Override
  public @Nullable Comparator<? super Integer> comparator() {
    return null;
  }

  @Override
  public SortedMap<Integer, T> subMap(Integer fromKey, Integer toKey) {
    return new TreeMap<>(this).subMap(fromKey, toKey);
  }

  @Override
  public SortedMap<Integer, T> headMap(Integer toKey) {
    return new TreeMap<>(this).headMap(toKey);
  }

  @Override
  public SortedMap<Integer, T> tailMap(Integer fromKey) {
    return new TreeMap<>(this).tailMap(fromKey);
  }

  @Override
  public Integer firstKey() {
    return Arrays.stream(ids).findFirst().orElseThrow();
  }

  @Override
  public Integer lastKey() {
    return Arrays.stream(ids).max().orElseThrow();
  }
}
