package io.bumpless.rig.scenario;

import io.bumpless.model.file.Entry;

/** Reads the durations of a scenario, which may be fractional, as microseconds. */
final class Durations {
  static final double MAX_SECONDS = 7 * 24 * 3600;

  private Durations() {}

  static long readSeconds(Entry entry, double minSeconds) {
    return Math.round(entry.getDouble(minSeconds, MAX_SECONDS) * 1e6);
  }

  /** Reads an optional count of milliseconds, whose default is 0. */
  static long readMilliseconds(Entry entry, double maxSeconds) {
    return Math.round(entry.getDouble(0, maxSeconds * 1e3, 0) * 1e3);
  }
}
