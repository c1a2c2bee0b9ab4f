package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Finds the unchanged components that read a rehearsed one as a delayed input, and those downstream
 * of them in the same tick.
 */
public final class DelayedChecks {
  private final RehearsalScope scope;
  private final Set<Integer> rehearsedIds;

  /** The streams that are computed, at any later tick, from a delayed input that changes. */
  private final Set<Integer> derivedIds;

  public DelayedChecks(RehearsalScope scope, Deployment overlap) {
    this.scope = scope;
    rehearsedIds = scope.getStreamIds();
    derivedIds = findDerivedIds(scope, overlap);
  }

  /** Returns each check after those whose outputs it reads, so no checks wait for each other. */
  public List<WorkerAssignment.DelayedCheck> planChecks(Region region) {
    long epoch = scope.getTransition().epoch();
    Map<Integer, Integer> producerIdsByLink =
        scope.findLinks(region.groups(), rehearsedIds::contains);
    if (producerIdsByLink.isEmpty()) {
      return List.of();
    }
    // For each stream whose new values are available, the links from which they are computed.
    Map<Integer, Set<Integer>> linkIdsByStream = new HashMap<>();
    producerIdsByLink.keySet().forEach(linkId -> linkIdsByStream.put(linkId, Set.of(linkId)));

    Map<Integer, WorkerAssignment.DelayedCheck> checksByStream = new LinkedHashMap<>();
    int previousCount;
    do {
      previousCount = checksByStream.size();
      for (DeployedComponent component : region.components()) {
        int streamId = component.streamId();
        WorkerAssignment.Revision revision = scope.findRevision(component);
        if (revision == null || revision.epoch() == epoch || checksByStream.containsKey(streamId)) {
          continue;
        }
        Set<Integer> linkIds = collectLinkIds(revision.inputStreamIds(), linkIdsByStream);
        if (linkIds.isEmpty()) {
          continue;
        }
        Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
        for (int inputId : revision.inputStreamIds()) {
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
            new WorkerAssignment.DelayedCheck(
                epoch, streamId, revision.epoch(), producerIdsByInput, sharesOutputs));
      }
    } while (checksByStream.size() > previousCount);
    return List.copyOf(checksByStream.values());
  }

  /**
   * Returns the links whose new values reach {@code inputIds}. The result is empty if one input
   * would have a new delayed value, and another be computed from the old one. A component may
   * reject that mixture, which it does not get in operation.
   */
  private Set<Integer> collectLinkIds(
      List<Integer> inputIds, Map<Integer, Set<Integer>> linkIdsByStream) {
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

  private static Set<Integer> findDerivedIds(RehearsalScope scope, Deployment overlap) {
    Deque<Integer> frontier =
        new ArrayDeque<>(
            scope.findLinks(overlap.groups().values(), scope.getStreamIds()::contains).keySet());
    if (frontier.isEmpty()) {
      return Set.of();
    }
    Map<Integer, List<Integer>> readerIdsByStream = new HashMap<>();
    BiConsumer<Integer, Integer> addReader =
        (readerId, streamId) ->
            readerIdsByStream.computeIfAbsent(streamId, _ -> new ArrayList<>()).add(readerId);
    scope.findLinks(overlap.groups().values(), _ -> true).forEach(addReader);
    for (DeployedComponent component : overlap.components().values()) {
      WorkerAssignment.Revision revision = scope.findRevision(component);
      if (revision != null) {
        revision
            .inputStreamIds()
            .forEach(inputId -> addReader.accept(component.streamId(), inputId));
      }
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
}
