package io.bumpless.manager.assignment;

import io.bumpless.manager.assignment.EntryTable.Contribution;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.protocol.WorkerAssignment.SavedStatePlan;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.RouteEntry;
import io.bumpless.protocol.assignment.EntryKey;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the assignments of the workers, but for their fragments, in an {@link EntryTable}. */
final class WorkerEntries {
  private final EntryTable table = new EntryTable();
  private final List<String> workers;
  private Set<EntryKey> savedStateKeys = Set.of();

  WorkerEntries(List<String> workers) {
    this.workers = workers;
  }

  EntryTable getTable() {
    return table;
  }

  /** {@code isExported} is true if a gateway or another fragment reads the component. */
  void updateComponent(
      Layout layout,
      DeployedComponent component,
      int regionId,
      boolean isExported,
      StreamRoute route) {
    int streamId = component.streamId();
    Hosting hosting = component.hosting();
    Dispute dispute = component.trust().dispute();
    ComponentPlan plan =
        new ComponentPlan(
            streamId,
            hosting.hosts(),
            hosting.snapshotReplicas(),
            findSnapshotSource(layout.getDesired().deployment(), streamId),
            isExported,
            component.revisions(),
            /* cutTick= */ 0,
            /* baseSnapshot= */ null,
            component.trust().failures(),
            component.trust().disputes().restartGeneration(),
            component.trust().disputes().firstCutTick(),
            dispute == null ? null : dispute.createHalt(streamId));
    List<EntryKey> keys = new ArrayList<>();
    keys.add(Kind.REGION.createKey(regionId));
    keys.add(Kind.SCHEDULE.createKey(regionId));
    for (Revision revision : component.revisions()) {
      revision.inputStreamIds().forEach(inputId -> keys.add(Kind.ROUTE.createKey(inputId)));
      keys.add(Kind.EPOCH.createKey(0, revision.epoch()));
    }
    table.setContribution(
        Kind.COMPONENT.createKey(streamId),
        Contribution.createFor(
            hosting.getHolders(),
            List.of(
                new AssignmentEntry.ComponentEntry(regionId, plan),
                createCutEntry(layout, component),
                new RouteEntry(streamId, route)),
            keys));
  }

  void updateCut(Layout layout, DeployedComponent component) {
    table.replaceEntry(createCutEntry(layout, component));
  }

  void removeComponent(int streamId) {
    table.setContribution(Kind.COMPONENT.createKey(streamId), Contribution.NONE);
  }

  /** Provides the routes of the streams that a group publishes, or none if it is gone. */
  void updateGroup(int groupId, @Nullable GroupPlan group) {
    List<RouteEntry> routes = List.of();
    if (group != null) {
      StreamRoute route = StreamRoute.createUnvoted(group.gateways(), List.of());
      routes =
          Stream.concat(
                  Stream.of(groupId),
                  group.listDifferingRevisions().stream()
                      .flatMap(revision -> revision.getSealedStreamIds().stream()))
              .distinct()
              .map(streamId -> new RouteEntry(streamId, route))
              .toList();
    }
    table.setContribution(Kind.GROUP.createKey(groupId), Contribution.createUnsubscribed(routes));
  }

  void updateRegion(Layout layout, RegionSummary summary) {
    int regionId = summary.region().getId();
    table.setContribution(
        Kind.REGION.createKey(regionId),
        Contribution.createUnsubscribed(
            List.of(
                new AssignmentEntry.RegionEntry(regionId, summary.comparedTick()),
                new AssignmentEntry.ScheduleEntry(
                    regionId, layout.getCheckpointSchedule(summary.region())))));
  }

  void removeRegion(int regionId) {
    table.setContribution(Kind.REGION.createKey(regionId), Contribution.NONE);
  }

  void updateEpochs(Layout layout) {
    table.setContribution(
        Kind.EPOCH.createKey(0),
        Contribution.createUnsubscribed(
            layout.getOverlap().epochs().stream()
                .filter(epoch -> epoch.number() != 0)
                .map(AssignmentEntry.EpochEntry::new)
                .toList()));
  }

  void updateSavedStates(Layout layout) {
    Set<EntryKey> removedKeys = new HashSet<>(savedStateKeys);
    savedStateKeys = new HashSet<>();
    for (SavedStatePlan snapshot : layout.getSavedStates().listStoredSnapshots()) {
      AssignmentEntry entry = new AssignmentEntry.SavedStateEntry(snapshot);
      savedStateKeys.add(entry.getKey());
      removedKeys.remove(entry.getKey());
      table.setContribution(
          entry.getKey(), Contribution.createFor(snapshot.holders(), List.of(entry), List.of()));
    }
    removedKeys.forEach(key -> table.setContribution(key, Contribution.NONE));
  }

  /**
   * A worker's latest epoch is that of its own regions, so a change elsewhere sends it nothing.
   * Call it after all other updates.
   */
  void updatePrivateEntries(Layout layout, Collection<RegionSummary> regions, StepGraph steps) {
    workers.forEach(worker -> table.setContribution(worker, Contribution.NONE));
    Map<String, Long> latestEpochsByWorker = new HashMap<>();
    for (RegionSummary summary : regions) {
      for (String worker : table.listSubscribers(Kind.REGION.createKey(summary.region().getId()))) {
        latestEpochsByWorker.merge(worker, summary.latestEpoch(), Math::max);
      }
    }
    PreparationPlanner preparations = new PreparationPlanner(table, layout, steps);
    for (String worker : workers) {
      PreparationPlanner.Part part = preparations.getPart(worker);
      part.entries()
          .add(
              new AssignmentEntry.WorkerSettings(
                  layout.getDesired().getTiming(), latestEpochsByWorker.getOrDefault(worker, 0L)));
      table.setPrivateEntries(worker, part.entries());
      table.setContribution(worker, new Contribution(List.of(), List.of(worker), part.keys()));
    }
  }

  private static AssignmentEntry createCutEntry(Layout layout, DeployedComponent component) {
    return new AssignmentEntry.CutEntry(
        component.streamId(), component.cutTick(), layout.findBaseSnapshot(component));
  }

  /** Returns the host of a component that has one, without those that a change adds. */
  static @Nullable String findSnapshotSource(Deployment deployment, int streamId) {
    DeployedComponent applied = deployment.components().get(streamId);
    return applied != null && applied.hosting().hosts().size() == 1
        ? applied.hosting().hosts().getFirst()
        : null;
  }
}
