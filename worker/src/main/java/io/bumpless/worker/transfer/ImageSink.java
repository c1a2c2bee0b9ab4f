package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;

/** The destination of a {@link Download}. */
public interface ImageSink {
  /** Returns the lane on which {@link #startImage} and {@link #writeBlocks} run. */
  Scheduler.Lane getLane();

  void startImage(TransferMessage.Image image);

  /** Appends whole blocks, or the rest, of the current image. It must not retain {@code bytes}. */
  void writeBlocks(byte[] bytes, int offset, int length) throws IOException;

  /** Runs {@code release}, which lets the download request {@code writtenBytes} more. */
  default void paceWrite(int writtenBytes, Runnable release) {
    release.run();
  }

  /** Runs on the event loop once enough sources have opened the images. */
  default void handleOpened() {}

  /** Runs on the event loop after the last write, when the images are trusted. */
  void handleCompletion();

  /** Runs on the event loop if the download fails. Writes may still be queued on the lane. */
  void handleFailure();
}
