package io.bumpless.worker;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.stream.StreamHub;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The first cut after a component was failed names one of its differing states. If all other
 * replicas stopped to load it, their fragments would have no quorum. So only a quorum takes that
 * state, and the rest keep voting on outputs until the next cut outvotes them.
 */
final class DeferredReplacements {
  private Set<Integer> failedStreamIds = Set.of();
  private Map<Integer, Long> cutTicksByStream = Map.of();

  void applyAssignment(WorkerAssignment assignment, StreamHub hub, String worker) {
    Set<Integer> failedIds = new HashSet<>();
    Map<Integer, Long> cutTicks = new HashMap<>();
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      for (WorkerAssignment.ComponentPlan plan : region.components()) {
        int streamId = plan.streamId();
        if (plan.failures().stream().anyMatch(failure -> failure.firstTick() > plan.cutTick())) {
          failedIds.add(streamId);
        } else if ((failedStreamIds.contains(streamId) || isDeferred(streamId, plan.cutTick()))
            && !isInFirstQuorum(hub.getRoute(streamId), worker)) {
          cutTicks.put(streamId, plan.cutTick());
        }
      }
    }
    failedStreamIds = failedIds;
    cutTicksByStream = cutTicks;
  }

  /** Returns true if the replica keeps running although the cut at {@code cutTick} differs. */
  boolean isDeferred(int streamId, long cutTick) {
    return cutTicksByStream.getOrDefault(streamId, -1L) == cutTick;
  }

  /** Where one copy counts, no vote masks a differing state. */
  private static boolean isInFirstQuorum(StreamRoute route, String worker) {
    return route.quorum() == 1 || route.publishers().indexOf(worker) < route.quorum();
  }
}
