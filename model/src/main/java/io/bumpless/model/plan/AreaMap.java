package io.bumpless.model.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Divides a region into areas, one for each input group. A component belongs to the only group
 * whose commands depend on it, or else to the only group whose inputs it depends on. Any other is
 * shared by the region.
 *
 * @param <K> identifies a component or a substation
 */
public final class AreaMap<K> {
  /** Stands for several groups, and for none. */
  public static final String SHARED = "";

  private final Map<K, String> sources = new HashMap<>();
  private final Map<K, String> destinations = new HashMap<>();

  public void addSubstation(K substation, K commandFrom, String group) {
    addGroup(sources, substation, group);
    addGroup(destinations, commandFrom, group);
  }

  /** Call it after all substations. {@code sorted} has each component after its inputs. */
  public <T> void addComponents(
      List<T> sorted, Function<T, K> getKey, Function<T, List<K>> getInputs) {
    for (T component : sorted) {
      getInputs
          .apply(component)
          .forEach(input -> copyGroup(sources, input, getKey.apply(component)));
    }
    for (T component : sorted.reversed()) {
      getInputs
          .apply(component)
          .forEach(input -> copyGroup(destinations, getKey.apply(component), input));
    }
  }

  /** Returns the name of the component's group, or {@link #SHARED}. */
  public String findArea(K component) {
    String destination = destinations.getOrDefault(component, SHARED);
    return destination.equals(SHARED) ? sources.getOrDefault(component, SHARED) : destination;
  }

  private void copyGroup(Map<K, String> groups, K from, K to) {
    String group = groups.get(from);
    if (group != null) {
      addGroup(groups, to, group);
    }
  }

  private void addGroup(Map<K, String> groups, K key, String group) {
    groups.merge(key, group, (known, added) -> known.equals(added) ? known : SHARED);
  }
}
