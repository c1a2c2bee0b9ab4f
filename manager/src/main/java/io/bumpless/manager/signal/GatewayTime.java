package io.bumpless.manager.signal;

import io.bumpless.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The median of the gateways' clocks, by which ticks start, whatever the leader's clock says. */
final class GatewayTime {
  private static final long MAX_READING_AGE_US = 10_000_000;

  private record Reading(long unixUs, long monotonicUs) {}

  private final Clock clock;
  private final Map<String, Reading> readingsByGateway = new HashMap<>();

  GatewayTime(Clock clock) {
    this.clock = clock;
  }

  void addReading(String gateway, long unixUs) {
    readingsByGateway.put(gateway, new Reading(unixUs, getMonotonicUs()));
  }

  /** The own clock breaks a tie. */
  long getUnixUs() {
    long nowUs = getMonotonicUs();
    List<Long> timesUs = new ArrayList<>();
    for (Reading reading : readingsByGateway.values()) {
      if (nowUs - reading.monotonicUs() < MAX_READING_AGE_US) {
        timesUs.add(reading.unixUs() + nowUs - reading.monotonicUs());
      }
    }
    if (timesUs.size() % 2 == 0) {
      timesUs.add(clock.getUnixUs());
    }
    Collections.sort(timesUs);
    return timesUs.get(timesUs.size() / 2);
  }

  private long getMonotonicUs() {
    return TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNs());
  }
}
