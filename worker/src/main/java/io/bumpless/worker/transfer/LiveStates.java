package io.bumpless.worker.transfer;

import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The running replicas of a worker, as a source of snapshots. */
public interface LiveStates {
  /**
   * Returns the next tick of a replica, or 0 if it has no state or its route has another
   * generation.
   */
  long getNextTick(int streamId, long generation);

  /** Returns true while the step of a slow component delays the snapshots of its replica. */
  boolean isInSlowStep(int streamId);

  /**
   * Passes a replica's snapshot after {@code tick} to {@code onSnapshot}, now or once it has
   * stepped that tick; null if it cannot.
   */
  void requestSnapshot(int streamId, long tick, Consumer<@Nullable ReadableSnapshot> onSnapshot);
}
