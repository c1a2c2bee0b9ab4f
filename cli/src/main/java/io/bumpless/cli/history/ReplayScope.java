package io.bumpless.cli.history;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the components that a replay must run to compute the commands of some substations. */
final class ReplayScope {
  private ReplayScope() {}

  /**
   * Returns {@code substations} and the names upstream of their commands, in any version of {@code
   * history} or in {@code candidate}. A delayed input is taken from the record, unless the
   * candidate can change it.
   *
   * @param running the versions of the replayed range, with which the candidate is compared
   */
  static Set<String> findRequiredNames(
      Set<String> substations, Network history, Network running, @Nullable Network candidate) {
    Map<String, List<String>> inputsByName = new HashMap<>();
    Set<String> roots = new HashSet<>(substations);
    for (Network network : candidate == null ? List.of(history) : List.of(history, candidate)) {
      network.substations().stream()
          .filter(spec -> substations.contains(spec.name()))
          .forEach(spec -> roots.add(spec.commandFrom()));
      network
          .components()
          .forEach(spec -> getEdges(inputsByName, spec.name()).addAll(spec.definition().inputs()));
    }
    if (candidate != null) {
      Set<String> editedNames = findEditedNames(running, candidate);
      Set<String> affectedNames = findReachable(editedNames, findConsumers(candidate));
      for (ComponentSpec spec : candidate.components()) {
        spec.definition().delayedInputs().stream()
            .filter(
                producer -> affectedNames.contains(producer) || editedNames.contains(spec.name()))
            .forEach(getEdges(inputsByName, spec.name())::add);
      }
    }
    return findReachable(roots, inputsByName);
  }

  /** Returns the components in {@code names}, and every substation. */
  static Network selectComponents(Network network, Set<String> names) {
    return network.withComponents(
        network.components().stream().filter(spec -> names.contains(spec.name())).toList());
  }

  private static Set<String> findEditedNames(Network running, Network candidate) {
    Map<String, Set<ComponentDefinition>> definitionsByName =
        running.components().stream()
            .map(ComponentSpec::definition)
            .collect(Collectors.groupingBy(ComponentDefinition::name, Collectors.toSet()));
    return candidate.components().stream()
        .filter(spec -> !Set.of(spec.definition()).equals(definitionsByName.get(spec.name())))
        .map(ComponentSpec::name)
        .collect(Collectors.toSet());
  }

  private static Map<String, List<String>> findConsumers(Network network) {
    Map<String, List<String>> consumersByName = new HashMap<>();
    for (ComponentSpec spec : network.components()) {
      Stream.concat(spec.definition().inputs().stream(), spec.definition().delayedInputs().stream())
          .forEach(input -> getEdges(consumersByName, input).add(spec.name()));
    }
    return consumersByName;
  }

  private static List<String> getEdges(Map<String, List<String>> edgesByName, String name) {
    return edgesByName.computeIfAbsent(name, _ -> new ArrayList<>());
  }

  private static Set<String> findReachable(
      Set<String> roots, Map<String, List<String>> edgesByName) {
    Set<String> reached = new TreeSet<>(roots);
    Queue<String> queue = new ArrayDeque<>(roots);
    for (String name = queue.poll(); name != null; name = queue.poll()) {
      getEdges(edgesByName, name).stream().filter(reached::add).forEach(queue::add);
    }
    return reached;
  }
}
