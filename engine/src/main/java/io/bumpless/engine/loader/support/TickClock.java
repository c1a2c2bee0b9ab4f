package io.bumpless.engine.loader.support;

import static java.util.Objects.requireNonNull;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Shows the time of the call that reads it, so a component may keep it in a field. */
final class TickClock extends Clock {
  private final ZoneId zone;

  TickClock(ZoneId zone) {
    this.zone = requireNonNull(zone, "zone");
  }

  @Override
  public ZoneId getZone() {
    return zone;
  }

  @Override
  public Clock withZone(ZoneId newZone) {
    return new TickClock(newZone);
  }

  @Override
  public Instant instant() {
    return Instant.EPOCH.plus(Meter.getCurrent().getEnvironment().getUnixUs(), ChronoUnit.MICROS);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TickClock clock && zone.equals(clock.zone);
  }

  @Override
  public int hashCode() {
    return zone.hashCode();
  }
}
