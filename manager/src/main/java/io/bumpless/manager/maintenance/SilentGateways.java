package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows for how long each worker has had no answer from gateways that are up. Such a worker
 * answers polls, but lacks the inputs for its replicas.
 */
final class SilentGateways {
  /** A recomputation interrupts the subscriptions, and so their reports. */
  private static final long MAX_GAP_NS = 2_000_000_000L;

  record Link(String worker, String gateway) {}

  private record Silence(long firstNs, long lastNs) {}

  private final Map<Link, Silence> silences = new HashMap<>();

  /** Takes {@code observation}, and returns the links that are silent for {@code timeoutNs}. */
  Set<Link> updateLinks(Observation observation, long nowNs, long timeoutNs) {
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (String publisher : status.replicas().streams().silentPublishers()) {
                if (observation.gateways().containsKey(publisher)) {
                  silences.merge(
                      new Link(worker, publisher),
                      new Silence(nowNs, nowNs),
                      (known, _) -> new Silence(known.firstNs(), nowNs));
                }
              }
            });
    silences.values().removeIf(silence -> nowNs - silence.lastNs() > MAX_GAP_NS);
    return silences.entrySet().stream()
        .filter(entry -> entry.getValue().lastNs() == nowNs)
        .filter(entry -> nowNs - entry.getValue().firstNs() >= timeoutNs)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
