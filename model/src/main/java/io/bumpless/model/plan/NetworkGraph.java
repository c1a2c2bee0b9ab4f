package io.bumpless.model.plan;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The components and substations of a valid network by name, and the order of its same-tick edges.
 */
public final class NetworkGraph {
  /** What networks with the same names and edges at the same positions have in common. */
  private static final class Structure {
    final Map<String, Integer> componentIndexes;
    final Map<String, Integer> substationIndexes;
    final Map<String, List<String>> consumers;
    final Map<String, List<String>> delayedConsumers = new HashMap<>();
    final List<Integer> topologicalOrder = new ArrayList<>();
    @Nullable Regions parts;

    Structure(Network network) {
      List<ComponentSpec> components = network.components();
      componentIndexes = HashMap.newHashMap(components.size());
      substationIndexes = LinkedHashMap.newLinkedHashMap(network.substations().size());
      consumers = HashMap.newHashMap(components.size() + network.substations().size());
      for (int index = 0; index < network.substations().size(); index++) {
        substationIndexes.put(network.substations().get(index).name(), index);
      }
      for (int index = 0; index < components.size(); index++) {
        ComponentDefinition definition = components.get(index).definition();
        componentIndexes.put(definition.name(), index);
        addEdges(consumers, definition.inputs(), definition.name());
        addEdges(delayedConsumers, definition.delayedInputs(), definition.name());
      }
      int[] orderedInputCounts = new int[components.size()];
      for (Deque<String> stack = new ArrayDeque<>(substationIndexes.keySet()); !stack.isEmpty(); ) {
        for (String name : consumers.getOrDefault(stack.pop(), List.of())) {
          int index = requireNonNull(componentIndexes.get(name));
          if (++orderedInputCounts[index] == components.get(index).definition().inputs().size()) {
            topologicalOrder.add(index);
            stack.push(name);
          }
        }
      }
    }

    private static void addEdges(
        Map<String, List<String>> consumersByInput, List<String> inputs, String consumer) {
      for (String input : inputs) {
        consumersByInput.computeIfAbsent(input, _ -> new ArrayList<>(1)).add(consumer);
      }
    }
  }

  private final Network network;
  private final Structure structure;
  private final Set<String> signalNames = new HashSet<>();

  public NetworkGraph(Network network) {
    this(network, new Structure(network));
  }

  private NetworkGraph(Network network, Structure structure) {
    this.network = network;
    this.structure = structure;
    network.signals().forEach(signal -> signalNames.add(signal.name()));
  }

  /** Returns the graph of {@code other}. That is quick if only versions or parameters differ. */
  @SuppressWarnings("ReferenceEquality") // Most specs are shared, and reading one misses the cache.
  public NetworkGraph withNetwork(Network other) {
    boolean isSame =
        other.components().size() == network.components().size()
            && other.substations().equals(network.substations());
    for (int index = 0; isSame && index < other.components().size(); index++) {
      ComponentSpec known = network.components().get(index);
      ComponentSpec spec = other.components().get(index);
      isSame = spec == known || (spec.name().equals(known.name()) && spec.hasSameInputs(known));
    }
    return isSame ? new NetworkGraph(other, structure) : new NetworkGraph(other);
  }

  public Network getNetwork() {
    return network;
  }

  public @Nullable ComponentSpec findComponent(String name) {
    Integer index = structure.componentIndexes.get(name);
    return index == null ? null : network.components().get(index);
  }

  public @Nullable SubstationSpec findSubstation(String name) {
    Integer index = structure.substationIndexes.get(name);
    return index == null ? null : network.substations().get(index);
  }

  /** Returns every component after all its inputs. */
  public List<ComponentSpec> getTopologicalOrder() {
    return structure.topologicalOrder.stream().map(network.components()::get).toList();
  }

  /** Returns the components among {@code names}, each after all its inputs. */
  public List<ComponentSpec> sortTopologically(Collection<String> names) {
    BitSet indexes = new BitSet();
    names.stream()
        .flatMap(name -> Stream.ofNullable(structure.componentIndexes.get(name)))
        .forEach(indexes::set);
    return structure.topologicalOrder.stream()
        .filter(indexes::get)
        .map(network.components()::get)
        .toList();
  }

  /**
   * Returns a name that is equal for exactly the entries that inputs and commands connect. A name
   * that the network lacks is its own key.
   */
  public String getPartKey(String name) {
    if (structure.parts == null) {
      structure.parts = new Regions();
      structure.parts.addNetwork(network, SubstationSpec::name);
    }
    return structure.parts.getKey(name);
  }

  /** Returns true if {@code name} is one of {@link Network#findHeldNames}. */
  public boolean isHeld(String name) {
    ComponentSpec component = findComponent(name);
    return component != null ? component.hasLongPeriod() : isSignal(name);
  }

  public boolean isSignal(String name) {
    return signalNames.contains(name);
  }

  /** Returns the components that read {@code name} as a delayed input. */
  public List<String> getDelayedConsumers(String name) {
    return structure.delayedConsumers.getOrDefault(name, List.of());
  }

  /** Returns the components that have a delayed input, some of them more than once. */
  public List<String> listDelayedConsumers() {
    return structure.delayedConsumers.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the same-tick inputs of a component; a substation has none. */
  public List<String> getInputs(String name) {
    ComponentSpec component = findComponent(name);
    return component == null ? List.of() : component.definition().inputs();
  }

  /** Returns the components that read {@code name} at the same tick. */
  public List<String> getConsumers(String name) {
    return structure.consumers.getOrDefault(name, List.of());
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
