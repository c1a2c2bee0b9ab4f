package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;

/** The destination of a {@link Download}. */
public interface SnapshotSink {
  /** Returns the executor on which {@link #startSnapshot} and {@link #writeBlocks} run. */
  Scheduler.Executor getExecutor();

  void startSnapshot(TransferMessage.Snapshot snapshot);

  /**
   * Appends whole blocks, or the rest, of the current snapshot. It must not retain {@code bytes}.
   */
  void writeBlocks(byte[] bytes, int offset, int length) throws IOException;

  /** Runs {@code release}, which lets the download request {@code writtenBytes} more. */
  default void paceWrite(int writtenBytes, Runnable release) {
    release.run();
  }

  /** Runs on the event loop once enough sources have opened the snapshots. */
  default void handleOpened() {}

  /** Runs on the event loop after the last write, when the snapshots are trusted. */
  void handleCompletion();

  /** Runs on the event loop if the download fails. Writes may still be queued on the executor. */
  void handleFailure();
}
