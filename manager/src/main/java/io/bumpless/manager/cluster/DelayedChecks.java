package io.bumpless.manager.cluster;

import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.agrona.collections.IntHashSet;

/**
 * Finds the unchanged components that read a rehearsed one as a delayed input, and those downstream
 * of them in the same tick.
 */
public final class DelayedChecks {
  private final RehearsalScope scope;
  private final IntFunction<List<Integer>> getConsumerIds;
  private final Map<Integer, Integer> producerIdsByLink;

  /** The streams that are computed, at any later tick, from a delayed input that changes. */
  private final IntHashSet derivedIds = new IntHashSet();

  /** For each stream whose new values are available, the links from which they are computed. */
  private final Map<Integer, Set<Integer>> linkIdsByStream = new HashMap<>();

  private final Map<Integer, WorkerAssignment.DelayedCheck> checksByStream = new LinkedHashMap<>();

  /** {@code getConsumerIds} gives the components that read a stream in any epoch. */
  public DelayedChecks(
      RehearsalScope scope, Deployment overlap, IntFunction<List<Integer>> getConsumerIds) {
    this.scope = scope;
    this.getConsumerIds = getConsumerIds;
    producerIdsByLink = scope.findLinks(overlap.groups().values(), scope.getStreamIds()::contains);
    if (!producerIdsByLink.isEmpty()) {
      collectDerivedIds(scope.findLinks(overlap.groups().values(), _ -> true));
      planChecks();
    }
  }

  /** Returns each check after those whose outputs it reads, so no checks wait for each other. */
  public Collection<WorkerAssignment.DelayedCheck> getChecks() {
    return checksByStream.values();
  }

  private void planChecks() {
    NavigableSet<Integer> candidateIds = new TreeSet<>();
    for (int linkId : producerIdsByLink.keySet()) {
      linkIdsByStream.put(linkId, Set.of(linkId));
      candidateIds.addAll(getConsumerIds.apply(linkId));
    }
    while (!candidateIds.isEmpty()) {
      int streamId = candidateIds.removeFirst();
      if (!checksByStream.containsKey(streamId) && addCheck(streamId)) {
        candidateIds.addAll(getConsumerIds.apply(streamId));
      }
    }
  }

  /** Returns true if the component is checked, and others may read the outputs of that. */
  private boolean addCheck(int streamId) {
    long epoch = scope.getTransition().epoch();
    WorkerAssignment.Revision revision = scope.findRevision(streamId);
    if (revision == null || revision.epoch() == epoch) {
      return false;
    }
    Set<Integer> linkIds = collectLinkIds(revision.inputStreamIds());
    if (linkIds.isEmpty()) {
      return false;
    }
    Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
    for (int inputId : revision.inputStreamIds()) {
      if (linkIdsByStream.containsKey(inputId) || scope.getStreamIds().contains(inputId)) {
        producerIdsByInput.put(inputId, producerIdsByLink.getOrDefault(inputId, inputId));
      }
    }
    // The workers exchange one set of outputs per stream and epoch.
    boolean sharesOutputs = !scope.getStreamIds().contains(streamId);
    if (sharesOutputs) {
      linkIdsByStream.put(streamId, linkIds);
    }
    checksByStream.put(
        streamId,
        new WorkerAssignment.DelayedCheck(
            epoch, streamId, revision.epoch(), producerIdsByInput, sharesOutputs));
    return sharesOutputs;
  }

  /**
   * Returns the links whose new values reach {@code inputIds}. The result is empty if one input
   * would have a new delayed value, and another be computed from the old one. A component may
   * reject that mixture, which it does not get in operation.
   */
  private Set<Integer> collectLinkIds(List<Integer> inputIds) {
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

  private void collectDerivedIds(Map<Integer, Integer> allLinks) {
    Map<Integer, List<Integer>> linkIdsByProducer =
        allLinks.keySet().stream().collect(Collectors.groupingBy(allLinks::get));
    Deque<Integer> frontier = new ArrayDeque<>(producerIdsByLink.keySet());
    while (!frontier.isEmpty()) {
      Integer streamId = frontier.pop();
      for (Integer linkId : linkIdsByProducer.getOrDefault(streamId, List.of())) {
        if (derivedIds.add(linkId)) {
          frontier.add(linkId);
        }
      }
      for (Integer consumerId : getConsumerIds.apply(streamId)) {
        if (!derivedIds.contains(consumerId) && scope.listInputIds(consumerId).contains(streamId)) {
          derivedIds.add(consumerId);
          frontier.add(consumerId);
        }
      }
    }
  }
}
