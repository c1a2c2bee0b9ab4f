package io.bumpless.protocol.api;

import io.bumpless.model.StepRate;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A running component, and the workers that host it. {@code readyNodes} are up and caught up.
 *
 * @param steps null until a replica has sent a sample to this leader
 * @param delayedConsumers the components of any region that read it as a delayed input
 */
public record ComponentStatus(
    String name,
    String region,
    String type,
    String version,
    List<String> inputs,
    List<String> delayedInputs,
    List<String> nodes,
    List<String> readyNodes,
    long stateBytes,
    long wcetUs,
    @Nullable Steps steps,
    List<Problem> problems,
    List<String> delayedConsumers,
    StepRate rate) {

  /**
   * The times are those of the slowest replica in the last few seconds. The counts are sums over
   * the replicas, from this leader's first sample of each.
   *
   * @param metrics the latest values of the metrics that the component declared
   */
  public record Steps(
      long meanNs,
      long maxNs,
      long failedCount,
      long overrunCount,
      SortedMap<String, Double> metrics) {}
}
