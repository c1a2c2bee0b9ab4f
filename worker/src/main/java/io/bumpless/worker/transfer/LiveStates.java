package io.bumpless.worker.transfer;

import io.bumpless.worker.snapshot.SnapshotImage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The running replicas of a worker, as a source of images. */
public interface LiveStates {
  /**
   * Returns the next tick of a replica, or 0 if it has no state or its route has another
   * generation.
   */
  long getNextTick(int streamId, long generation);

  /** Returns true while the step of a slow component delays the images of its replica. */
  boolean isInSlowStep(int streamId);

  /**
   * Passes a replica's image after {@code tick} to {@code onImage}, now or once it has stepped that
   * tick; null if it cannot.
   */
  void requestImage(int streamId, long tick, Consumer<@Nullable SnapshotImage> onImage);
}
