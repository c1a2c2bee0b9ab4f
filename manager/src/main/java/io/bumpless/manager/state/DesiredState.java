package io.bumpless.manager.state;

import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.EndedGroup;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.api.RestoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that nodes follow.
 *
 * @param version index of the log entry that last changed it
 * @param transitions the changes in flight, by ascending epoch; see {@link TransitionOrder}
 * @param lastEpoch the highest epoch number used, also by a change that was rolled back
 * @param nextId the lowest unused stream or group identifier
 * @param endedGroups the latest retired or rolled-back groups, oldest first
 */
public record DesiredState(
    long version,
    Deployment deployment,
    List<Transition> transitions,
    long lastEpoch,
    int nextId,
    List<EndedGroup> endedGroups,
    List<String> drainedNodes,
    SavedStates savedStates) {

  private static final int MAX_ENDED_GROUP_COUNT = 1_024;

  public static final DesiredState EMPTY =
      new DesiredState(
          0, Deployment.EMPTY, List.of(), 0, 1, List.of(), List.of(), SavedStates.EMPTY);

  /** Returns the deployment with the revisions and hosts of every transition, not yet activated. */
  public Deployment createOverlap() {
    return createOverlap(RegionMap.EMPTY);
  }

  /** Like the other overload, but faster for a move if {@code similar} has the same edges. */
  public Deployment createOverlap(RegionMap similar) {
    Deployment overlap = deployment;
    for (Transition transition : transitions) {
      overlap =
          mergeTransition(overlap, transition, Epoch.NOT_ACTIVATED, deployment.network(), similar);
    }
    return overlap;
  }

  /** Like {@link #createOverlap}, as if {@code transition} were the only one. */
  public Deployment createOverlapWith(Transition transition) {
    return mergeTransition(
        deployment,
        TransitionOrder.rebase(transition, transition.epoch(), List.of(), deployment),
        Epoch.NOT_ACTIVATED,
        deployment.network(),
        RegionMap.EMPTY);
  }

  /** Returns the unapplied transitions that the epoch of {@code transition} includes. */
  public List<Transition> listPredecessors(Transition transition) {
    return transitions.stream()
        .filter(other -> TransitionOrder.isPredecessor(other, transition))
        .toList();
  }

  /** Returns the transitions that cannot be committed before {@code transition}. */
  public List<Transition> listSuccessors(Transition transition) {
    return transitions.stream()
        .filter(other -> !other.isDeferred() && TransitionOrder.isPredecessor(transition, other))
        .toList();
  }

  public @Nullable Transition findTransition(String changeId) {
    return transitions.stream()
        .filter(candidate -> candidate.changeId().equals(changeId))
        .findFirst()
        .orElse(null);
  }

  /** Returns the request by which {@code changeId} restores a backup, if it does. */
  public Optional<RestoreRequest> findRestore(String changeId) {
    return Optional.ofNullable(savedStates.restore())
        .filter(
            restore -> restore.changeId().equals(changeId) && deployment.getEpoch().number() == 0);
  }

  /** Returns the gateways that keep the history of a running or ended group. */
  public Optional<List<String>> findGroupHosts(int groupId) {
    return Optional.ofNullable(deployment.groups().get(groupId))
        .map(GroupPlan::gateways)
        .or(
            () ->
                endedGroups.stream()
                    .filter(group -> group.groupId() == groupId)
                    .findFirst()
                    .map(EndedGroup::gateways));
  }

  public Timing getTiming() {
    return deployment.getEpoch().number() == 0 && !transitions.isEmpty()
        ? transitions.getFirst().timing()
        : deployment.network().timing();
  }

  public DesiredState withDeployment(long index, Deployment newDeployment) {
    List<EndedGroup> ended = new ArrayList<>(endedGroups);
    for (GroupPlan group : deployment.groups().values()) {
      if (!newDeployment.groups().containsKey(group.groupId())) {
        long removalTick = group.revisions().getLast().epoch().activationTick();
        ended.add(new EndedGroup(group.groupId(), group.gateways(), removalTick));
      }
    }
    return new DesiredState(
        index,
        newDeployment,
        transitions,
        lastEpoch,
        nextId,
        keepLatest(ended),
        drainedNodes,
        savedStates);
  }

  DesiredState withEndedGroupHosts(long index, int groupId, List<String> gateways) {
    List<EndedGroup> ended = new ArrayList<>(endedGroups);
    ended.replaceAll(
        group ->
            group.groupId() == groupId
                ? new EndedGroup(groupId, gateways, group.endTick())
                : group);
    return new DesiredState(
        index,
        deployment,
        transitions,
        lastEpoch,
        nextId,
        List.copyOf(ended),
        drainedNodes,
        savedStates);
  }

  DesiredState withMaintenance(long index, LogEntry.Maintain maintain) {
    Map<Integer, Hosting> replaced = maintain.replacedHostings();
    Map<Integer, Hosting> hostings =
        (replaced == null || deployment.hasHostings(replaced)) ? maintain.hostings() : Map.of();
    Deployment maintained = deployment.withHostings(hostings).withCuts(maintain.cuts());
    return withDeployment(index, maintained)
        .withSavedStates(index, savedStates.withSnapshots(maintain.savedSnapshots()));
  }

  /** Adds a transition that was planned for the deployment alone, behind all numbered ones. */
  DesiredState withTransition(long index, LogEntry.Prepare prepare) {
    Transition transition = prepare.transition();
    return new DesiredState(
            version,
            deployment,
            transitions,
            lastEpoch,
            transition.nextId(),
            endedGroups,
            drainedNodes,
            savedStates.withPreparation(prepare, this))
        .withOrder(index, endedGroups, order -> order.append(transition));
  }

  /** Puts {@code replacement} in the position of the transition with the same epoch. */
  public DesiredState replaceTransition(long index, Transition replacement) {
    return new DesiredState(
        index,
        deployment,
        transitions.stream()
            .map(each -> each.epoch() == replacement.epoch() ? replacement : each)
            .toList(),
        lastEpoch,
        nextId,
        endedGroups,
        drainedNodes,
        savedStates);
  }

  /** Lets the successors of the uncommitted {@code transition} go first. */
  DesiredState withDeferral(long index, Transition transition) {
    return withOrder(index, endedGroups, order -> order.defer(transition));
  }

  /** Numbers the deferred {@code transition} again. */
  DesiredState withResumption(long index, Transition transition) {
    return withOrder(index, endedGroups, order -> order.resume(transition));
  }

  /**
   * Merges an activated transition into the deployment. If a concurrent one has overtaken it, their
   * combination gets an epoch number of its own, so that the newest epoch rises with every applied
   * change.
   */
  DesiredState withActivation(
      long index, Transition transition, LogEntry.Apply apply, Network network) {
    long tick = apply.epoch().activationTick();
    Epoch newest = deployment.getEpoch();
    Deployment merged = mergeTransition(deployment, transition, tick, network, RegionMap.EMPTY);
    if (transition.epoch() < newest.number() || tick < newest.activationTick()) {
      merged = merged.withEpoch(new Epoch(lastEpoch + 1, Math.max(tick, newest.activationTick())));
    }
    return new DesiredState(
        index,
        merged,
        listOthers(transition),
        Math.max(lastEpoch, merged.getEpoch().number()),
        nextId,
        endedGroups,
        drainedNodes,
        savedStates.withActivation(transition.changeId()));
  }

  /** Drops a transition that will never activate, which ends the groups that it added. */
  DesiredState withRollback(long index, Transition transition) {
    List<EndedGroup> ended = new ArrayList<>(endedGroups);
    for (GroupPlan group : transition.listEditedGroups()) {
      if (!deployment.groups().containsKey(group.groupId())) {
        ended.add(new EndedGroup(group.groupId(), group.gateways(), 0));
      }
    }
    return withOrder(index, keepLatest(ended), order -> order.remove(transition));
  }

  private DesiredState withOrder(
      long index, List<EndedGroup> ended, Consumer<TransitionOrder> edit) {
    TransitionOrder order = new TransitionOrder(this);
    edit.accept(order);
    List<Transition> ordered = order.listTransitions();
    return new DesiredState(
        index,
        deployment,
        ordered,
        order.getLastEpoch(),
        nextId,
        ended,
        drainedNodes,
        savedStates.withPendingEpochs(ordered));
  }

  DesiredState withDrained(long index, String node, boolean isDrained) {
    List<String> nodes = new ArrayList<>(drainedNodes);
    nodes.remove(node);
    if (isDrained) {
      nodes.add(node);
    }
    return new DesiredState(
        index,
        deployment,
        transitions,
        lastEpoch,
        nextId,
        endedGroups,
        List.copyOf(nodes),
        savedStates);
  }

  public DesiredState withSavedStates(long index, SavedStates newSavedStates) {
    return new DesiredState(
        index,
        deployment,
        transitions,
        lastEpoch,
        nextId,
        endedGroups,
        drainedNodes,
        newSavedStates);
  }

  private Deployment mergeTransition(
      Deployment base,
      Transition transition,
      long activationTick,
      Network network,
      RegionMap similar) {
    Deployment merged = base.merge(transition, activationTick, network, similar);
    return findRestore(transition.changeId())
        .map(restore -> merged.withFailedComponents(Set.copyOf(restore.failedComponents())))
        .orElse(merged);
  }

  private List<Transition> listOthers(Transition excluded) {
    return transitions.stream().filter(other -> other.epoch() != excluded.epoch()).toList();
  }

  private static List<EndedGroup> keepLatest(List<EndedGroup> groups) {
    return groups.stream().skip(Math.max(0, groups.size() - MAX_ENDED_GROUP_COUNT)).toList();
  }
}
