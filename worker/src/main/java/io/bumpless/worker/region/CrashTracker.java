package io.bumpless.worker.region;

import io.bumpless.protocol.ReplicaReport;
import io.bumpless.runtime.Clock;
import io.bumpless.worker.fragment.Fragment;
import io.bumpless.worker.replica.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The steps of one region that this machine could not run, until their replicas are past them. */
final class CrashTracker {
  /** The time for the managers to see the replicas prepared, and to commit their change. */
  private static final long RETRY_DELAY_NS = 5_000_000_000L;

  private final Clock clock;
  private final Map<Integer, Replica> replicas;
  private final Map<Integer, ReplicaReport.Crash> crashes = new TreeMap<>();

  /** By stream, when the wait before the next retry of its crashed step began. */
  private final Map<Integer, Long> retryWaitStartsNs = new TreeMap<>();

  /** {@code replicas} is a live view of the region's replicas by stream. */
  CrashTracker(Clock clock, Map<Integer, Replica> replicas) {
    this.clock = clock;
    this.replicas = replicas;
  }

  boolean isEmpty() {
    return crashes.isEmpty();
  }

  void recordCrash(Replica replica, long tick) {
    int streamId = replica.getStreamId();
    crashes.put(
        streamId,
        new ReplicaReport.Crash(
            streamId, tick, hasCrashed(streamId, tick), replica.getFirstUncomputedTick()));
    retryWaitStartsNs.remove(streamId);
  }

  void removeCrash(int streamId) {
    crashes.remove(streamId);
  }

  void removePassedCrashes() {
    crashes.values().removeIf(this::hasPassed);
  }

  List<ReplicaReport.Crash> listCrashes() {
    return crashes.values().stream().filter(crash -> !hasPassed(crash)).toList();
  }

  /**
   * Returns true while {@code fragment} waits before it repeats a crashed step, during a change. A
   * crash discards the states of the whole fragment, and the change needs them for its preparation.
   * That change may be the only remedy.
   *
   * @param isMigrating true while the change migrates a state, which starts the wait again
   */
  boolean isRetryDeferred(Fragment fragment, boolean isMigrating) {
    long nowNs = clock.getMonotonicNs();
    for (Replica replica : fragment.getReplicas()) {
      int streamId = replica.getStreamId();
      if (hasCrashed(streamId, fragment.getNextTick()) && replica.getState() != null) {
        if (isMigrating) {
          retryWaitStartsNs.remove(streamId);
        }
        return nowNs - retryWaitStartsNs.computeIfAbsent(streamId, _ -> nowNs) < RETRY_DELAY_NS;
      }
    }
    return false;
  }

  private boolean hasCrashed(int streamId, long tick) {
    ReplicaReport.Crash crash = crashes.get(streamId);
    return crash != null && crash.tick() == tick;
  }

  private boolean hasPassed(ReplicaReport.Crash crash) {
    Replica replica = replicas.get(crash.streamId());
    return replica == null || (replica.getState() != null && replica.getNextTick() > crash.tick());
  }
}
