package io.bumpless.manager.state;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.model.plan.Replication;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Groups and components that any unretired revision connects. They checkpoint and replay together.
 */
public record Region(List<GroupPlan> groups, List<DeployedComponent> components) {

  /**
   * Returns the name of its oldest group that is not removed, since a new group can reuse a removed
   * one's name.
   */
  public String getName() {
    return groups.stream()
        .filter(group -> !isRemoved(group))
        .findFirst()
        .orElse(groups.getFirst())
        .name();
  }

  /** Returns true once a revision without substations has been activated. */
  public static boolean isRemoved(GroupPlan group) {
    GroupRevision newest = group.revisions().getLast();
    return newest.substations().isEmpty() && newest.epoch().activationTick() != Epoch.NOT_ACTIVATED;
  }

  public int getId() {
    return groups.getFirst().groupId();
  }

  /** Returns the dispute of one of its components, or null. */
  public @Nullable Dispute findDispute() {
    return components.stream()
        .map(component -> component.trust().dispute())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public boolean isPipelined() {
    // Neighbors mostly have the same hosts.
    List<Hosting> hostings = new ArrayList<>();
    for (DeployedComponent component : components) {
      if (hostings.isEmpty() || !component.hosting().hasSameReplicas(hostings.getLast())) {
        hostings.add(component.hosting());
      }
    }
    return Replication.isPipelined(
        hostings.stream()
            .map(
                hosting ->
                    new Replication.Replicas(
                        hosting.targets().size(), hosting.hosts(), hosting::getReplicaIndex))
            .toList());
  }

  /** Returns those of its groups that {@code transition} switches. */
  public List<Integer> findGroupIds(Transition transition) {
    Set<Integer> scopeIds =
        transition.groups().stream().map(GroupPlan::groupId).collect(Collectors.toSet());
    return groups.stream().map(GroupPlan::groupId).filter(scopeIds::contains).toList();
  }

  public long getCutTick() {
    return groups.stream().mapToLong(GroupPlan::cutTick).max().orElse(0);
  }

  public static List<Region> findAll(Deployment deployment) {
    Map<Integer, Integer> groupIdsByStream = indexSealedStreams(deployment.groups().values());
    DisjointSets sets = new DisjointSets();
    BiConsumer<Integer, Integer> connect =
        (id, streamId) -> {
          Integer groupId = groupIdsByStream.get(streamId);
          if (groupId != null || deployment.components().containsKey(streamId)) {
            sets.uniteSets(id, groupId == null ? streamId : groupId);
          }
        };
    for (GroupPlan group : deployment.groups().values()) {
      for (GroupRevision revision : group.listDifferingRevisions()) {
        revision
            .substations()
            .forEach(substation -> connect.accept(group.groupId(), substation.commandStreamId()));
      }
    }
    for (DeployedComponent component : deployment.components().values()) {
      for (WorkerAssignment.Revision revision : component.revisions()) {
        revision
            .inputStreamIds()
            .forEach(streamId -> connect.accept(component.streamId(), streamId));
      }
    }
    Map<Integer, Region> regions = new LinkedHashMap<>();
    IntFunction<Region> regionOf =
        id ->
            regions.computeIfAbsent(
                sets.findRoot(id), _ -> new Region(new ArrayList<>(), new ArrayList<>()));
    deployment.groups().forEach((id, group) -> regionOf.apply(id).groups().add(group));
    deployment
        .components()
        .forEach((id, component) -> regionOf.apply(id).components().add(component));
    return List.copyOf(regions.values());
  }

  /** Returns the identifier of the group that publishes each sealed stream, in any revision. */
  public static Map<Integer, Integer> indexSealedStreams(Collection<GroupPlan> groups) {
    Map<Integer, Integer> groupIdsByStream = new HashMap<>();
    for (GroupPlan group : groups) {
      for (GroupRevision revision : group.listDifferingRevisions()) {
        revision
            .getSealedStreamIds()
            .forEach(streamId -> groupIdsByStream.put(streamId, group.groupId()));
      }
    }
    return groupIdsByStream;
  }
}
