package io.bumpless.protocol;

import java.util.Comparator;
import java.util.List;

/**
 * The times, in microseconds, by which a manager's log is recognized as that of one cluster.
 *
 * @param lastMarker the submission of the last applied change, or 0 without one
 * @param earlyMarkers without an applied change, the first and the last submission or audited
 *     action. They may be uncommitted
 */
public record LogMarkers(long lastMarker, List<Long> earlyMarkers) {
  public static final LogMarkers EMPTY = new LogMarkers(0, List.of());

  private static final Comparator<LogMarkers> ORDER =
      Comparator.comparingLong(LogMarkers::lastMarker)
          .thenComparingLong(LogMarkers::getLastEarlyMarker);

  /** Returns the markers of the more recent of two prefixes of one log. */
  public LogMarkers selectNewer(LogMarkers other) {
    return ORDER.compare(other, this) > 0 ? other : this;
  }

  private long getLastEarlyMarker() {
    return earlyMarkers.isEmpty() ? 0 : earlyMarkers.getLast();
  }
}
