package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells whether a gateway waits for a quorum on an output of a component, or on one downstream of
 * it. If none does, gateways pass on later values while that output is disputed.
 */
final class GatewayReaders {
  private final Evidence evidence;
  private final Deployment deployment;
  private final NavigableSet<Long> activationTicks = new TreeSet<>(Set.of(0L));
  private final Map<Long, Set<Integer>> readIdsByActivationTick = new HashMap<>();
  private final Map<Integer, Long> linkEndTicksByStream = new HashMap<>();

  GatewayReaders(Evidence evidence) {
    this.evidence = evidence;
    deployment = evidence.layout.getDesired().deployment();
    for (GroupPlan group : deployment.groups().values()) {
      group.revisions().forEach(revision -> activationTicks.add(revision.epoch().activationTick()));
    }
  }

  /** The first {@code tick} of each epoch that is passed decides for that epoch. */
  boolean isRead(DeployedComponent component, long tick) {
    return !isSkipped(component, tick)
        && readIdsByActivationTick
            .computeIfAbsent(activationTicks.floor(tick), _ -> findReadStreamIds(tick))
            .contains(component.streamId());
  }

  /**
   * Returns true if a gateway has had a command or a delayed input that needed that step of {@code
   * component}. The fenced ends prove nothing, because a restarted gateway overestimates them.
   */
  boolean hasDeliveredStep(DeployedComponent component, long tick) {
    Stream<Integer> deliveredIds =
        streamCommandIds(tick).filter(streamId -> evidence.getCommandEndTick(streamId) > tick);
    return isSkipped(component, tick)
        || findUpstreamIds(deliveredIds, tick).contains(component.streamId());
  }

  /**
   * Returns true if another region may have read a value from after {@code tick} that depends on
   * that step of {@code component}, although a command still waits for it.
   */
  private boolean isSkipped(DeployedComponent component, long tick) {
    return linkEndTicksByStream.computeIfAbsent(component.streamId(), this::findLinkEndTick) > tick;
  }

  /**
   * Returns the end of the values that delayed inputs have taken from {@code streamId} or beyond.
   */
  private long findLinkEndTick(int streamId) {
    long endTick = 0;
    for (int producerId : deployment.components().keySet()) {
      long linkEndTick = evidence.getLinkEndTick(producerId);
      if (linkEndTick > endTick
          && findUpstreamIds(Stream.of(producerId), linkEndTick - 1).contains(streamId)) {
        endTick = linkEndTick;
      }
    }
    return endTick;
  }

  /** A link does not count, because it can skip ticks, and other regions do not wait for it. */
  private Set<Integer> findReadStreamIds(long tick) {
    return findUpstreamIds(streamCommandIds(tick), tick);
  }

  private Stream<Integer> streamCommandIds(long tick) {
    return deployment.groups().values().stream()
        .flatMap(
            group ->
                group.revisions().reversed().stream()
                    .filter(revision -> revision.epoch().activationTick() <= tick)
                    .limit(1))
        .flatMap(revision -> revision.substations().stream())
        .map(SubstationPlan::commandStreamId);
  }

  /** Returns the components of {@code streamIds}, and those upstream of them at {@code tick}. */
  private Set<Integer> findUpstreamIds(Stream<Integer> streamIds, long tick) {
    Deque<Integer> pendingIds = new ArrayDeque<>(streamIds.toList());
    Set<Integer> upstreamIds = new HashSet<>();
    while (!pendingIds.isEmpty()) {
      DeployedComponent component = deployment.components().get(pendingIds.remove());
      if (component != null && upstreamIds.add(component.streamId())) {
        WorkerAssignment.Revision revision = deployment.findRevisionAt(component, tick);
        if (revision != null) {
          pendingIds.addAll(revision.inputStreamIds());
        }
      }
    }
    return upstreamIds;
  }
}
