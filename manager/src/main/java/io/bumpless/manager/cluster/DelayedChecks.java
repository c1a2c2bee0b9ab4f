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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * Finds the unchanged components that read a rehearsed one as a delayed input, and those downstream
 * of them in the same tick.
 */
public final class DelayedChecks {
  private final Map<Long, Set<Integer>> rehearsedIdsByEpoch = new TreeMap<>();

  /** The streams that are computed, at any later tick, from a delayed input that changes. */
  private final Map<Long, Set<Integer>> derivedIdsByEpoch = new HashMap<>();

  public DelayedChecks(List<Transition> transitions, Deployment overlap) {
    for (Transition transition : transitions) {
      Set<Integer> rehearsedIds = Set.copyOf(transition.rehearsedStreamIds());
      rehearsedIdsByEpoch.put(transition.epoch(), rehearsedIds);
      derivedIdsByEpoch.put(transition.epoch(), findDerivedIds(overlap, rehearsedIds));
    }
  }

  public List<WorkerAssignment.DelayedCheck> planChecks(Region region) {
    List<WorkerAssignment.DelayedCheck> checks = new ArrayList<>();
    rehearsedIdsByEpoch.forEach(
        (epoch, rehearsedIds) -> checks.addAll(planChecks(region, epoch, rehearsedIds)));
    return checks;
  }

  /** Returns each check after those whose outputs it reads, so no checks wait for each other. */
  private List<WorkerAssignment.DelayedCheck> planChecks(
      Region region, long epoch, Set<Integer> rehearsedIds) {
    Map<Integer, Integer> producerIdsByLink = findLinks(region.groups(), rehearsedIds::contains);
    if (producerIdsByLink.isEmpty()) {
      return List.of();
    }
    // For each stream whose new values are available, the links from which they are computed.
    Map<Integer, Set<Integer>> linkIdsByStream = new HashMap<>();
    producerIdsByLink.keySet().forEach(linkId -> linkIdsByStream.put(linkId, Set.of(linkId)));
    Set<Integer> derivedIds = derivedIdsByEpoch.getOrDefault(epoch, Set.of());
    Map<Integer, WorkerAssignment.DelayedCheck> checksByStream = new LinkedHashMap<>();
    int previousCount;
    do {
      previousCount = checksByStream.size();
      for (DeployedComponent component : region.components()) {
        int streamId = component.streamId();
        WorkerAssignment.Revision newest = component.revisions().getLast();
        if (checksByStream.containsKey(streamId)
            || rehearsedIdsByEpoch.containsKey(newest.epoch())) {
          continue;
        }
        Set<Integer> linkIds = collectLinkIds(newest.inputStreamIds(), linkIdsByStream, derivedIds);
        if (linkIds.isEmpty()) {
          continue;
        }
        Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
        for (int inputId : newest.inputStreamIds()) {
          if (linkIdsByStream.containsKey(inputId) || rehearsedIds.contains(inputId)) {
            producerIdsByInput.put(inputId, producerIdsByLink.getOrDefault(inputId, inputId));
          }
        }
        // The workers exchange one set of outputs per stream and epoch.
        boolean sharesOutputs = !rehearsedIds.contains(streamId);
        if (sharesOutputs) {
          linkIdsByStream.put(streamId, linkIds);
        }
        checksByStream.put(
            streamId,
            new WorkerAssignment.DelayedCheck(epoch, streamId, producerIdsByInput, sharesOutputs));
      }
    } while (checksByStream.size() > previousCount);
    return List.copyOf(checksByStream.values());
  }

  /**
   * Returns the links whose new values reach {@code inputIds}. The result is empty if one input
   * would have a new delayed value, and another be computed from the old one. A component may
   * reject that mixture, which it does not get in operation.
   */
  private static Set<Integer> collectLinkIds(
      List<Integer> inputIds, Map<Integer, Set<Integer>> linkIdsByStream, Set<Integer> derivedIds) {
    Set<Integer> linkIds = new HashSet<>();
    for (int inputId : inputIds) {
      if (linkIdsByStream.containsKey(inputId)) {
        linkIds.addAll(linkIdsByStream.get(inputId));
      } else if (derivedIds.contains(inputId)) {
        return Set.of();
      }
    }
    return linkIds.size() > 1 && linkIds.stream().anyMatch(derivedIds::contains)
        ? Set.of()
        : linkIds;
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
