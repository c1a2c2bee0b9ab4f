package io.bumpless.engine.loader.support;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.Collector;
import java.util.stream.Stream;

/**
 * Replaces {@code Set.of}, {@code Map.of} and their relatives, whose iteration order the JDK
 * randomizes in each process, with collections in argument order. It is public only for the code
 * that {@code JdkSubstitutions} inserts.
 */
public final class OrderedCollections {
  private static final Comparator<Object> CATALOG_ORDER =
      Comparator.comparing(
          entry ->
              entry instanceof RandomGeneratorFactory<?> factory
                  ? factory.name()
                  : entry.toString());

  private OrderedCollections() {}

  public static Set<Object> createSet(Object[] elements) {
    Set<Object> set = LinkedHashSet.newLinkedHashSet(elements.length);
    for (Object element : elements) {
      if (!set.add(requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element: " + element);
      }
    }
    return Collections.unmodifiableSet(set);
  }

  public static Set<Object> copySet(Collection<?> elements) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(List.copyOf(elements)));
  }

  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(keysAndValues.length / 2);
    for (int index = 0; index < keysAndValues.length; index += 2) {
      putUniqueKey(map, keysAndValues[index], keysAndValues[index + 1]);
    }
    return Collections.unmodifiableMap(map);
  }

  public static Map<Object, Object> createMapOfEntries(Map.Entry<?, ?>[] entries) {
    Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(entries.length);
    for (Map.Entry<?, ?> entry : entries) {
      putUniqueKey(map, entry.getKey(), entry.getValue());
    }
    return Collections.unmodifiableMap(map);
  }

  public static Map<Object, Object> copyMap(Map<?, ?> map) {
    return createMapOfEntries(map.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  public static Set<Object> sortSet(Set<String> names) {
    return copySet(new TreeSet<>(names));
  }

  public static Map<Object, Object> sortMap(Map<String, ?> valuesByName) {
    return copyMap(new TreeMap<>(valuesByName));
  }

  public static Object[] sortCatalogArray(Object[] entries) {
    Arrays.sort(entries, CATALOG_ORDER);
    return entries;
  }

  public static Set<Object> sortCatalogSet(Set<?> entries) {
    return new LinkedHashSet<>(Arrays.asList(sortCatalogArray(entries.toArray())));
  }

  public static Stream<?> sortCatalogStream(Stream<?> entries) {
    return entries.sorted(CATALOG_ORDER);
  }

  /** Makes a collector that fills a new {@code HashMap} or {@code HashSet} keep the order. */
  public static <T, R> Collector<T, Object, R> replaceSupplier(Collector<T, Object, R> collector) {
    return Collector.of(
        collector.supplier().get() instanceof Map ? LinkedHashMap::new : LinkedHashSet::new,
        collector.accumulator(),
        collector.combiner(),
        collector.finisher());
  }

  /** Replaces the finisher of {@code toUnmodifiableSet} or {@code toUnmodifiableMap}. */
  public static <T> Collector<T, Object, Object> replaceFinisher(
      Collector<T, Object, ?> collector) {
    return Collector.of(
        collector.supplier(),
        collector.accumulator(),
        collector.combiner(),
        collected ->
            collected instanceof Map<?, ?> map ? copyMap(map) : copySet((Collection<?>) collected));
  }

  private static void putUniqueKey(Map<Object, Object> map, Object key, Object value) {
    if (map.put(requireNonNull(key), requireNonNull(value)) != null) {
      throw new IllegalArgumentException("duplicate key: " + key);
    }
  }
}
