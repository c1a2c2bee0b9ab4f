package io.bumpless.manager.tracing;

import io.bumpless.manager.tracing.LatenessTracker.Means;
import io.bumpless.protocol.trace.TraceSummary.Total;
import io.bumpless.runtime.trace.TopologyIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The delays of all nodes in one window, with whose medians each node is compared. */
final class Baseline {
  /** A smaller zone has no meaningful median, so its nodes are compared with all. */
  private static final int MIN_ZONE_NODES = 3;

  private final TopologyIndex topologyIndex;

  // Each list is ascending.
  private final List<Long> wakeupsUs = new ArrayList<>();
  private final List<Long> linksUs = new ArrayList<>();
  private final Map<String, List<Long>> linksUsByZone = new HashMap<>();
  private final Map<Integer, List<Long>> durationsNsByTask = new HashMap<>();

  Baseline(List<Means> allMeans, TopologyIndex topologyIndex) {
    this.topologyIndex = topologyIndex;
    for (Means means : allMeans) {
      wakeupsUs.add(means.wakeupUs());
      linksUs.add(means.linkUs());
      linksUsByZone
          .computeIfAbsent(topologyIndex.getZone(means.node()), _ -> new ArrayList<>())
          .add(means.linkUs());
      means
          .tasks()
          .forEach(
              (id, total) ->
                  durationsNsByTask
                      .computeIfAbsent(id, _ -> new ArrayList<>())
                      .add(getMeanNs(total)));
    }
    Collections.sort(wakeupsUs);
    Collections.sort(linksUs);
    linksUsByZone.values().removeIf(zoneLinksUs -> zoneLinksUs.size() < MIN_ZONE_NODES);
    linksUsByZone.values().forEach(Collections::sort);
    durationsNsByTask.values().forEach(Collections::sort);
  }

  long computeWakeupExcessUs(Means means) {
    return getExcessUs(means.wakeupUs(), wakeupsUs);
  }

  long computeLinkExcessUs(Means means) {
    return getExcessUs(
        means.linkUs(), linksUsByZone.getOrDefault(topologyIndex.getZone(means.node()), linksUs));
  }

  /**
   * Returns the time that the node's tasks would save at its peers' speed. The median ratio ignores
   * single stalls.
   */
  long computeTaskExcessUs(Means means) {
    List<Double> speeds = new ArrayList<>();
    means
        .tasks()
        .forEach(
            (id, total) -> {
              List<Long> durationsNs = durationsNsByTask.getOrDefault(id, List.of());
              if (durationsNs.size() > 1) {
                speeds.add((getMedian(durationsNs) + 1.0) / (getMeanNs(total) + 1));
              }
            });
    speeds.sort(Comparator.reverseOrder());
    return speeds.isEmpty() ? 0 : Math.round(Math.max(0, 1 - getMedian(speeds)) * means.workUs());
  }

  private static long getMeanNs(Total total) {
    return 1000 * total.sumUs() / Math.max(1, total.count());
  }

  private static long getExcessUs(long valueUs, List<Long> sortedUs) {
    return Math.max(0, valueUs - getMedian(sortedUs));
  }

  /** Of two values, it returns the first. */
  private static <T> T getMedian(List<T> sorted) {
    return sorted.get((sorted.size() - 1) / 2);
  }
}
