package io.bumpless.protocol.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.RegionPlan;
import io.bumpless.protocol.assignment.AssignmentEntry.ComponentEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.CutEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.DelayedChecksEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.EpochEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.FragmentEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.PreparationEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.RegionEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.RouteEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.SavedStateEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.ScheduleEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.WorkerSettings;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins the entries of a worker. */
public final class WorkerAssembler extends Assembler<WorkerAssignment> {
  /** The lists of one region. */
  private static final class RegionLists {
    final SortedValues<ComponentPlan> components = new SortedValues<>();
    final SortedValues<WorkerAssignment.FragmentPlan> fragments = new SortedValues<>();
    final SortedValues<WorkerAssignment.Preparation> preparations = new SortedValues<>();
  }

  private final SortedValues<Epoch> epochs = new SortedValues<>();
  private final SortedValues<RegionPlan> regions = new SortedValues<>();
  private final SortedValues<WorkerAssignment.SavedStatePlan> savedStates = new SortedValues<>();
  private final RouteTable routes = new RouteTable();
  private final Map<Integer, RegionLists> listsByRegion = new HashMap<>();
  private final Set<Integer> changedStreamIds = new HashSet<>();
  private final Set<Integer> changedRegionIds = new HashSet<>();

  /** Returns entries that join to {@code assignment}, but for the order of its lists. */
  public static List<AssignmentEntry> splitAssignment(WorkerAssignment assignment) {
    List<AssignmentEntry> entries = new ArrayList<>();
    entries.add(new WorkerSettings(assignment.timing(), assignment.latestEpoch()));
    assignment.epochs().forEach(epoch -> entries.add(new EpochEntry(epoch)));
    for (RegionPlan region : assignment.regions()) {
      int id = region.regionId();
      entries.add(new RegionEntry(id, region.comparedTick()));
      entries.add(new ScheduleEntry(id, region.checkpoints()));
      for (ComponentPlan plan : region.components()) {
        entries.add(new ComponentEntry(id, plan.withCut(0, null)));
        entries.add(new CutEntry(plan.streamId(), plan.cutTick(), plan.baseSnapshot()));
      }
      region.fragments().forEach(plan -> entries.add(new FragmentEntry(id, plan)));
      region.preparations().forEach(plan -> entries.add(new PreparationEntry(id, plan)));
      entries.add(new DelayedChecksEntry(id, region.delayedChecks()));
    }
    entries.addAll(RouteTable.splitRoutes(assignment.routes()));
    assignment.savedStates().forEach(snapshot -> entries.add(new SavedStateEntry(snapshot)));
    return entries;
  }

  @Override
  public WorkerAssignment buildAssignment() {
    changedStreamIds.forEach(this::joinComponent);
    changedStreamIds.clear();
    for (int regionId : changedRegionIds) {
      regions.setValue(Kind.REGION.createKey(regionId), joinRegion(regionId));
    }
    changedRegionIds.clear();
    WorkerSettings settings =
        requireNonNull(findEntry(WorkerSettings.class, Kind.WORKER_SETTINGS.createKey(0)));
    return new WorkerAssignment(
        settings.timing(),
        settings.latestEpoch(),
        epochs.getValues(),
        regions.getValues(),
        routes.getAllRoutes(),
        savedStates.getValues());
  }

  @Override
  void indexEntry(AssignmentEntry entry, boolean isAdded) {
    EntryKey key = entry.getKey();
    switch (entry) {
      case WorkerSettings _ -> {}
      case EpochEntry(Epoch epoch) -> epochs.setValue(key, isAdded ? epoch : null);
      case SavedStateEntry(var snapshot) -> savedStates.setValue(key, isAdded ? snapshot : null);
      case RouteEntry route -> routes.indexEntry(route, isAdded);
      case RegionEntry _, ScheduleEntry _, DelayedChecksEntry _ -> changedRegionIds.add(key.id());
      case CutEntry _ -> changedStreamIds.add(key.id());
      case ComponentEntry component -> {
        editRegion(component.regionId()).components.setValue(key, null);
        changedStreamIds.add(key.id());
      }
      case FragmentEntry(int regionId, var plan) ->
          editRegion(regionId).fragments.setValue(key, isAdded ? plan : null);
      case PreparationEntry(int regionId, var preparation) ->
          editRegion(regionId).preparations.setValue(key, isAdded ? preparation : null);
      default -> throw new IllegalArgumentException("a worker has no entry with key=" + key);
    }
  }

  private RegionLists editRegion(int regionId) {
    changedRegionIds.add(regionId);
    return listsByRegion.computeIfAbsent(regionId, _ -> new RegionLists());
  }

  private void joinComponent(int streamId) {
    ComponentEntry component = findEntry(ComponentEntry.class, Kind.COMPONENT.createKey(streamId));
    if (component != null) {
      CutEntry cut = requireNonNull(findEntry(CutEntry.class, Kind.CUT.createKey(streamId)));
      editRegion(component.regionId())
          .components
          .setValue(component.getKey(), component.plan().withCut(cut.tick(), cut.baseSnapshot()));
    }
  }

  private @Nullable RegionPlan joinRegion(int regionId) {
    RegionEntry region = findEntry(RegionEntry.class, Kind.REGION.createKey(regionId));
    if (region == null) {
      listsByRegion.remove(regionId);
      return null;
    }
    RegionLists lists = listsByRegion.computeIfAbsent(regionId, _ -> new RegionLists());
    DelayedChecksEntry checks =
        findEntry(DelayedChecksEntry.class, Kind.DELAYED_CHECKS.createKey(regionId));
    return new RegionPlan(
        regionId,
        requireNonNull(findEntry(ScheduleEntry.class, Kind.SCHEDULE.createKey(regionId)))
            .schedule(),
        region.comparedTick(),
        lists.components.getValues(),
        lists.fragments.getValues(),
        lists.preparations.getValues(),
        checks == null ? List.of() : checks.checks());
  }
}
