package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.ReadableSnapshot.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads any range of a snapshot, which itself reads only whole blocks. It caches one of them. */
final class BlockReader {
  private final ReadableSnapshot snapshot;
  private final ByteBuffer block;
  private long cachedOffset = -1;

  BlockReader(ReadableSnapshot snapshot) {
    this.snapshot = snapshot;
    block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, snapshot.getSizeBytes()));
  }

  /** Returns the block at {@code offset} until the next read, or null if it is corrupt. */
  @Nullable ByteBuffer readBlock(long offset) throws IOException {
    if (offset != cachedOffset) {
      block.limit((int) Math.min(BLOCK_BYTES, snapshot.getSizeBytes() - offset));
      cachedOffset = snapshot.read(offset, block.array(), 0, block.limit()) ? offset : -1;
    }
    return offset == cachedOffset ? block : null;
  }

  /** Returns false if the range is corrupt. */
  boolean readRange(long startOffset, byte[] target, int targetOffset, int length)
      throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      long offset = startOffset + copiedBytes;
      int start = (int) (offset % BLOCK_BYTES);
      int partBytes = Math.min(length - copiedBytes, BLOCK_BYTES - start);
      if (partBytes == BLOCK_BYTES) {
        if (!snapshot.read(offset, target, targetOffset + copiedBytes, partBytes)) {
          return false;
        }
      } else if (readBlock(offset - start) == null) {
        return false;
      } else {
        block.get(start, target, targetOffset + copiedBytes, partBytes);
      }
      copiedBytes += partBytes;
    }
    return true;
  }
}
