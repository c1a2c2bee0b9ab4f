package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * What the workers rehearse for one transition: everything downstream of its new code, in the
 * network of its epoch. Live values do not show the edits of its unapplied predecessors yet, so the
 * paths from those edits are rehearsed too. A deferred transition rehearses nothing.
 */
public final class RehearsalScope {
  private final Transition transition;
  private final Deployment overlap;
  private final List<Transition> predecessors;

  /** The pending epochs that the epoch of {@link #transition} does not include. */
  private final LongHashSet excludedEpochs = new LongHashSet();

  private final Set<Integer> streamIds = new LinkedHashSet<>();
  private final long lastActivationTick;
  private @Nullable Transition awaited;

  RehearsalScope(Transition transition, DesiredState desired, Deployment overlap) {
    this.transition = transition;
    this.overlap = overlap;
    predecessors = desired.listPredecessors(transition);
    desired.transitions().forEach(other -> excludedEpochs.add(other.epoch()));
    predecessors.forEach(other -> excludedEpochs.remove(other.epoch()));
    excludedEpochs.remove(transition.epoch());
    lastActivationTick =
        transition.isDeferred()
            ? 0
            : transition.groups().stream()
                .flatMap(
                    group -> Stream.ofNullable(desired.deployment().groups().get(group.groupId())))
                .mapToLong(group -> group.revisions().getLast().epoch().activationTick())
                .max()
                .orElse(0);
    if (!transition.isDeferred()) {
      transition.rehearsedStreamIds().stream().filter(this::isRunning).forEach(streamIds::add);
      if (!predecessors.isEmpty() && !streamIds.isEmpty()) {
        addUpstream();
      }
    }
  }

  public Transition getTransition() {
    return transition;
  }

  /** Live values from before this tick lack the edits of an applied change. */
  public long getLastActivationTick() {
    return lastActivationTick;
  }

  public Set<Integer> getStreamIds() {
    return streamIds;
  }

  /**
   * Returns a predecessor that must be applied before the rehearsal starts. It alters a delayed
   * input upstream of new code, and a rehearsal has the live values of such inputs.
   */
  public Optional<Transition> findAwaitedPredecessor() {
    return Optional.ofNullable(awaited);
  }

  /**
   * Returns those of {@code regionStreamIds} from which no path leads to new code, a predecessor's
   * included.
   */
  public List<Integer> findDownstreamIds(List<Integer> regionStreamIds) {
    Set<Integer> downstreamIds = new TreeSet<>(regionStreamIds);
    Deque<Integer> frontier = new ArrayDeque<>();
    Stream.concat(Stream.of(transition), predecessors.stream())
        .flatMap(RehearsalScope::listRedefinitions)
        .forEach(edit -> frontier.add(edit.streamId()));
    while (!frontier.isEmpty()) {
      int streamId = frontier.pop();
      if (downstreamIds.remove(streamId)) {
        frontier.addAll(listInputIds(streamId));
      }
    }
    return List.copyOf(downstreamIds);
  }

  /** Returns the revision of a component in the epoch, or null if it does not run then. */
  @Nullable Revision findRevision(int streamId) {
    DeployedComponent component = overlap.components().get(streamId);
    List<Revision> revisions = component == null ? List.of() : component.revisions();
    for (int index = revisions.size() - 1; index >= 0; index--) {
      Revision revision = revisions.get(index);
      if (!excludedEpochs.contains(revision.epoch())) {
        return revision.definition() == null ? null : revision;
      }
    }
    return null;
  }

  /** Returns by sealed stream the producer of each delayed link that {@code isSelected} accepts. */
  Map<Integer, Integer> findLinks(Collection<GroupPlan> groups, IntPredicate isSelected) {
    Map<Integer, Integer> producerIdsByLink = new HashMap<>();
    for (GroupPlan group : groups) {
      for (DelayedLink link : listLinks(group)) {
        if (isSelected.test(link.producerStreamId())) {
          producerIdsByLink.put(link.sealedStreamId(), link.producerStreamId());
        }
      }
    }
    return producerIdsByLink;
  }

  private List<DelayedLink> listLinks(GroupPlan group) {
    for (GroupRevision revision : group.revisions().reversed()) {
      if (!excludedEpochs.contains(revision.epoch().number())) {
        return revision.delayedLinks();
      }
    }
    return List.of();
  }

  /** Adds the components whose outputs the predecessors alter, as far as they feed this scope. */
  private void addUpstream() {
    Map<Integer, Transition> causesByStream = new LinkedHashMap<>();
    for (Transition predecessor : predecessors) {
      predecessor.rehearsedStreamIds().forEach(id -> causesByStream.put(id, predecessor));
    }
    Map<Integer, Integer> alteredLinks =
        findLinks(transition.groups(), causesByStream::containsKey);
    // Without such a link, an altered output reaches this scope only through altered components.
    Predicate<Integer> isOnPath = id -> !alteredLinks.isEmpty() || causesByStream.containsKey(id);
    if (!alteredLinks.isEmpty()) {
      awaited =
          findUpstream(
                  listRedefinitions(transition).map(Transition.Edit::streamId).toList(),
                  Map.of(),
                  isOnPath)
              .stream()
              .filter(alteredLinks::containsKey)
              .map(linkId -> causesByStream.get(alteredLinks.get(linkId)))
              .findFirst()
              .orElse(null);
    }
    Set<Integer> ownLinkIds = findLinks(transition.groups(), streamIds::contains).keySet();
    if (!ownLinkIds.isEmpty()) {
      causesByStream.keySet().stream()
          .filter(id -> !Collections.disjoint(ownLinkIds, listInputIds(id)))
          .forEach(streamIds::add);
    }
    findUpstream(streamIds, alteredLinks, isOnPath).stream()
        .filter(causesByStream::containsKey)
        .forEach(streamIds::add);
  }

  /** Returns {@code firstIds} and the streams that they read, directly or through {@code links}. */
  private Set<Integer> findUpstream(
      Collection<Integer> firstIds, Map<Integer, Integer> links, Predicate<Integer> isOnPath) {
    Set<Integer> upstreamIds = new LinkedHashSet<>(firstIds);
    Deque<Integer> frontier = new ArrayDeque<>(firstIds);
    while (!frontier.isEmpty()) {
      for (Integer inputId : listInputIds(frontier.pop())) {
        Integer producerId = links.getOrDefault(inputId, inputId);
        if (isOnPath.test(producerId) && upstreamIds.add(producerId)) {
          frontier.add(producerId);
        }
      }
    }
    return upstreamIds;
  }

  private static Stream<Transition.Edit> listRedefinitions(Transition editing) {
    return editing.edits().stream()
        .filter(edit -> edit.revision() != null && !edit.isRewiredOnly());
  }

  private boolean isRunning(int streamId) {
    return !listInputIds(streamId).isEmpty();
  }

  /** Returns no input unless the component runs in the epoch. */
  List<Integer> listInputIds(int streamId) {
    Revision revision = findRevision(streamId);
    return revision == null ? List.of() : revision.inputStreamIds();
  }
}
