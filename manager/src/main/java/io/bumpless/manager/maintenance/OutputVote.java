package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Merges the workers' recordings of one component into the outputs that its failure preserves. */
final class OutputVote {
  private OutputVote() {}

  /**
   * Returns the newest consecutive outputs after the cut and before {@code endTick}, or null. Each
   * is the most frequent one. It needs a quorum from {@code deliveredEndTick} on, and wherever the
   * recordings of the replicas differ.
   */
  static @Nullable RecordedOutputs mergeRecordings(
      Evidence evidence, DeployedComponent component, long deliveredEndTick, long endTick) {
    return mergeRecordings(evidence, component, deliveredEndTick, endTick, _ -> false);
  }

  /** Takes any replica's output where they differ at a tick that {@code isUnread} accepts. */
  static @Nullable RecordedOutputs mergeRecordings(
      Evidence evidence,
      DeployedComponent component,
      long deliveredEndTick,
      long endTick,
      LongPredicate isUnread) {
    Map<String, List<RecordedOutputs>> recordings = evidence.getRecordedOutputs(component);
    Hosting hosting = evidence.getOverlapHosting(component);
    List<RecordedOutputs> runs = recordings.values().stream().flatMap(List::stream).toList();
    long firstTick = Math.max(component.cutTick() + 1, findFirstTick(runs, endTick));
    List<Output> merged = new ArrayList<>();
    for (long tick = firstTick; tick < endTick; tick = merged.getLast().endTick()) {
      Map<String, Output> copies = new TreeMap<>();
      for (var entry : recordings.entrySet()) {
        for (RecordedOutputs run : entry.getValue()) {
          Output copy = run.findOutput(tick);
          if (copy != null) {
            copies.put(entry.getKey(), copy);
          }
        }
      }
      if (copies.isEmpty()) {
        break;
      }
      Output winner =
          Collections.max(
              copies.values(),
              Comparator.comparingLong(
                  copy -> copies.values().stream().filter(copy::hasSameValue).count()));
      boolean isContested =
          hosting.hosts().stream()
              .anyMatch(host -> !copies.getOrDefault(host, winner).hasSameValue(winner));
      copies.values().removeIf(copy -> !copy.hasSameValue(winner));
      if (!hosting.hasQuorum(copies::containsKey)
          && (isContested ? !isUnread.test(tick) : tick >= deliveredEndTick)) {
        break;
      }
      Output complete =
          copies.values().stream().filter(copy -> !copy.isReference()).findFirst().orElse(winner);
      merged.add(complete.withEndTick(Math.min(winner.endTick(), endTick)));
    }
    return merged.isEmpty()
        ? null
        : new RecordedOutputs(
            component.streamId(), firstTick, merged, List.copyOf(recordings.keySet()));
  }

  /** Returns the end of the last gap before {@code endTick} that no recording covers. */
  private static long findFirstTick(Collection<RecordedOutputs> recordings, long endTick) {
    return recordings.stream()
        .mapToLong(RecordedOutputs::firstTick)
        .filter(
            tick ->
                tick < endTick
                    && recordings.stream().allMatch(other -> other.findOutput(tick - 1) == null))
        .max()
        .orElse(endTick);
  }
}
