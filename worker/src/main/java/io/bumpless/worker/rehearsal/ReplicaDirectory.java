package io.bumpless.worker.rehearsal;

import io.bumpless.worker.replica.Replica;
import org.jspecify.annotations.Nullable;

/** The replicas of this worker, as preparations see them. */
public interface ReplicaDirectory {
  /** Returns null if there is no replica of {@code streamId}, or it lacks its newest plan. */
  @Nullable Replica findReplica(int streamId);

  /** Returns the tick that the region steps next, or {@link Replica#UNKNOWN_TICK}. */
  long findCurrentTick(int regionId);

  /** Runs {@code action} when the replica of {@code streamId} is between two ticks. */
  void runBetweenTicks(int streamId, Runnable action);
}
