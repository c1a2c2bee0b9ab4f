package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Finds the unchanged components that read a rehearsed one as a delayed input. */
final class DelayedChecks {
  private final Map<Long, Set<Integer>> rehearsedIdsByEpoch = new TreeMap<>();

  /** The streams that are computed, at any later tick, from a delayed input that changes. */
  private final Map<Long, Set<Integer>> derivedIdsByEpoch = new HashMap<>();

  DelayedChecks(List<Transition> transitions, Deployment overlap) {
    for (Transition transition : transitions) {
      Set<Integer> rehearsedIds = Set.copyOf(transition.rehearsedStreamIds());
      rehearsedIdsByEpoch.put(transition.epoch(), rehearsedIds);
      derivedIdsByEpoch.put(transition.epoch(), findDerivedIds(overlap, rehearsedIds));
    }
  }

  List<WorkerAssignment.DelayedCheck> planChecks(Region region) {
    List<WorkerAssignment.DelayedCheck> checks = new ArrayList<>();
    rehearsedIdsByEpoch.forEach(
        (epoch, rehearsedIds) -> {
          Map<Integer, Integer> producerIdsByLink =
              findLinks(region.groups(), rehearsedIds::contains);
          for (DeployedComponent component : region.components()) {
            WorkerAssignment.Revision newest = component.revisions().getLast();
            if (producerIdsByLink.isEmpty()
                || rehearsedIdsByEpoch.containsKey(newest.epoch())
                || newest.inputStreamIds().stream().noneMatch(producerIdsByLink::containsKey)
                || mixesVersions(
                    newest.inputStreamIds(),
                    producerIdsByLink.keySet(),
                    derivedIdsByEpoch.getOrDefault(epoch, Set.of()))) {
              continue;
            }
            Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
            for (int inputId : newest.inputStreamIds()) {
              int producerId = producerIdsByLink.getOrDefault(inputId, inputId);
              if (rehearsedIds.contains(producerId)) {
                producerIdsByInput.put(inputId, producerId);
              }
            }
            checks.add(
                new WorkerAssignment.DelayedCheck(epoch, component.streamId(), producerIdsByInput));
          }
        });
    return checks;
  }

  /**
   * Returns true if one input would have a new delayed value, and another be computed from the old
   * one. A component may reject that mixture, which it does not get in operation.
   */
  private static boolean mixesVersions(
      List<Integer> inputIds, Set<Integer> linkIds, Set<Integer> derivedIds) {
    boolean hasOneLink = inputIds.stream().filter(linkIds::contains).count() == 1;
    return inputIds.stream()
        .anyMatch(id -> derivedIds.contains(id) && !(hasOneLink && linkIds.contains(id)));
  }

  private static Set<Integer> findDerivedIds(Deployment overlap, Set<Integer> rehearsedIds) {
    Deque<Integer> frontier =
        new ArrayDeque<>(findLinks(overlap.groups().values(), rehearsedIds::contains).keySet());
    if (frontier.isEmpty()) {
      return Set.of();
    }
    Map<Integer, List<Integer>> readerIdsByStream = new HashMap<>();
    BiConsumer<Integer, Integer> addReader =
        (readerId, streamId) ->
            readerIdsByStream.computeIfAbsent(streamId, _ -> new ArrayList<>()).add(readerId);
    findLinks(overlap.groups().values(), _ -> true).forEach(addReader);
    for (DeployedComponent component : overlap.components().values()) {
      component
          .revisions()
          .getLast()
          .inputStreamIds()
          .forEach(inputId -> addReader.accept(component.streamId(), inputId));
    }
    Set<Integer> derivedIds = new HashSet<>();
    while (!frontier.isEmpty()) {
      for (int readerId : readerIdsByStream.getOrDefault(frontier.pop(), List.of())) {
        if (derivedIds.add(readerId)) {
          frontier.add(readerId);
        }
      }
    }
    return derivedIds;
  }

  /** Returns by sealed stream the producer of each delayed link that {@code isSelected} accepts. */
  private static Map<Integer, Integer> findLinks(
      Collection<GatewayAssignment.GroupPlan> groups, IntPredicate isSelected) {
    Map<Integer, Integer> producerIdsByLink = new HashMap<>();
    for (GatewayAssignment.GroupPlan group : groups) {
      for (GatewayAssignment.DelayedLink link : group.revisions().getLast().delayedLinks()) {
        if (isSelected.test(link.producerStreamId())) {
          producerIdsByLink.put(link.sealedStreamId(), link.producerStreamId());
        }
      }
    }
    return producerIdsByLink;
  }
}
