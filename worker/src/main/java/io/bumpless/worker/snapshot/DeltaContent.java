package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.ReadableSnapshot.BLOCK_BYTES;

import io.bumpless.engine.WriteLog;
import io.bumpless.engine.state.TableDiff;
import io.bumpless.protocol.codec.ChunkArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a snapshot as a {@link Delta}, and derives its digest from that of its parent. It leaves
 * the snapshot open, so that a compaction can follow.
 */
final class DeltaContent implements FileJob.Content {
  /** Each word costs about as much time as this many bytes of a whole snapshot. */
  private static final int SCATTERED_COST_FACTOR = 16;

  private final LiveSnapshot snapshot;
  private final WriteLog log;
  private final CheckpointFile.Extent parent;
  private final long[] parentSectionSizes;
  private final long[] sectionSizes;
  private final long[] sectionOffsets;
  private final DeltaPages pages = new DeltaPages();
  private final BlockChecksums checksums;

  /** From this block on, the checksums do not follow from the parent's. */
  private int nextRecomputedBlock;

  /** The section that {@link #diff} compares. The first one is the header. */
  private int section;

  private @Nullable TableDiff diff;

  /**
   * @param log the writes from {@code parent} to {@code snapshot}
   * @param parentChecksums those of the blocks of the parent's snapshot; empty if they are unknown
   */
  DeltaContent(
      LiveSnapshot snapshot, WriteLog log, CheckpointFile.Extent parent, int[] parentChecksums) {
    this.snapshot = snapshot;
    this.log = log;
    this.parent = parent;
    parentSectionSizes = prependHeaderSize(log.getTableSizes(), parent.getSnapshotBytes());
    sectionSizes =
        prependHeaderSize(snapshot.getSnapshot().getTableSizes(), snapshot.getSizeBytes());
    sectionOffsets = Delta.computeOffsets(sectionSizes);
    checksums = new BlockChecksums(parentChecksums, snapshot.getSizeBytes());
    nextRecomputedBlock = Math.min(parentChecksums.length, findFirstShiftedBlock());
  }

  /** Returns the checksum of each block of the snapshot, once the delta is written. */
  int[] getChecksums() {
    return checksums.getValues();
  }

  @Override
  public boolean writeSlice(CheckpointFile.Writer file) throws IOException {
    if (section == 0) {
      file.startSnapshot(snapshot.getStreamId(), snapshot.getTick());
      byte[] header = snapshot.getSnapshot().getHeader();
      pages.addPatch(0, header, 0, header.length);
      startNextTable();
    }
    if (diff != null) {
      compareTables();
      pages.writeFullPages(file);
      return false;
    }
    int blockCount = checksums.getValues().length;
    if (nextRecomputedBlock < blockCount) {
      int endBlock = Math.min(blockCount, nextRecomputedBlock + FileJob.SLICE_BLOCK_COUNT);
      recomputeChecksums(nextRecomputedBlock, endBlock);
      nextRecomputedBlock = endBlock;
      return false;
    }
    recomputeChecksums(0, (int) Math.ceilDiv(sectionSizes[0], BLOCK_BYTES));
    long[] pageOffsets = pages.finishPages(file);
    file.declareDelta(
        new Delta(
            parent.tick(),
            parent.computeDigest(),
            SnapshotDigest.computeValue(checksums.getValues()),
            parentSectionSizes,
            sectionSizes,
            pageOffsets));
    return true;
  }

  @Override
  public void close() {
    log.close();
  }

  private void compareTables() {
    long costBytes = 0;
    while (diff != null && costBytes < FileJob.SLICE_BYTES) {
      if (diff.isComplete()) {
        startNextTable();
      } else {
        costBytes +=
            Math.min(BLOCK_BYTES, SCATTERED_COST_FACTOR * diff.compareNextChunk(this::addChange));
      }
    }
  }

  private void startNextTable() {
    section++;
    diff =
        section < sectionSizes.length
            ? log.compareTable(section - 1, snapshot.getSnapshot())
            : null;
  }

  private void addChange(
      long tableOffset, byte[] oldBytes, byte[] newBytes, int start, int length) {
    long offset = sectionOffsets[section] + tableOffset;
    pages.addPatch(offset, newBytes, start, length);
    if (offset / BLOCK_BYTES < nextRecomputedBlock) {
      checksums.applyChange(offset, oldBytes, newBytes, start, length);
    }
  }

  private void recomputeChecksums(int firstBlock, int endBlock) {
    byte[] block = ChunkArrays.acquireArray(BLOCK_BYTES);
    for (int blockIndex = firstBlock; blockIndex < endBlock; blockIndex++) {
      long offset = (long) blockIndex * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, snapshot.getSizeBytes() - offset);
      snapshot.read(offset, block, 0, length);
      checksums.setBlock(blockIndex, block, length);
    }
    ChunkArrays.releaseArray(block);
  }

  /** A section of another size shifts all bytes after it, and its last word has no old value. */
  private int findFirstShiftedBlock() {
    int resized = Arrays.mismatch(sectionSizes, parentSectionSizes);
    if (resized < 0) {
      return Integer.MAX_VALUE;
    }
    long keptBytes = resized == 0 ? 0 : parentSectionSizes[resized] / Long.BYTES * Long.BYTES;
    return (int) ((sectionOffsets[resized] + keptBytes) / BLOCK_BYTES);
  }

  private static long[] prependHeaderSize(long[] tableSizes, long snapshotBytes) {
    long headerBytes = snapshotBytes - LongStream.of(tableSizes).sum();
    return LongStream.concat(LongStream.of(headerBytes), LongStream.of(tableSizes)).toArray();
  }
}
