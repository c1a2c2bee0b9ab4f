package io.bumpless.manager.tracing;

import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.PhaseLatency.Phase;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The histograms of all nodes together, over the last minute and over the leader's term. */
final class PhaseHistory {
  private static final int INTERVAL_COUNT = 60;

  private final Deque<Map<Phase, PhaseLatency>> intervals = new ArrayDeque<>();
  private final Map<Phase, PhaseLatency> totals = new EnumMap<>(Phase.class);
  private Map<Phase, PhaseLatency> current = new EnumMap<>(Phase.class);

  void addLatency(PhaseLatency latency) {
    if (latency.counts().size() == PhaseLatency.BOUNDS_US.size() + 1) {
      mergeLatency(current, latency);
    }
  }

  /** Call it once a second. */
  void finishInterval() {
    current.values().forEach(latency -> mergeLatency(totals, latency));
    if (intervals.size() == INTERVAL_COUNT) {
      intervals.removeFirst();
    }
    intervals.addLast(current);
    current = new EnumMap<>(Phase.class);
  }

  List<PhaseLatency> listRecent() {
    Map<Phase, PhaseLatency> sums = new EnumMap<>(Phase.class);
    intervals.forEach(
        interval -> interval.values().forEach(latency -> mergeLatency(sums, latency)));
    return List.copyOf(sums.values());
  }

  List<PhaseLatency> listTotals() {
    return List.copyOf(totals.values());
  }

  private static void mergeLatency(Map<Phase, PhaseLatency> sums, PhaseLatency latency) {
    sums.merge(latency.phase(), latency, PhaseLatency::add);
  }
}
