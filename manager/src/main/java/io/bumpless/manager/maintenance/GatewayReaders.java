package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells whether a gateway votes on an output of a component, or on one downstream of it. If none
 * does, no barrier withholds a later epoch's values while that output is disputed.
 */
final class GatewayReaders {
  private final Deployment deployment;
  private final NavigableSet<Long> activationTicks = new TreeSet<>(Set.of(0L));
  private final Map<Long, Set<Integer>> readIdsByActivationTick = new HashMap<>();

  GatewayReaders(Deployment deployment) {
    this.deployment = deployment;
    for (GroupPlan group : deployment.groups().values()) {
      group.revisions().forEach(revision -> activationTicks.add(revision.epoch().activationTick()));
    }
  }

  boolean isRead(DeployedComponent component, long tick) {
    return readIdsByActivationTick
        .computeIfAbsent(activationTicks.floor(tick), _ -> findReadStreamIds(tick))
        .contains(component.streamId());
  }

  private Set<Integer> findReadStreamIds(long tick) {
    Deque<Integer> pendingIds = new ArrayDeque<>();
    for (GroupPlan group : deployment.groups().values()) {
      group.revisions().reversed().stream()
          .filter(revision -> revision.epoch().activationTick() <= tick)
          .findFirst()
          .ifPresent(revision -> addStreamIds(revision, pendingIds));
    }
    Set<Integer> readIds = new HashSet<>();
    while (!pendingIds.isEmpty()) {
      DeployedComponent component = deployment.components().get(pendingIds.remove());
      if (component != null && readIds.add(component.streamId())) {
        WorkerAssignment.Revision revision = deployment.findRevisionAt(component, tick);
        if (revision != null) {
          pendingIds.addAll(revision.inputStreamIds());
        }
      }
    }
    return readIds;
  }

  /** No barrier waits for the link of a removed producer. */
  private void addStreamIds(GroupRevision revision, Deque<Integer> streamIds) {
    revision.substations().forEach(substation -> streamIds.add(substation.commandStreamId()));
    for (DelayedLink link : revision.delayedLinks()) {
      DeployedComponent producer = deployment.components().get(link.producerStreamId());
      if (producer != null && !producer.isRemoved()) {
        streamIds.add(producer.streamId());
      }
    }
  }
}
