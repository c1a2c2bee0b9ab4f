package io.bumpless.manager.state;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Numbers the transitions in flight. An epoch is the running network with every transition up to it
 * that shares a group, and that never changes. So whenever a transition leaves its position, those
 * behind it get new numbers, and are rehearsed again. Their old numbers never activate, and a node
 * with an old assignment steps no tick of a new one.
 *
 * <p>A slow or held transition is deferred: its provisional number follows all others, so that it
 * keeps its loaded code and its states while they overtake it.
 */
final class TransitionOrder {
  private final Deployment deployment;
  private final List<Transition> numbered = new ArrayList<>();
  private final List<Transition> deferred = new ArrayList<>();
  private long lastEpoch;

  TransitionOrder(DesiredState desired) {
    deployment = desired.deployment();
    lastEpoch = desired.lastEpoch();
    desired.transitions().forEach(each -> (each.isDeferred() ? deferred : numbered).add(each));
  }

  /** Returns true if {@code earlier} must be committed and applied no later than {@code later}. */
  static boolean isPredecessor(Transition earlier, Transition later) {
    return earlier.epoch() < later.epoch()
        && earlier.scope() != null
        && later.scope() != null
        && earlier.sharesGroupWith(later);
  }

  /** Gives {@code transition} the next number. */
  void append(Transition transition) {
    numbered.add(rebase(transition, ++lastEpoch, numbered, deployment));
  }

  /** Takes {@code transition}, which must be uncommitted, out of the order. */
  void remove(Transition transition) {
    List<Transition> removed = new ArrayList<>(List.of(transition));
    for (Transition other : numbered) {
      if (removed.stream().anyMatch(earlier -> isPredecessor(earlier, other))) {
        removed.add(other);
      }
    }
    Set<Long> removedEpochs = removed.stream().map(Transition::epoch).collect(Collectors.toSet());
    numbered.removeIf(other -> removedEpochs.contains(other.epoch()));
    deferred.removeIf(other -> removedEpochs.contains(other.epoch()));
    removed.stream().skip(1).forEach(this::append);
  }

  void defer(Transition transition) {
    remove(transition);
    deferred.add(transition);
    deferred.sort(Comparator.comparingLong(Transition::preparedEpoch));
  }

  void resume(Transition transition) {
    remove(transition);
    append(transition);
  }

  long getLastEpoch() {
    return lastEpoch;
  }

  /** Returns the transitions by ascending epoch. */
  List<Transition> listTransitions() {
    List<Transition> transitions = new ArrayList<>(numbered);
    for (Transition transition : deferred) {
      long epoch = Epoch.FIRST_PROVISIONAL_NUMBER + transition.preparedEpoch();
      transitions.add(rebase(transition, epoch, transitions, deployment));
    }
    return List.copyOf(transitions);
  }

  /**
   * Returns {@code transition} as the successor of {@code earlier}. It switches the groups that
   * they connect to its regions too, leaves their groups as they make them, and rehearses the
   * consumers that they add.
   */
  static Transition rebase(
      Transition transition, long epoch, List<Transition> earlier, Deployment deployment) {
    Transition.Scope scope = transition.scope();
    if (scope == null) {
      return transition;
    }
    Set<Integer> groupIds = new LinkedHashSet<>(scope.groupIds());
    List<Integer> rehearsedIds = transition.rehearsedStreamIds();
    Map<Integer, GroupPlan> editedGroups = new HashMap<>();
    for (Transition other : earlier) {
      Transition.Scope otherScope = other.scope();
      if (otherScope != null && otherScope.isRewiring()) {
        other.listEditedGroups().forEach(group -> editedGroups.put(group.groupId(), group));
        if (!Collections.disjoint(groupIds, otherScope.groupIds())) {
          groupIds.addAll(otherScope.groupIds());
          rehearsedIds = addNewConsumers(rehearsedIds, other);
        }
      }
    }
    transition.listEditedGroups().forEach(group -> editedGroups.put(group.groupId(), group));
    List<GroupPlan> groups = new ArrayList<>();
    for (Integer groupId : groupIds) {
      GroupPlan group = editedGroups.getOrDefault(groupId, deployment.groups().get(groupId));
      if (group != null
          && (!group.revisions().getLast().substations().isEmpty()
              || scope.editedGroupIds().contains(groupId))) {
        GroupRevision revision =
            group
                .revisions()
                .getLast()
                .withEpoch(new Epoch(epoch, Epoch.NOT_ACTIVATED))
                .mapRates(rates -> rates.renumberEpoch(transition.epoch(), epoch));
        groups.add(group.withRevisions(group.name(), 0, List.of(revision)));
      }
    }
    return transition.rebase(
        epoch,
        new Transition.Scope(List.copyOf(groupIds), scope.editedGroupIds(), scope.isRewiring()),
        List.copyOf(groups),
        rehearsedIds);
  }

  /** Adds what {@code other} rehearses if one of its revisions reads one of {@code streamIds}. */
  private static List<Integer> addNewConsumers(List<Integer> streamIds, Transition other) {
    Set<Integer> extendedIds = new LinkedHashSet<>(streamIds);
    boolean isRead =
        other.edits().stream()
            .flatMap(edit -> Stream.ofNullable(edit.revision()))
            .anyMatch(revision -> !Collections.disjoint(extendedIds, revision.inputStreamIds()));
    return isRead && extendedIds.addAll(other.rehearsedStreamIds())
        ? List.copyOf(extendedIds)
        : streamIds;
  }
}
