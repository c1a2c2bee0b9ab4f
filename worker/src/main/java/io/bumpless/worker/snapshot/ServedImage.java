package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.codec.ChunkArrays;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * Answers read requests for one image, on its lane. It also checksums the blocks that nobody
 * requests, so a destination can verify the bytes from other replicas against this one.
 */
final class ServedImage {
  private final SnapshotImage image;
  private final CRC32C checksum = new CRC32C();

  /** Element {@code i} is the CRC-32C of the first {@code i} blocks. */
  private final int[] prefixChecksums;

  private long checksummedBytes;

  ServedImage(SnapshotImage image) {
    this.image = image;
    prefixChecksums = new int[countBlocks(image.getSizeBytes()) + 1];
  }

  SnapshotImage getImage() {
    return image;
  }

  /** Answers {@code request}. No later request may start before {@code releasedBytes}. */
  WorkerPeerMessage readChunk(ReadSnapshot request, long releasedBytes) throws IOException {
    long offset = request.offset();
    byte[] bytes = acquireArray(offset, request.length());
    if (!checksumBlocksBefore(offset) || (bytes.length > 0 && !readBlocks(offset, bytes))) {
      return new WorkerPeerMessage.SnapshotUnavailable(request.transferId());
    }
    image.release(releasedBytes);
    return new WorkerPeerMessage.SnapshotChunk(
        request.transferId(),
        image.getTick(),
        image.getSizeBytes(),
        offset,
        bytes,
        prefixChecksums[countBlocks(offset)],
        prefixChecksums[countBlocks(offset + bytes.length)]);
  }

  private boolean checksumBlocksBefore(long offset) throws IOException {
    boolean isIntact = true;
    while (isIntact && checksummedBytes < offset) {
      byte[] block = acquireArray(checksummedBytes, SnapshotImage.BLOCK_BYTES);
      isIntact = readBlocks(checksummedBytes, block);
      ChunkArrays.releaseArray(block);
    }
    return isIntact;
  }

  private boolean readBlocks(long offset, byte[] target) throws IOException {
    if (!image.read(offset, target, target.length)) {
      return false;
    }
    while (checksummedBytes < offset + target.length) {
      int start = (int) (checksummedBytes - offset);
      int length = Math.min(SnapshotImage.BLOCK_BYTES, target.length - start);
      checksum.update(target, start, length);
      checksummedBytes += length;
      prefixChecksums[countBlocks(checksummedBytes)] = (int) checksum.getValue();
    }
    return true;
  }

  private byte[] acquireArray(long offset, int maxLength) {
    return ChunkArrays.acquireArray((int) Math.min(maxLength, image.getSizeBytes() - offset));
  }

  private static int countBlocks(long sizeBytes) {
    return (int) Math.ceilDiv(sizeBytes, SnapshotImage.BLOCK_BYTES);
  }
}
