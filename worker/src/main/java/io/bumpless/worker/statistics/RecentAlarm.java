package io.bumpless.worker.statistics;

import io.bumpless.protocol.AlarmText;
import io.bumpless.protocol.StepStatistics;
import java.util.Optional;

/**
 * The latest of a series of alarms that a replica has raised, at most three seconds apart.
 *
 * @param periodNs extends that time for a slow component
 */
record RecentAlarm(String description, long firstTick, long raisedNs, long periodNs) {
  private static final long EXPIRY_NS = 3_000_000_000L;

  RecentAlarm raiseAgain(String nextDescription, long tick, long nowNs, long nextPeriodNs) {
    return new RecentAlarm(
        nextDescription, isExpired(nowNs) ? tick : firstTick, nowNs, nextPeriodNs);
  }

  Optional<StepStatistics.Alarm> createReport(int streamId, long nowNs) {
    return isExpired(nowNs)
        ? Optional.empty()
        : Optional.of(
            new StepStatistics.Alarm(
                streamId, firstTick, AlarmText.normalizeDescription(description)));
  }

  private boolean isExpired(long nowNs) {
    return nowNs - raisedNs >= EXPIRY_NS + periodNs;
  }
}
