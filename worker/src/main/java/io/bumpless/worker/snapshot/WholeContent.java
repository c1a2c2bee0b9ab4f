package io.bumpless.worker.snapshot;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Writes whole snapshots one after another, and closes each. */
final class WholeContent implements FileJob.Content {
  /** Fits the processor's cache. */
  private static final int BUFFER_BYTES = 4 * ReadableSnapshot.BLOCK_BYTES;

  private final Deque<ReadableSnapshot> snapshots;
  private byte[] buffer = new byte[0];
  private long offset;

  WholeContent(List<ReadableSnapshot> snapshots) {
    this.snapshots = new ArrayDeque<>(snapshots);
  }

  @Override
  public boolean writeSlice(CheckpointFile.Writer file) throws IOException {
    for (int writtenBytes = 0; writtenBytes < FileJob.SLICE_BYTES && !snapshots.isEmpty(); ) {
      ReadableSnapshot snapshot = snapshots.getFirst();
      if (offset == 0) {
        file.startSnapshot(snapshot.getStreamId(), snapshot.getTick());
      }
      int length = (int) Math.min(BUFFER_BYTES, snapshot.getSizeBytes() - offset);
      if (buffer.length < length) {
        buffer = new byte[length];
      }
      snapshot.read(offset, buffer, 0, length);
      file.writeBlocks(buffer, 0, length);
      writtenBytes += length;
      offset += length;
      snapshot.release(offset);
      if (offset == snapshot.getSizeBytes()) {
        snapshots.removeFirst().close();
        offset = 0;
      }
    }
    return snapshots.isEmpty();
  }

  /** An open snapshot retains the memory of a state that its replica has discarded. */
  @Override
  public void close() throws IOException {
    while (!snapshots.isEmpty()) {
      snapshots.removeFirst().close();
    }
  }
}
