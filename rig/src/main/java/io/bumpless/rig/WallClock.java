package io.bumpless.rig;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The rig's clock, which no fault affects. */
public final class WallClock {
  private WallClock() {}

  public static long getUnixUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static void sleepUntil(long unixUs) throws InterruptedException {
    for (long nowUs = getUnixUs(); nowUs < unixUs; nowUs = getUnixUs()) {
      Thread.sleep(Duration.of(unixUs - nowUs, ChronoUnit.MICROS));
    }
  }
}
