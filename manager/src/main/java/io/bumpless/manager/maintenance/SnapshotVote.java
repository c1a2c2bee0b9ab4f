package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digests of the snapshots that workers report. Voting on outputs alone would let a
 * wrong state into a cut if it has not affected an output yet.
 */
final class SnapshotVote {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotVote.class);

  /** A command that repairs a replica of {@code worker}. */
  record Verdict(String worker, WorkerCommand command) {}

  private record Copy(String worker, int digest) {}

  private final Layout layout;
  private final Observation observation;
  private final NavigableMap<Long, Map<Integer, List<Copy>>> copiesByTickAndStream =
      new TreeMap<>();
  private final List<Verdict> verdicts = new ArrayList<>();

  SnapshotVote(Layout layout, Observation observation) {
    this.layout = layout;
    this.observation = observation;
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              if (observation.currentNodes().contains(worker)) {
                status.checkpoints().forEach(checkpoint -> addCheckpoint(worker, checkpoint));
              }
            });
    copiesByTickAndStream.forEach(
        (tick, copiesByStream) ->
            copiesByStream.replaceAll((streamId, copies) -> selectCopies(streamId, tick, copies)));
  }

  /** Returns the ticks of all snapshots. */
  NavigableSet<Long> getTicks() {
    return copiesByTickAndStream.navigableKeySet();
  }

  /** Returns those of {@code workers} whose snapshot a cut may depend on. */
  List<String> filterHolders(List<String> workers, int streamId, long tick) {
    List<Copy> copies =
        copiesByTickAndStream.getOrDefault(tick, Map.of()).getOrDefault(streamId, List.of());
    List<String> holders = new ArrayList<>();
    for (String worker : workers) {
      for (Copy copy : copies) {
        if (copy.worker().equals(worker)) {
          holders.add(worker);
        }
      }
    }
    return holders;
  }

  List<Verdict> getVerdicts() {
    return verdicts;
  }

  private void addCheckpoint(String worker, WorkerReport.Checkpoint checkpoint) {
    Map<Integer, List<Copy>> copiesByStream =
        copiesByTickAndStream.computeIfAbsent(checkpoint.tick(), _ -> new HashMap<>());
    for (int index = 0; index < checkpoint.streamIds().length; index++) {
      copiesByStream
          .computeIfAbsent(checkpoint.streamIds()[index], _ -> new ArrayList<>())
          .add(new Copy(worker, checkpoint.digests()[index]));
    }
  }

  /** Returns the copies that pass the vote, and adds a verdict for each of the others. */
  private List<Copy> selectCopies(int streamId, long tick, List<Copy> copies) {
    if (countEqualCopies(copies, copies.getFirst()) == copies.size()) {
      return copies;
    }
    DeployedComponent component = layout.getOverlap().components().get(streamId);
    if (component == null) {
      return copies;
    }
    if (tick > component.cutTick()) {
      LOGGER.warn(
          "Snapshots differ: component={} tick={} copies={}",
          component.spec().name(),
          tick,
          copies);
    }
    // No single fault explains three digests. The code is nondeterministic, and no copy is better.
    if (!layout.isVoted(component) || copies.stream().map(Copy::digest).distinct().count() > 2) {
      return copies;
    }
    List<Copy> majority =
        copies.stream().filter(copy -> 2 * countEqualCopies(copies, copy) > copies.size()).toList();
    if (majority.isEmpty()
        && component.hosting().hosts().stream()
            .anyMatch(host -> isCopyExpected(host, streamId, tick))) {
      return majority;
    }
    for (Copy copy : copies) {
      if (majority.isEmpty()) {
        verdicts.add(
            new Verdict(copy.worker(), new WorkerCommand.RecomputeSnapshot(streamId, tick)));
      } else if (!majority.contains(copy)) {
        verdicts.add(
            new Verdict(
                copy.worker(), new WorkerCommand.RejectSnapshot(streamId, tick, copy.digest())));
      }
    }
    return majority;
  }

  /** Returns true if {@code host} is still writing that snapshot, and so can decide the vote. */
  private boolean isCopyExpected(String host, int streamId, long tick) {
    return observation.isCaughtUp(host, streamId)
        && getTicks().tailSet(tick).stream()
            .noneMatch(later -> observation.hasSnapshot(host, streamId, later));
  }

  private static int countEqualCopies(List<Copy> copies, Copy expected) {
    int count = 0;
    for (Copy copy : copies) {
      count += copy.digest() == expected.digest() ? 1 : 0;
    }
    return count;
  }
}
