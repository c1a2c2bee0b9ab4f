package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;

/** Supplies the snapshots of exports. */
public interface ExportSource {
  /** Receives the progress of one copy, on the event loop. */
  interface Listener {
    /** The copy holds the state after {@code tick}. */
    void handleOpened(long tick, long sizeBytes);

    /** The snapshot is in the store. */
    void handleCompletion(long crc32c);

    void handleFailure(String reason);
  }

  /** Starts to store the current state of {@code streamId} as {@code id}. */
  void startCopy(int streamId, SavedStateId id, Listener listener);
}
