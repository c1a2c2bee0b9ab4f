package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;
import java.io.IOException;

/**
 * Splits the bytes of an import into its snapshots, and those into the blocks of a checkpoint file.
 */
final class SnapshotSequenceWriter {
  private final CheckpointFile.Writer file;
  private final SavedStateId firstId;
  private final long[] snapshotSizes;
  private final byte[] block = new byte[ReadableSnapshot.BLOCK_BYTES];
  private int snapshotIndex;
  private long snapshotOffset;
  private int bufferedBytes;

  SnapshotSequenceWriter(CheckpointFile.Writer file, SavedStateId firstId, long[] snapshotSizes) {
    this.file = file;
    this.firstId = firstId;
    this.snapshotSizes = snapshotSizes;
  }

  /** Returns true once the last snapshot is complete. */
  boolean appendBytes(byte[] bytes) throws IOException {
    for (int offset = 0; offset < bytes.length; ) {
      int blockBytes = (int) Math.min(block.length, snapshotSizes[snapshotIndex] - snapshotOffset);
      int length = Math.min(bytes.length - offset, blockBytes - bufferedBytes);
      System.arraycopy(bytes, offset, block, bufferedBytes, length);
      offset += length;
      bufferedBytes += length;
      if (bufferedBytes == blockBytes) {
        writeBlock();
      }
    }
    return snapshotIndex == snapshotSizes.length;
  }

  private void writeBlock() throws IOException {
    if (snapshotOffset == 0) {
      SavedStateId id = firstId.selectPart(snapshotIndex);
      file.startSnapshot(id.streamId(), id.tick());
    }
    file.writeBlocks(block, 0, bufferedBytes);
    snapshotOffset += bufferedBytes;
    bufferedBytes = 0;
    if (snapshotOffset == snapshotSizes[snapshotIndex]) {
      snapshotIndex++;
      snapshotOffset = 0;
    }
  }
}
