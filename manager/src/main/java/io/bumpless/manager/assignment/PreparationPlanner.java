package io.bumpless.manager.assignment;

import io.bumpless.manager.cluster.DelayedChecks;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.RehearsalScope;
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
import java.util.TreeSet;

/**
 * Plans what each worker does for the transitions that are in flight. A worker that neither
 * rehearses nor switches anything takes no part: it learns only that the epoch exists.
 */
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
  PreparationPlanner(EntryTable table, Layout layout, StepGraph steps) {
    this.table = table;
    regions = layout.getRegionMap();
    overlap = regions.getDeployment();
    Map<Integer, List<DelayedCheck>> checksByRegion = new TreeMap<>();
    for (RehearsalScope scope : layout.getRehearsalScopes()) {
      // Without an entry, no worker reports the epoch as prepared.
      if (scope.findAwaitedPredecessor().isEmpty()) {
        addTransition(scope);
        for (DelayedCheck check :
            new DelayedChecks(scope, overlap, steps::getConsumerIds).getChecks()) {
          checksByRegion
              .computeIfAbsent(regions.getRegion(check.streamId()).getId(), _ -> new ArrayList<>())
              .add(check);
        }
      }
    }
    checksByRegion.forEach(this::addChecks);
  }

  Part getPart(String worker) {
    return partsByWorker.computeIfAbsent(worker, _ -> new Part());
  }

  private void addTransition(RehearsalScope scope) {
    Map<Integer, List<Integer>> rehearsedIdsByRegion = new TreeMap<>();
    for (var group : scope.getTransition().groups()) {
      rehearsedIdsByRegion.put(regions.getRegion(group.groupId()).getId(), new ArrayList<>());
    }
    for (int streamId : scope.getStreamIds()) {
      Region region = regions.findRegion(streamId);
      if (region != null) {
        rehearsedIdsByRegion.getOrDefault(region.getId(), new ArrayList<>()).add(streamId);
      }
    }
    rehearsedIdsByRegion.forEach(
        (regionId, streamIds) -> addRegion(scope, regions.getRegion(regionId), streamIds));
  }

  private void addRegion(RehearsalScope scope, Region region, List<Integer> rehearsedIds) {
    Transition transition = scope.getTransition();
    long epoch = transition.epoch();
    List<Integer> groupIds = region.findGroupIds(transition);
    Map<String, List<Integer>> rehearsedIdsByWorker = groupByReader(rehearsedIds);
    Map<String, List<Integer>> downstreamIdsByWorker =
        groupByReader(scope.findDownstreamIds(rehearsedIds));
    Map<String, Set<Integer>> groupIdsByWorker =
        chooseGroups(transition, region, groupIds, rehearsedIdsByWorker);
    groupIdsByWorker.forEach(
        (worker, chosenIds) -> {
          Set<Integer> watchedIds = transition.isDeferred() ? Set.of() : chosenIds;
          Part part = getPart(worker);
          part.entries()
              .add(
                  new AssignmentEntry.PreparationEntry(
                      region.getId(),
                      new Preparation(
                          epoch,
                          List.copyOf(watchedIds),
                          rehearsedIdsByWorker.getOrDefault(worker, List.of()),
                          downstreamIdsByWorker.getOrDefault(worker, List.of()),
                          scope.getLastActivationTick())));
          part.keys().add(Kind.EPOCH.createKey(0, epoch));
          watchedIds.forEach(groupId -> part.keys().add(Kind.ROUTE.createKey(groupId)));
        });
  }

  /**
   * Returns the groups from which each worker that takes part learns the activation tick. One group
   * upstream of each revision suffices, because that revision steps no tick without it.
   */
  private Map<String, Set<Integer>> chooseGroups(
      Transition transition,
      Region region,
      List<Integer> groupIds,
      Map<String, List<Integer>> rehearsedIdsByWorker) {
    long epoch = transition.epoch();
    UpstreamGroups upstream = new UpstreamGroups(overlap, region, groupIds);
    Map<String, Set<Integer>> groupIdsByWorker = new HashMap<>();
    for (Transition.Edit edit : transition.edits()) {
      if (edit.revision() != null && regions.getRegion(edit.streamId()).getId() == region.getId()) {
        for (String worker : overlap.getComponent(edit.streamId()).hosting().getHolders()) {
          Set<Integer> chosenIds = groupIdsByWorker.computeIfAbsent(worker, _ -> new TreeSet<>());
          chosenIds.addAll(upstream.findGroupIds(edit.streamId(), epoch - 1));
          chosenIds.addAll(upstream.findGroupIds(edit.streamId(), epoch));
        }
      }
    }
    // An edit elsewhere can end a fragment too, by postponing a step or splitting the region.
    for (String worker : table.listSubscribers(Kind.EPOCH.createKey(0, epoch))) {
      if (table.isSubscribed(worker, Kind.REGION.createKey(region.getId()))) {
        groupIdsByWorker.computeIfAbsent(worker, _ -> new TreeSet<>(groupIds));
      }
    }
    rehearsedIdsByWorker.forEach(
        (worker, streamIds) ->
            groupIdsByWorker.computeIfAbsent(
                worker, _ -> new TreeSet<>(upstream.findGroupIds(streamIds.getFirst(), epoch))));
    return groupIdsByWorker;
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
