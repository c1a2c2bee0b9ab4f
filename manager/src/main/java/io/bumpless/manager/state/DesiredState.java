package io.bumpless.manager.state;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.EndedGroup;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that nodes follow.
 *
 * @param version index of the log entry that last changed it
 * @param lastEpoch the highest epoch number used, also by a change that was rolled back
 * @param nextId the lowest unused stream or group identifier
 * @param endedGroups the latest retired or rolled-back groups, oldest first
 */
public record DesiredState(
    long version,
    Deployment deployment,
    @Nullable Transition transition,
    long lastEpoch,
    int nextId,
    List<EndedGroup> endedGroups,
    List<String> drainedNodes,
    SavedStates savedStates) {

  private static final int MAX_ENDED_GROUP_COUNT = 1_024;

  static final DesiredState EMPTY =
      new DesiredState(0, Deployment.EMPTY, null, 0, 1, List.of(), List.of(), SavedStates.EMPTY);

  /** Returns the deployment with the transition's revisions and hosts, not yet activated. */
  public Deployment createOverlap() {
    return transition == null
        ? deployment
        : deployment.merge(transition, Epoch.NOT_ACTIVATED, deployment.network());
  }

  public Timing getTiming() {
    return deployment.getEpoch().number() == 0 && transition != null
        ? transition.timing()
        : deployment.network().timing();
  }

  DesiredState withDeployment(long index, Deployment newDeployment) {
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
        transition,
        lastEpoch,
        nextId,
        keepLatest(ended),
        drainedNodes,
        savedStates);
  }

  DesiredState withTransition(long index, Transition newTransition) {
    return new DesiredState(
        index,
        deployment,
        newTransition,
        newTransition.epoch(),
        newTransition.nextId(),
        endedGroups,
        drainedNodes,
        savedStates);
  }

  DesiredState withoutTransition(long index) {
    return new DesiredState(
        index, deployment, null, lastEpoch, nextId, endedGroups, drainedNodes, savedStates);
  }

  /** Drops a transition that will never activate, which ends the groups that it added. */
  DesiredState withRollback(long index) {
    List<EndedGroup> ended = new ArrayList<>(endedGroups);
    for (GroupPlan group : transition == null ? List.<GroupPlan>of() : transition.groups()) {
      if (!deployment.groups().containsKey(group.groupId())) {
        ended.add(new EndedGroup(group.groupId(), group.gateways(), 0));
      }
    }
    return new DesiredState(
        index, deployment, null, lastEpoch, nextId, keepLatest(ended), drainedNodes, savedStates);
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
        transition,
        lastEpoch,
        nextId,
        endedGroups,
        List.copyOf(nodes),
        savedStates);
  }

  DesiredState withSavedStates(long index, SavedStates newSavedStates) {
    return new DesiredState(
        index,
        deployment,
        transition,
        lastEpoch,
        nextId,
        endedGroups,
        drainedNodes,
        newSavedStates);
  }

  private static List<EndedGroup> keepLatest(List<EndedGroup> groups) {
    return groups.stream().skip(Math.max(0, groups.size() - MAX_ENDED_GROUP_COUNT)).toList();
  }
}
