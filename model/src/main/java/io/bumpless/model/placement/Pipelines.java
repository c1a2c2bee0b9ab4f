package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The replica indexes that workers and zones have in one region. It chooses hosts so that pipelines
 * share no worker and each stays in its zone.
 */
final class Pipelines {

  /** The reasons against a worker as the host of a replica, from the weakest to the strongest. */
  private enum Penalty {
    LEAVES_PIPELINE_ZONE,
    ZONE_OF_OTHER_PIPELINE,
    WORKER_OF_OTHER_PIPELINE,
    AVOIDED,
    LACKS_TIME,
    ZONE_OF_OTHER_REPLICA,
    LACKS_MEMORY;

    @SuppressWarnings("EnumOrdinal") // The declaration order is the ranking.
    int weighIf(boolean isPresent) {
      return isPresent ? 1 << ordinal() : 0;
    }
  }

  private final WorkerPool pool;
  private final Map<String, Set<Integer>> indexesByWorker = new HashMap<>();
  private final Map<String, Set<Integer>> indexesByZone = new HashMap<>();

  /** Starts from the current hosts, which keep running until a move has ended. */
  Pipelines(WorkerPool pool, List<Mode.Task> region) {
    this.pool = pool;
    region.stream().map(Mode.Task::hosts).distinct().forEach(this::addHosts);
  }

  void addHosts(List<String> hosts) {
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      indexesByWorker.computeIfAbsent(host, _ -> new HashSet<>()).add(index);
      indexesByZone.computeIfAbsent(pool.getZone(host), _ -> new HashSet<>()).add(index);
    }
  }

  boolean containsWorker(String worker) {
    return indexesByWorker.containsKey(worker);
  }

  boolean isInOtherPipeline(String worker, int index) {
    Set<Integer> indexes = indexesByWorker.get(worker);
    return indexes != null && !indexes.contains(index);
  }

  /**
   * Returns true if {@code receiver} may take replica {@code index} of {@code hosts}. A replica
   * changes its zone only for an unused one, and only if no link has a delay.
   */
  boolean keepsZones(List<String> hosts, int index, String receiver) {
    String zone = pool.getZone(receiver);
    return zone.equals(pool.getZone(hosts.get(index)))
        || (!pool.hasLinks()
            && indexesByZone.getOrDefault(zone, Set.of(index)).contains(index)
            && hosts.stream().map(pool::getZone).noneMatch(zone::equals));
  }

  /** Returns 0 if {@code worker} suits pipeline {@code index}, and more the less it does. */
  int rateMismatch(String worker, int index) {
    return Penalty.WORKER_OF_OTHER_PIPELINE.weighIf(isInOtherPipeline(worker, index))
        + rateZone(pool.getZone(worker), index);
  }

  private int rateZone(String zone, int index) {
    Set<Integer> zoneIndexes = indexesByZone.getOrDefault(zone, Set.of());
    boolean leavesZone = !zoneIndexes.contains(index);
    return Penalty.ZONE_OF_OTHER_PIPELINE.weighIf(leavesZone && !zoneIndexes.isEmpty())
        + Penalty.LEAVES_PIPELINE_ZONE.weighIf(leavesZone);
  }

  /**
   * Returns the eligible worker with the lowest penalty, and then the least load, for replica
   * {@code index} of components whose other replicas are on {@code peers}.
   */
  Optional<String> chooseHost(
      int index, Collection<String> peers, Demand demand, Set<String> avoidedWorkers) {
    List<String> peerZones = peers.stream().map(pool::getZone).toList();
    ToIntFunction<String> zonePenalties =
        zone ->
            rateZone(zone, index) + Penalty.ZONE_OF_OTHER_REPLICA.weighIf(peerZones.contains(zone));
    int minPenalty = pool.getEligibleZones().stream().mapToInt(zonePenalties).min().orElse(0);
    String best = null;
    int bestPenalty = Integer.MAX_VALUE;
    // The first pass mostly finds an idle worker at once, and spares a large cluster the second.
    for (boolean isAvoided : new boolean[] {false, true}) {
      for (String worker : pool.getEligibleWorkers()) {
        if (avoidedWorkers.contains(worker) != isAvoided || peers.contains(worker)) {
          continue;
        }
        int penalty =
            zonePenalties.applyAsInt(pool.getZone(worker))
                + Penalty.WORKER_OF_OTHER_PIPELINE.weighIf(isInOtherPipeline(worker, index))
                + Penalty.AVOIDED.weighIf(isAvoided)
                + Penalty.LACKS_TIME.weighIf(!pool.hasTimeFor(worker, demand))
                + Penalty.LACKS_MEMORY.weighIf(!pool.hasMemoryFor(worker, demand));
        if (penalty == minPenalty && pool.getLoadUs(worker) == 0) {
          return Optional.of(worker);
        }
        if (best == null
            || penalty < bestPenalty
            || (penalty == bestPenalty && pool.getLoadUs(worker) < pool.getLoadUs(best))) {
          best = worker;
          bestPenalty = penalty;
        }
      }
    }
    return Optional.ofNullable(best);
  }
}
