package io.bumpless.worker.region;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.stream.RouteIndex;
import io.bumpless.worker.rehearsal.PreparationPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.collections.IntHashSet;

/**
 * An assignment with its difference from the previous one. It is computed off the event loop, whose
 * work is then proportional to that difference.
 */
public final class AssignmentUpdate {
  /** Compares each assignment with the last. Call it from one thread, in their order. */
  public static final class Factory {
    private final String worker;
    private RouteIndex routes = new RouteIndex(List.of());
    private Set<Epoch> epochs = Set.of();
    private Map<Integer, IndexedPlan> indexesByRegion = Map.of();
    private Map<Long, PreparationPlan> preparationsByEpoch = Map.of();

    public Factory(String worker) {
      this.worker = worker;
    }

    public AssignmentUpdate createUpdate(WorkerAssignment assignment, RouteIndex newRoutes) {
      Set<Long> activatedEpochs =
          assignment.epochs().stream()
              .filter(epoch -> epoch.activationTick() != Epoch.NOT_ACTIVATED)
              .filter(epoch -> !epochs.contains(epoch))
              .map(Epoch::number)
              .collect(Collectors.toSet());
      List<RegionUpdate> updates =
          compareRegions(
              assignment.regions(), newRoutes.findChangedStreams(routes), activatedEpochs);
      routes = newRoutes;
      epochs = Set.copyOf(assignment.epochs());
      preparationsByEpoch = PreparationPlan.createAll(assignment, worker, preparationsByEpoch);
      return new AssignmentUpdate(
          assignment, newRoutes, updates, List.copyOf(preparationsByEpoch.values()));
    }

    private List<RegionUpdate> compareRegions(
        List<WorkerAssignment.RegionPlan> plans,
        IntHashSet reroutedIds,
        Set<Long> activatedEpochs) {
      Map<Integer, IndexedPlan> unplanned = new TreeMap<>(indexesByRegion);
      indexesByRegion = new HashMap<>();
      List<RegionUpdate> updates = new ArrayList<>();
      for (WorkerAssignment.RegionPlan plan : plans) {
        IndexedPlan previous =
            Objects.requireNonNullElseGet(
                unplanned.remove(plan.regionId()), () -> IndexedPlan.createEmpty(plan));
        IndexedPlan index =
            Objects.equals(previous.getPlan(), plan)
                ? previous
                : new IndexedPlan(plan, worker, previous);
        indexesByRegion.put(plan.regionId(), index);
        updates.add(RegionUpdate.compare(previous, index, reroutedIds, activatedEpochs));
      }
      return updates;
    }
  }

  final WorkerAssignment assignment;
  final RouteIndex routes;

  /** One for each region of {@link #assignment}. */
  final List<RegionUpdate> regions;

  final List<PreparationPlan> preparations;

  private AssignmentUpdate(
      WorkerAssignment assignment,
      RouteIndex routes,
      List<RegionUpdate> regions,
      List<PreparationPlan> preparations) {
    this.assignment = assignment;
    this.routes = routes;
    this.regions = regions;
    this.preparations = preparations;
  }

  public WorkerAssignment getAssignment() {
    return assignment;
  }
}
