package io.bumpless.manager.assignment;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds, among the groups that a change switches in one region, one that feeds a component. */
final class UpstreamGroups {
  private final Deployment overlap;
  private final List<Integer> scopeIds;
  private final Map<Integer, Integer> groupIdsByStream;

  UpstreamGroups(Deployment overlap, Region region, List<Integer> scopeIds) {
    this.overlap = overlap;
    this.scopeIds = scopeIds;
    Set<Integer> ids = Set.copyOf(scopeIds);
    List<GroupPlan> scope =
        region.groups().stream().filter(group -> ids.contains(group.groupId())).toList();
    groupIdsByStream = scope.size() == 1 ? Map.of() : Region.indexSealedStreams(scope);
  }

  /**
   * Returns the group at which the first inputs of a component end in {@code epoch}. The result is
   * empty if the component does not run then, and the whole scope if that group is outside it.
   */
  List<Integer> findGroupIds(int streamId, long epoch) {
    Revision revision = findRevision(streamId, epoch);
    if (revision == null) {
      return List.of();
    }
    int inputId = streamId;
    for (; revision != null; revision = findRevision(inputId, epoch)) {
      inputId = revision.inputStreamIds().getFirst();
    }
    Integer groupId = groupIdsByStream.get(inputId);
    return groupId == null ? scopeIds : List.of(groupId);
  }

  private @Nullable Revision findRevision(int streamId, long epoch) {
    DeployedComponent component = overlap.components().get(streamId);
    if (component != null) {
      for (Revision revision : component.revisions().reversed()) {
        if (revision.epoch() <= epoch) {
          return revision.definition() == null ? null : revision;
        }
      }
    }
    return null;
  }
}
