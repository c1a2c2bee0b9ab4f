package io.bumpless.rig.history;

import java.util.List;
import java.util.Map;

/**
 * The content of run.json. {@code lastTick} is inclusive.
 *
 * @param errors what went wrong besides cycles and changes, such as a node that exited by itself
 */
public record RunRecord(
    long firstTick,
    long measuredFromTick,
    long lastTick,
    Map<String, NodeUsage> nodes,
    List<String> errors) {
  /** A node's CPU time in the measured period, and its peak memory, over all of its processes. */
  public record NodeUsage(double cpuSeconds, long peakRssBytes) {}
}
