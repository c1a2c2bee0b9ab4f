package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.transfer.ChunkPuller;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the blocks of a transfer's snapshots, so that one chunk can hold many small snapshots or
 * part of a large one.
 */
final class BlockMap implements ChunkPuller.Blocks {
  /** The bytes of one snapshot within a chunk. */
  record Part(int snapshotIndex, long snapshotOffset, int chunkOffset, int length) {}

  private final List<TransferMessage.Snapshot> snapshots;

  /** The first block of each snapshot, then the count of blocks. */
  private final int[] firstBlocks;

  BlockMap(List<TransferMessage.Snapshot> snapshots) {
    this.snapshots = snapshots;
    firstBlocks = new int[snapshots.size() + 1];
    for (int index = 0; index < snapshots.size(); index++) {
      firstBlocks[index + 1] =
          firstBlocks[index]
              + (int) Math.ceilDiv(snapshots.get(index).sizeBytes(), ReadableSnapshot.BLOCK_BYTES);
    }
  }

  List<TransferMessage.Snapshot> getSnapshots() {
    return snapshots;
  }

  @Override
  public int getBlockCount() {
    return firstBlocks[snapshots.size()];
  }

  @Override
  public int findEndBlock(int firstBlock, int maxBytes) {
    int endBlock = firstBlock;
    for (int sizeBytes = 0; endBlock < getBlockCount(); endBlock++) {
      sizeBytes += countBytes(endBlock, endBlock + 1);
      if (sizeBytes > maxBytes && endBlock > firstBlock) {
        break;
      }
    }
    return endBlock;
  }

  @Override
  public int countBytes(int firstBlock, int endBlock) {
    Part last = listParts(firstBlock, endBlock).getLast();
    return last.chunkOffset() + last.length();
  }

  List<Part> listParts(int firstBlock, int endBlock) {
    List<Part> parts = new ArrayList<>(1);
    int position = Arrays.binarySearch(firstBlocks, firstBlock);
    int chunkOffset = 0;
    for (int index = position >= 0 ? position : -position - 2;
        firstBlocks[index] < endBlock;
        index++) {
      long start =
          (long) Math.max(0, firstBlock - firstBlocks[index]) * ReadableSnapshot.BLOCK_BYTES;
      long end =
          Math.min(
              snapshots.get(index).sizeBytes(),
              (long) (endBlock - firstBlocks[index]) * ReadableSnapshot.BLOCK_BYTES);
      parts.add(new Part(index, start, chunkOffset, (int) (end - start)));
      chunkOffset += (int) (end - start);
    }
    return parts;
  }
}
