package io.bumpless.manager;

import java.time.Duration;

/**
 * The timing of a manager's background work.
 *
 * @param repairDelay how long a worker is down before its replicas are replaced; longer than a
 *     restart
 * @param checkpointInterval between the snapshots of a region, unless the recovery time needs less
 */
public record ManagerSettings(Duration repairDelay, Duration checkpointInterval) {
  public static final ManagerSettings DEFAULT =
      new ManagerSettings(Duration.ofSeconds(10), Duration.ofSeconds(10));
}
