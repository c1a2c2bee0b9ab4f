package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.Delta.PATCH_HEADER_BYTES;

import io.bumpless.protocol.codec.ChunkArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.LongArrayList;

/** Packs ascending patches into the pages of a {@link Delta}. */
final class DeltaPages {
  private final Queue<ByteBuffer> fullPages = new ArrayDeque<>();
  private final LongArrayList pageOffsets = new LongArrayList();
  private ByteBuffer page = acquirePage();

  void addPatch(long offset, byte[] bytes, int start, int length) {
    for (int addedBytes = 0; addedBytes < length; ) {
      if (page.remaining() <= PATCH_HEADER_BYTES) {
        fullPages.add(page.put(new byte[page.remaining()]));
        page = acquirePage();
      }
      if (page.position() == 0) {
        pageOffsets.addLong(offset + addedBytes);
      }
      int partBytes = Math.min(length - addedBytes, page.remaining() - PATCH_HEADER_BYTES);
      page.putLong(Delta.encodePatchHeader(offset + addedBytes, partBytes));
      page.put(bytes, start + addedBytes, partBytes);
      addedBytes += partBytes;
    }
  }

  void writeFullPages(CheckpointFile.Writer file) throws IOException {
    while (!fullPages.isEmpty()) {
      writePage(fullPages.remove(), file);
    }
  }

  /** Writes the rest, and returns the {@link Delta#pageOffsets}. */
  long[] finishPages(CheckpointFile.Writer file) throws IOException {
    writeFullPages(file);
    writePage(page, file);
    return pageOffsets.toLongArray();
  }

  private static ByteBuffer acquirePage() {
    return ByteBuffer.wrap(ChunkArrays.acquireArray(ReadableSnapshot.BLOCK_BYTES));
  }

  private static void writePage(ByteBuffer page, CheckpointFile.Writer file) throws IOException {
    file.writeBlocks(page.array(), page.arrayOffset(), page.position());
    ChunkArrays.releaseArray(page.array());
  }
}
