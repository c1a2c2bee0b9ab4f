package io.bumpless.rig.run;

import io.bumpless.rig.cluster.LocalNode;
import io.bumpless.rig.history.RunRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Observes the resource usage and the exits of the nodes that the rig has started. Thread-safe. */
final class ProcessMonitor {
  private final Map<String, LocalNode> nodes;
  private final Map<String, Duration> measuredCpuTimes = new ConcurrentHashMap<>();

  ProcessMonitor(Map<String, LocalNode> nodes) {
    this.nodes = nodes;
  }

  void startMeasurement() {
    nodes.forEach(
        (name, node) ->
            measuredCpuTimes.merge(name, node.process().getCpuTime().negated(), Duration::plus));
  }

  void finishMeasurement() {
    nodes.forEach(
        (name, node) -> measuredCpuTimes.merge(name, node.process().getCpuTime(), Duration::plus));
  }

  Map<String, RunRecord.NodeUsage> getUsage() {
    Map<String, RunRecord.NodeUsage> usage = new LinkedHashMap<>();
    nodes.forEach(
        (name, node) -> {
          double cpuSeconds =
              measuredCpuTimes.getOrDefault(name, Duration.ZERO).toMillis() / 1000.0;
          usage.put(name, new RunRecord.NodeUsage(cpuSeconds, node.process().getPeakRssBytes()));
        });
    return usage;
  }

  List<String> describeUnexpectedExits() {
    List<String> descriptions = new ArrayList<>();
    nodes.forEach(
        (name, node) -> {
          for (int exitCode : node.process().getUnexpectedExitCodes()) {
            descriptions.add(
                "%s exited by itself with code %d; see logs/%s.log"
                    .formatted(name, exitCode, name));
          }
        });
    return descriptions;
  }
}
