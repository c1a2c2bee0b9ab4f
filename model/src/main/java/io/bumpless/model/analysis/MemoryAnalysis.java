package io.bumpless.model.analysis;

import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks each worker's peak state memory, which occurs while the old and new modes overlap. */
final class MemoryAnalysis {

  private MemoryAnalysis() {}

  /** Returns a refusal for each worker whose state grows and no longer fits its memory. */
  static List<String> findRefusals(Topology topology, Mode before, ModeDifference difference) {
    Map<String, Mode.Task> oldTasks = difference.oldEntries().indexTasks();
    Map<String, Long> addedBytes = new HashMap<>();
    for (Mode.Task task : difference.newEntries().tasks()) {
      for (String host : task.hosts()) {
        addedBytes.merge(host, getAddedBytes(oldTasks.get(task.name()), task, host), Long::sum);
      }
    }
    if (addedBytes.values().stream().allMatch(sizeBytes -> sizeBytes == 0)) {
      return List.of();
    }
    Map<String, Long> currentBytes = new HashMap<>();
    for (Mode.Task task : before.tasks()) {
      task.hosts().forEach(host -> currentBytes.merge(host, task.stateBytes(), Long::sum));
    }
    List<String> refusals = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      long growthBytes = addedBytes.getOrDefault(node.name(), 0L);
      long stateBytes = currentBytes.getOrDefault(node.name(), 0L) + growthBytes;
      long peakBytes = CostModel.getPeakBytes(stateBytes);
      if (growthBytes > 0 && peakBytes > node.memoryBytes()) {
        refusals.add(
            "worker %s needs %d MiB for state and snapshots during the change, but has %d MiB"
                .formatted(
                    node.name(), Math.ceilDiv(peakBytes, 1 << 20), node.memoryBytes() >> 20));
      }
    }
    return refusals;
  }

  /** A new host first runs the old version, and a migration holds both formats until the switch. */
  private static long getAddedBytes(Mode.@Nullable Task old, Mode.Task task, String host) {
    if (old == null) {
      return task.stateBytes();
    }
    return (old.hosts().contains(host) ? 0 : old.stateBytes())
        + (old.stateFormat().equals(task.stateFormat()) ? 0 : task.stateBytes());
  }
}
