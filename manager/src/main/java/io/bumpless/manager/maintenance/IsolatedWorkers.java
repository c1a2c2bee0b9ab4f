package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.protocol.WorkerReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The workers that answer the managers but reach no gateway. One without replicas subscribes to
 * nothing, so it would look healthy and get them back at once. A new leader starts again.
 */
final class IsolatedWorkers {
  /** After this time, such a worker gets another chance. */
  private static final long EXPIRY_NS = 600_000_000_000L;

  private record Isolation(long incarnation, long lastSeenNs) {}

  private final Map<String, Isolation> isolations = new HashMap<>();

  /**
   * Returns the observation in which they count as lost, until they restart or one of their
   * replicas keeps up again.
   */
  Observation addToLostNodes(ReportIndex reports, long nowNs) {
    Observation observation = reports.observation;
    isolations
        .entrySet()
        .removeIf(entry -> hasEnded(reports, entry.getKey(), entry.getValue(), nowNs));
    for (String worker : reports.findIsolatedWorkers()) {
      WorkerReport.Status status = observation.workers().get(worker);
      if (status != null) {
        isolations.put(worker, new Isolation(status.incarnation(), nowNs));
      }
    }
    if (isolations.isEmpty()) {
      return observation;
    }
    Set<String> lostNodes = new HashSet<>(observation.lostNodes());
    lostNodes.addAll(isolations.keySet());
    return new Observation(
        observation.workers(),
        observation.gateways(),
        observation.currentNodes(),
        lostNodes,
        observation.checks());
  }

  private static boolean hasEnded(
      ReportIndex reports, String worker, Isolation isolation, long nowNs) {
    WorkerReport.Status status = reports.observation.workers().get(worker);
    return nowNs - isolation.lastSeenNs() > EXPIRY_NS
        || (status != null && status.incarnation() != isolation.incarnation())
        || reports.getDeployment().components().values().stream()
            .anyMatch(
                component ->
                    component.hosting().targets().contains(worker)
                        && reports.observation.isCaughtUp(worker, component.streamId()));
  }
}
