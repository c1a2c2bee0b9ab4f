package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.snapshot.CheckpointWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a dispute needs of a replica with a {@link WorkerAssignment.Halt}. */
public final class HaltReporter {
  private final Replica replica;
  private final CheckpointWriter writer;

  /** The tick of the snapshot that a dispute has taken of the current state, or 0. */
  private long snapshotTick;

  HaltReporter(Replica replica, CheckpointWriter writer) {
    this.replica = replica;
    this.writer = writer;
  }

  /**
   * Writes the state after the halt tick, if the dispute needs it. A candidate from before a
   * restart stays.
   */
  public void writeSnapshot() {
    WorkerAssignment.Halt halt = requireNonNull(replica.getPlan().halt());
    if (halt.needsSnapshot()
        && !(halt.tick() == halt.candidateTick()
            && writer.hasSnapshot(replica.getStreamId(), halt.tick()))) {
      writer.write(replica.openSnapshot());
      snapshotTick = halt.tick();
    }
  }

  /** Returns the requested history, or null until that is known and its snapshot is stored. */
  public @Nullable ReplicaHistory createReport() {
    WorkerAssignment.Halt halt = requireNonNull(replica.getPlan().halt());
    int streamId = replica.getStreamId();
    long lastTick = replica.getNextTick() == Replica.UNKNOWN_TICK ? 0 : replica.getNextTick() - 1;
    if (!halt.needsSnapshot() && halt.firstReportedTick() != 0) {
      return replica.getHistory().createReport(streamId, halt.firstReportedTick(), lastTick);
    }
    if (!halt.needsSnapshot() || (replica.getState() != null && lastTick > halt.tick())) {
      return new ReplicaHistory(streamId, List.of(), 0, null, lastTick);
    }
    boolean isComplete =
        replica.getReplicaState() == ReplicaState.RETIRED
            || (snapshotTick == halt.tick() && !writer.isPending(streamId, halt.tick()));
    return isComplete
        ? replica.getHistory().createReport(streamId, halt.firstReportedTick(), halt.tick())
        : null;
  }

  void clear() {
    snapshotTick = 0;
  }
}
