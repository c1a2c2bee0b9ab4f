package io.bumpless.manager.assignment;

import io.bumpless.manager.cluster.DelayedChecks;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.RegionMap;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.WorkerAssignment.DelayedCheck;
import io.bumpless.protocol.WorkerAssignment.Preparation;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.EntryKey;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Plans what each worker does for the transitions that are in flight. */
final class PreparationPlanner {
  /** The entries that only one worker has, and the shared ones that those name. */
  record Part(List<AssignmentEntry> entries, List<EntryKey> keys) {
    Part() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private final EntryTable table;
  private final RegionMap regions;
  private final Deployment overlap;
  private final Map<String, Part> partsByWorker = new HashMap<>();

  /** {@code table} must have the subscriptions of components and fragments, and no others. */
  PreparationPlanner(EntryTable table, RegionMap regions, List<Transition> transitions) {
    this.table = table;
    this.regions = regions;
    overlap = regions.getDeployment();
    if (!transitions.isEmpty()) {
      transitions.forEach(this::addTransition);
      DelayedChecks checks = new DelayedChecks(transitions, overlap);
      regions.getRegions().forEach(region -> addChecks(region.getId(), checks.planChecks(region)));
    }
  }

  Part getPart(String worker) {
    return partsByWorker.computeIfAbsent(worker, _ -> new Part());
  }

  private void addTransition(Transition transition) {
    Map<Integer, List<Integer>> rehearsedIdsByRegion = new TreeMap<>();
    for (var group : transition.groups()) {
      rehearsedIdsByRegion.put(regions.getRegion(group.groupId()).getId(), new ArrayList<>());
    }
    for (int streamId : transition.rehearsedStreamIds()) {
      Region region = regions.findRegion(streamId);
      if (region != null) {
        rehearsedIdsByRegion.getOrDefault(region.getId(), new ArrayList<>()).add(streamId);
      }
    }
    rehearsedIdsByRegion.forEach(
        (regionId, streamIds) -> addRegion(transition, regions.getRegion(regionId), streamIds));
  }

  private void addRegion(Transition transition, Region region, List<Integer> rehearsedIds) {
    long epoch = transition.epoch();
    List<Integer> groupIds = region.findGroupIds(epoch);
    if (groupIds.isEmpty()) {
      return;
    }
    Map<String, List<Integer>> rehearsedIdsByWorker = groupByReader(rehearsedIds);
    Map<String, List<Integer>> downstreamIdsByWorker =
        groupByReader(transition.findDownstreamIds(overlap, Set.copyOf(rehearsedIds)));
    for (String worker : table.listSubscribers(Kind.REGION.createKey(region.getId()))) {
      Part part = getPart(worker);
      part.entries()
          .add(
              new AssignmentEntry.PreparationEntry(
                  region.getId(),
                  new Preparation(
                      epoch,
                      groupIds,
                      rehearsedIdsByWorker.getOrDefault(worker, List.of()),
                      downstreamIdsByWorker.getOrDefault(worker, List.of()))));
      part.keys().add(Kind.EPOCH.createKey(0, epoch));
      groupIds.forEach(groupId -> part.keys().add(Kind.ROUTE.createKey(groupId)));
    }
  }

  /** Returns for each worker those of {@code streamIds} that it holds or reads. */
  private Map<String, List<Integer>> groupByReader(List<Integer> streamIds) {
    Map<String, List<Integer>> streamIdsByWorker = new HashMap<>();
    for (int streamId : streamIds) {
      for (String worker : table.listSubscribers(Kind.ROUTE.createKey(streamId))) {
        streamIdsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(streamId);
      }
    }
    return streamIdsByWorker;
  }

  private void addChecks(int regionId, List<DelayedCheck> checks) {
    Map<String, List<DelayedCheck>> checksByWorker = new HashMap<>();
    for (DelayedCheck check : checks) {
      for (String worker : overlap.getComponent(check.streamId()).hosting().getHolders()) {
        checksByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(check);
        List<EntryKey> keys = getPart(worker).keys();
        check.producerIdsByInput().values().forEach(id -> keys.add(Kind.ROUTE.createKey(id)));
      }
    }
    checksByWorker.forEach(
        (worker, held) ->
            getPart(worker).entries().add(new AssignmentEntry.DelayedChecksEntry(regionId, held)));
  }
}
