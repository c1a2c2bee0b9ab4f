package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;
import java.io.IOException;

/**
 * Splits the bytes of an import into its images, and those into the blocks of a checkpoint file.
 */
final class ImageSequenceWriter {
  private final CheckpointFile.Writer file;
  private final SavedStateId firstId;
  private final long[] imageSizes;
  private final byte[] block = new byte[SnapshotImage.BLOCK_BYTES];
  private int imageIndex;
  private long imageOffset;
  private int bufferedBytes;

  ImageSequenceWriter(CheckpointFile.Writer file, SavedStateId firstId, long[] imageSizes) {
    this.file = file;
    this.firstId = firstId;
    this.imageSizes = imageSizes;
  }

  /** Returns true once the last image is complete. */
  boolean appendBytes(byte[] bytes) throws IOException {
    for (int offset = 0; offset < bytes.length; ) {
      int blockBytes = (int) Math.min(block.length, imageSizes[imageIndex] - imageOffset);
      int length = Math.min(bytes.length - offset, blockBytes - bufferedBytes);
      System.arraycopy(bytes, offset, block, bufferedBytes, length);
      offset += length;
      bufferedBytes += length;
      if (bufferedBytes == blockBytes) {
        writeBlock();
      }
    }
    return imageIndex == imageSizes.length;
  }

  private void writeBlock() throws IOException {
    if (imageOffset == 0) {
      SavedStateId id = firstId.selectPart(imageIndex);
      file.startImage(id.streamId(), id.tick());
    }
    file.writeBlocks(block, 0, bufferedBytes);
    imageOffset += bufferedBytes;
    bufferedBytes = 0;
    if (imageOffset == imageSizes[imageIndex]) {
      imageIndex++;
      imageOffset = 0;
    }
  }
}
