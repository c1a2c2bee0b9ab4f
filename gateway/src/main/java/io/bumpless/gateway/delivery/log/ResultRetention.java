package io.bumpless.gateway.delivery.log;

import java.time.Duration;

/**
 * How long a gateway keeps results: the oldest go when either limit is reached.
 *
 * @param duration measured in ticks against the newest result, so a wrong clock deletes nothing
 */
public record ResultRetention(Duration duration, long limitBytes) {
  public static final Duration DEFAULT_DURATION = Duration.ofDays(8);
}
