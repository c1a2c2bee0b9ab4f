package io.bumpless.manager.tracing;

import io.bumpless.protocol.trace.ClockEstimate;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** Estimates one node's clock offset from the shortest of its recent round trips, as NTP does. */
final class ClockTracker {
  private static final int SAMPLE_COUNT = 10;

  private final Deque<ClockEstimate> samples = new ArrayDeque<>();

  void addSample(ClockEstimate sample) {
    // Intervals that do not intersect show that a clock has stepped.
    samples.removeIf(
        old -> Math.abs(old.offsetUs() - sample.offsetUs()) > old.errorUs() + sample.errorUs());
    if (samples.size() == SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(sample);
  }

  /** Returns the node's clock minus the leader's. */
  ClockEstimate getEstimate() {
    return samples.stream()
        .min(Comparator.comparingLong(ClockEstimate::errorUs))
        .orElse(ClockEstimate.NONE);
  }
}
