package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerReport;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the digests of the snapshots that workers report. Voting on outputs alone would let a
 * wrong state into a cut if it has not affected an output yet.
 */
public final class SnapshotVote {
  /** One snapshot on one worker, and the next one of the same stream. */
  private record Copy(long tick, String worker, int digest, @Nullable Copy next) {}

  private final Int2ObjectHashMap<Copy> copiesByStream = new Int2ObjectHashMap<>();
  private final Set<Integer> differingStreamIds = new HashSet<>();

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
    NavigableSet<Long> ticks = new TreeSet<>();
    for (Copy copy = copiesByStream.get(streamId); copy != null; copy = copy.next()) {
      ticks.add(copy.tick());
    }
    return ticks;
  }

  /** Returns the digest of a snapshot on each worker that has it. */
  public Map<String, Integer> getDigests(int streamId, long tick) {
    Map<String, Integer> digests = new TreeMap<>();
    for (Copy copy = copiesByStream.get(streamId); copy != null; copy = copy.next()) {
      if (copy.tick() == tick) {
        digests.put(copy.worker(), copy.digest());
      }
    }
    return digests;
  }

  /** Returns the components with a snapshot or a restore point whose copies differ. */
  Set<Integer> getDifferingStreamIds() {
    return differingStreamIds;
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
    long tick = checkpoint.tick();
    for (int index = 0; index < checkpoint.streamIds().length; index++) {
      int streamId = checkpoint.streamIds()[index];
      int digest = checkpoint.digests()[index];
      Copy first = copiesByStream.get(streamId);
      for (Copy copy = first; copy != null; copy = copy.next()) {
        if (copy.tick() == tick && copy.digest() != digest) {
          differingStreamIds.add(
              SavedStateId.isReserved(streamId)
                  ? new SavedStateId(streamId, tick).getComponentStreamId()
                  : streamId);
        }
      }
      copiesByStream.put(streamId, new Copy(tick, worker, digest, first));
    }
  }
}
