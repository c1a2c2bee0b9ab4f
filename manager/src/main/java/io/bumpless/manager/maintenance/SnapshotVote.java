package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerReport;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Compares the digests of the snapshots that workers report. Voting on outputs alone would let a
 * wrong state into a cut if it has not affected an output yet.
 */
public final class SnapshotVote {
  private final Int2ObjectHashMap<NavigableMap<Long, Map<String, Integer>>> digestsByStream =
      new Int2ObjectHashMap<>();

  SnapshotVote(Observation observation) {
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              if (observation.currentNodes().contains(worker)) {
                status.checkpoints().forEach(checkpoint -> addCheckpoint(worker, checkpoint));
              }
            });
  }

  /** Returns the ticks of a component's snapshots on any worker. */
  public NavigableSet<Long> getTicks(int streamId) {
    return digestsByStream
        .getOrDefault(streamId, Collections.emptyNavigableMap())
        .navigableKeySet();
  }

  /** Returns the digest of a snapshot on each worker that has it. */
  public Map<String, Integer> getDigests(int streamId, long tick) {
    return digestsByStream
        .getOrDefault(streamId, Collections.emptyNavigableMap())
        .getOrDefault(tick, Map.of());
  }

  /** Returns the value of the first host that a quorum of {@code hosting} shares. */
  static Optional<Integer> findQuorumValue(Hosting hosting, Map<String, Integer> valuesByHost) {
    StreamRoute route = hosting.createRoute(false, 0);
    for (String host : route.publishers()) {
      Integer value = valuesByHost.get(host);
      if (value != null && route.hasQuorum(voter -> value.equals(valuesByHost.get(voter)))) {
        return Optional.of(value);
      }
    }
    return Optional.empty();
  }

  /** Returns true if a quorum shares a value. Replicas that cannot outvote each other all must. */
  public static boolean isAgreed(Hosting hosting, Map<String, Integer> valuesByHost) {
    StreamRoute route = hosting.createRoute(false, 0);
    return findQuorumValue(hosting, valuesByHost)
        .filter(
            value ->
                !route.hasUnvotedReplicas()
                    || route.publishers().stream()
                        .allMatch(host -> valuesByHost.getOrDefault(host, value).equals(value)))
        .isPresent();
  }

  private void addCheckpoint(String worker, WorkerReport.Checkpoint checkpoint) {

    for (int index = 0; index < checkpoint.streamIds().length; index++) {
      digestsByStream
          .computeIfAbsent(checkpoint.streamIds()[index], _ -> new TreeMap<>())
          .computeIfAbsent(checkpoint.tick(), _ -> new TreeMap<>())
          .put(worker, checkpoint.digests()[index]);
    }
  }
}
