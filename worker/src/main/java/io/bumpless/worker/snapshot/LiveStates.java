package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import org.jspecify.annotations.Nullable;

/** The running replicas of a worker, as a source of snapshots. */
public interface LiveStates {

  /** Describes a replica's current state, or returns null if it has none. */
  WorkerPeerMessage.@Nullable SnapshotOffer getOffer(int streamId);

  /** Returns true while any state newer than the last cut may be wrong, and must not be copied. */
  boolean isDisputed();

  /** Returns the tick of the last cut of a replica, or a lower one if that is unknown. */
  long getCutTick(int streamId);

  /** Opens a snapshot of the state that {@link #getOffer} has just described. */
  SnapshotImage openImage(int streamId);

  /**
   * Makes that replica pass its snapshot to {@link SnapshotServer#serveRequestedImage} when it has
   * stepped {@code futureTick}.
   */
  void requestImage(int streamId, long futureTick);
}
