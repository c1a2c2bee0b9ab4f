package io.bumpless.model.plan;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The components and substations of a valid network by name, and the order of its same-tick edges.
 */
public final class NetworkGraph {
  private final Network network;
  private final Map<String, ComponentSpec> components = new LinkedHashMap<>();
  private final Map<String, SubstationSpec> substations = new LinkedHashMap<>();
  private final Map<String, List<String>> consumers = new HashMap<>();
  private final List<ComponentSpec> topologicalOrder = new ArrayList<>();

  public NetworkGraph(Network network) {
    this.network = network;
    network.substations().forEach(substation -> substations.put(substation.name(), substation));
    for (ComponentSpec component : network.components()) {
      components.put(component.name(), component);
      for (String input : component.definition().inputs()) {
        consumers.computeIfAbsent(input, _ -> new ArrayList<>(1)).add(component.name());
      }
    }
    Map<String, Integer> orderedInputCounts = new HashMap<>();
    for (Deque<String> ordered = new ArrayDeque<>(substations.keySet()); !ordered.isEmpty(); ) {
      for (String name : getConsumers(ordered.pop())) {
        if (orderedInputCounts.merge(name, 1, Integer::sum) == getInputs(name).size()) {
          topologicalOrder.add(components.get(name));
          ordered.push(name);
        }
      }
    }
  }

  public Network getNetwork() {
    return network;
  }

  public @Nullable ComponentSpec findComponent(String name) {
    return components.get(name);
  }

  public @Nullable SubstationSpec findSubstation(String name) {
    return substations.get(name);
  }

  /** Returns every component after all its inputs. */
  public List<ComponentSpec> getTopologicalOrder() {
    return topologicalOrder;
  }

  /** Returns the same-tick inputs of a component; a substation has none. */
  public List<String> getInputs(String name) {
    ComponentSpec component = components.get(name);
    return component == null ? List.of() : component.definition().inputs();
  }

  /** Returns the components that read {@code name} at the same tick. */
  public List<String> getConsumers(String name) {
    return consumers.getOrDefault(name, List.of());
  }

  /** Returns {@code names} and every component on a path from one of them to another. */
  public Set<String> findBetween(Collection<String> names) {
    Set<String> between = findDownstream(names);
    between.retainAll(findUpstream(names));
    return between;
  }

  /** Returns {@code names} and their direct and indirect consumers. */
  public Set<String> findDownstream(Collection<String> names) {
    return findReachable(names, this::getConsumers);
  }

  /** Returns {@code names} and their direct and indirect inputs. */
  public Set<String> findUpstream(Collection<String> names) {
    return findReachable(names, this::getInputs);
  }

  private static Set<String> findReachable(
      Collection<String> names, Function<String, List<String>> neighbours) {
    Set<String> reached = new LinkedHashSet<>();
    for (Deque<String> frontier = new ArrayDeque<>(names); !frontier.isEmpty(); ) {
      String name = frontier.pop();
      if (reached.add(name)) {
        frontier.addAll(neighbours.apply(name));
      }
    }
    return reached;
  }
}
