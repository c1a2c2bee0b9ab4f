package io.bumpless.worker.snapshot;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Writes whole images one after another, and closes each. */
final class WholeContent implements FileJob.Content {
  /** Fits the processor's cache. */
  private static final int BUFFER_BYTES = 4 * SnapshotImage.BLOCK_BYTES;

  private final Deque<SnapshotImage> images;
  private byte[] buffer = new byte[0];
  private long offset;

  WholeContent(List<SnapshotImage> images) {
    this.images = new ArrayDeque<>(images);
  }

  @Override
  public boolean writeSlice(CheckpointFile.Writer file) throws IOException {
    for (int writtenBytes = 0; writtenBytes < FileJob.SLICE_BYTES && !images.isEmpty(); ) {
      SnapshotImage image = images.getFirst();
      if (offset == 0) {
        file.startImage(image.getStreamId(), image.getTick());
      }
      int length = (int) Math.min(BUFFER_BYTES, image.getSizeBytes() - offset);
      if (buffer.length < length) {
        buffer = new byte[length];
      }
      image.read(offset, buffer, 0, length);
      file.writeBlocks(buffer, 0, length);
      writtenBytes += length;
      offset += length;
      image.release(offset);
      if (offset == image.getSizeBytes()) {
        images.removeFirst().close();
        offset = 0;
      }
    }
    return images.isEmpty();
  }

  /** An open image retains the memory of a state that its replica has discarded. */
  @Override
  public void close() throws IOException {
    while (!images.isEmpty()) {
      images.removeFirst().close();
    }
  }
}
