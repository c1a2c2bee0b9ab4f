package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Scheduler;
import java.io.IOException;

/** The destination of a snapshot transfer. */
public interface SnapshotSink {

  /** Returns the lane on which {@link #open} and {@link #write} run. */
  Scheduler.Lane getLane();

  void open(long tick, long sizeBytes) throws IOException;

  /**
   * Appends the next bytes of the image, without retaining {@code bytes}. Returns false to fail the
   * transfer.
   */
  boolean write(byte[] bytes) throws IOException;

  /** Runs on the event loop after the last write. */
  void handleCompletion(long tick);

  /** Runs on the event loop if the source fails. Writes may still be queued on the lane. */
  void handleFailure();
}
