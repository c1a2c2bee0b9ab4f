package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.RecoveryModel;
import io.bumpless.model.analysis.RecoveryModel.WorkerLoad;
import io.bumpless.protocol.WorkerAssignment.CheckpointSchedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When each region writes its snapshots: as often as the busiest of its workers needs to meet the
 * recovery time. It is immutable.
 */
public final class CheckpointSchedules {
  private static final double GOLDEN_RATIO = 0.618034;

  private final long maxIntervalUs;
  private final Timing timing;
  private final Map<String, WorkerLoad> loadsByWorker;

  /** Only the workers that need a shorter interval. */
  private final Map<String, Integer> halvingCountsByWorker = new HashMap<>();

  private CheckpointSchedules(
      long maxIntervalUs, Timing timing, Map<String, WorkerLoad> loadsByWorker) {
    this.maxIntervalUs = maxIntervalUs;
    this.timing = timing;
    this.loadsByWorker = loadsByWorker;
    loadsByWorker.forEach(
        (worker, load) -> {
          int count = RecoveryModel.countHalvings(load, timing);
          if (count > 0) {
            halvingCountsByWorker.put(worker, count);
          }
        });
  }

  static CheckpointSchedules createEmpty(Duration maxInterval) {
    return new CheckpointSchedules(maxInterval.toMillis() * 1000, Timing.NONE, Map.of());
  }

  /** Returns the schedules of {@code after}, which differs in {@code changedIds}. */
  CheckpointSchedules updateTo(
      Timing newTiming, Deployment before, Deployment after, int[] changedIds) {
    Map<String, WorkerLoad> loads = new HashMap<>(loadsByWorker);
    for (int streamId : changedIds) {
      DeployedComponent old = before.components().get(streamId);
      DeployedComponent current = after.components().get(streamId);
      if (old == null || current == null || !hasSameLoad(old, current)) {
        addLoad(loads, old, -1);
        addLoad(loads, current, 1);
      }
    }
    return new CheckpointSchedules(maxIntervalUs, newTiming, loads);
  }

  /**
   * Intervals differ by powers of two, so that a region keeps some of its snapshot ticks. Regions
   * take turns, so that no tick pays for the snapshots of all; the golden ratio spreads any
   * identifiers.
   */
  public CheckpointSchedule getSchedule(Region region) {
    int halvingCount = Math.max(countHalvingsForWorkers(region), countHalvingsForGrowth(region));
    long intervalTicks = timing.countTicks(maxIntervalUs >> halvingCount);
    long phaseTicks =
        (long) (((region.getId() * GOLDEN_RATIO) % 1) * timing.countTicks(maxIntervalUs));
    return new CheckpointSchedule(
        intervalTicks, phaseTicks % intervalTicks, timing.getStartUs(intervalTicks));
  }

  /** Returns the interval of a region whose largest state is written whole each time. */
  public long getLongestIntervalTicks(Region region) {
    long stateBytes =
        region.components().stream()
            .mapToLong(
                component ->
                    Math.max(component.profile().stateBytes(), component.trust().cutStateBytes()))
            .max()
            .orElse(0);
    return RecoveryModel.countIntervals(stateBytes, maxIntervalUs)
        * timing.countTicks(maxIntervalUs);
  }

  /** Returns the shortest interval that a worker needs. */
  public Duration getShortestInterval() {
    int halvingCount = halvingCountsByWorker.values().stream().reduce(0, Math::max);
    return Duration.ofNanos(1000 * (maxIntervalUs >> halvingCount));
  }

  /** Returns true if both give any region the same schedule. */
  public boolean hasSameSchedules(CheckpointSchedules other) {
    return timing.equals(other.timing) && halvingCountsByWorker.equals(other.halvingCountsByWorker);
  }

  private int countHalvingsForWorkers(Region region) {
    return halvingCountsByWorker.isEmpty()
        ? 0
        : region.components().stream()
            .flatMap(component -> component.hosting().hosts().stream())
            .mapToInt(host -> halvingCountsByWorker.getOrDefault(host, 0))
            .max()
            .orElse(0);
  }

  /** The log has the size of a table that has grown only as that of the region's largest state. */
  private int countHalvingsForGrowth(Region region) {
    long declaredBytes = 0;
    long grownBytes = 0;
    for (DeployedComponent component : region.components()) {
      declaredBytes = Math.max(declaredBytes, component.profile().stateBytes());
      grownBytes = Math.max(grownBytes, component.trust().cutStateBytes());
    }
    if (grownBytes < declaredBytes + RecoveryModel.MIN_INCREMENTAL_STATE_BYTES) {
      return 0;
    }
    Map<String, WorkerLoad> loads = new HashMap<>();
    region.components().forEach(component -> addLoad(loads, component, 1));
    WorkerLoad growth = new WorkerLoad(0, grownBytes - declaredBytes);
    return loads.values().stream()
        .mapToInt(load -> RecoveryModel.countHalvings(load.add(growth), timing))
        .max()
        .orElse(0);
  }

  @SuppressWarnings("ReferenceEquality") // A cut replaces every component, but not its parts.
  private static boolean hasSameLoad(DeployedComponent first, DeployedComponent second) {
    return first.spec() == second.spec()
        && first.profile() == second.profile()
        && first.hosting() == second.hosting()
        && first.isRemoved() == second.isRemoved();
  }

  private static void addLoad(
      Map<String, WorkerLoad> loads, @Nullable DeployedComponent component, int sign) {
    if (component != null && !component.isRemoved()) {
      WorkerLoad load =
          new WorkerLoad(
              sign * CostModel.getStepUs(component.spec().computeLoopUs()),
              sign * component.profile().stateBytes());
      component.hosting().hosts().forEach(host -> loads.merge(host, load, WorkerLoad::add));
    }
  }
}
