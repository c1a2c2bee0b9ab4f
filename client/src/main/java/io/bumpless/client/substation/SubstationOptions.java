package io.bumpless.client.substation;

import io.bumpless.model.Timing;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The settings of a substation client.
 *
 * @param gateways the gateways to ask for locations; any one that answers is enough
 * @param timing as in the network file. The rate must be the cluster's. The deadline applies only
 *     until a gateway reports the one in force.
 * @param failSafeMissCount consecutive missed cycles after which a substation enters fail-safe
 * @param comparisonWindowUs time after its deadline for which a cycle's copies are compared; its
 *     final result is reported no earlier
 * @param resolutionTimeoutUs age at which a cycle is reported although its result is still unknown
 */
public record SubstationOptions(
    List<String> gateways,
    Timing timing,
    int failSafeMissCount,
    long comparisonWindowUs,
    long resolutionTimeoutUs) {

  public SubstationOptions {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways is empty");
    }
    if (failSafeMissCount < 1) {
      throw new IllegalArgumentException(
          "failSafeMissCount=" + failSafeMissCount + " is not positive");
    }
    gateways = List.copyOf(gateways);
  }

  /** Uses the defaults: fail-safe after 3 misses, comparison for 1 s, resolution for 24 h. */
  public SubstationOptions(List<String> gateways, Timing timing) {
    this(gateways, timing, 3, TimeUnit.SECONDS.toMicros(1), TimeUnit.HOURS.toMicros(24));
  }
}
