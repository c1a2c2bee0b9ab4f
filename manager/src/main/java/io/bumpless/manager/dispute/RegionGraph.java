package io.bumpless.manager.dispute;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The edges between the applied components of one region, in any revision that is not retired. */
final class RegionGraph {
  final List<DeployedComponent> components;
  private final Map<Integer, Set<Integer>> producerIds = new HashMap<>();
  private final Map<Integer, Set<Integer>> consumerIds = new HashMap<>();

  RegionGraph(List<DeployedComponent> components) {
    this.components = components;
  }

  static Set<Integer> collectIds(Collection<DeployedComponent> components) {
    return components.stream().map(DeployedComponent::streamId).collect(Collectors.toSet());
  }

  static boolean readsAny(DeployedComponent component, Set<Integer> streamIds) {
    return component.revisions().stream()
        .anyMatch(revision -> !Collections.disjoint(streamIds, revision.inputStreamIds()));
  }

  /** Returns {@code origins} and the components downstream of them. */
  List<DeployedComponent> addConsumers(Collection<DeployedComponent> origins) {
    return findReachable(origins, consumerIds);
  }

  /** Returns {@code origins} and the components upstream of them. */
  List<DeployedComponent> addProducers(Collection<DeployedComponent> origins) {
    return findReachable(origins, producerIds);
  }

  private List<DeployedComponent> findReachable(
      Collection<DeployedComponent> origins, Map<Integer, Set<Integer>> edges) {
    if (producerIds.isEmpty()) {
      indexEdges();
    }
    Set<Integer> reachedIds = new HashSet<>(collectIds(origins));
    for (Deque<Integer> frontier = new ArrayDeque<>(reachedIds); !frontier.isEmpty(); ) {
      edges.getOrDefault(frontier.remove(), Set.of()).stream()
          .filter(reachedIds::add)
          .forEach(frontier::add);
    }
    return components.stream()
        .filter(component -> reachedIds.contains(component.streamId()))
        .toList();
  }

  /** Most rounds have no dispute, and need no index. */
  private void indexEdges() {
    for (DeployedComponent component : components) {
      for (Revision revision : component.revisions()) {
        for (int inputId : revision.inputStreamIds()) {
          producerIds.computeIfAbsent(component.streamId(), _ -> new HashSet<>()).add(inputId);
          consumerIds.computeIfAbsent(inputId, _ -> new HashSet<>()).add(component.streamId());
        }
      }
    }
  }
}
