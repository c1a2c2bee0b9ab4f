package io.bumpless.engine.state;

import java.lang.foreign.MemorySegment;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Makes many small reads of a {@link FrozenTable}, for one thread.
 *
 * <p>A plain read traverses its chunk's whole log, which live steps extend meanwhile. This reader
 * traverses each entry once, and indexes it by the buckets of the table that it overlaps.
 */
public final class IndexedTableReader implements RecordSource {
  /** Divides the chunk size of every {@link SnapshotPolicy}. */
  private static final int BUCKET_BYTES = 512;

  private static final int NO_NODE = -1;

  private final FrozenTable table;
  private final Long2LongHashMap newestEntriesByChunk = new Long2LongHashMap(FrozenTable.NO_ENTRY);
  private final LongArrayList unindexedEntries = new LongArrayList();

  // Each bucket has a linked list of nodes, newest entry first.
  private final Long2LongHashMap firstNodesByBucket = new Long2LongHashMap(NO_NODE);
  private final LongArrayList nodeEntries = new LongArrayList();
  private final IntArrayList nextNodes = new IntArrayList();

  public IndexedTableReader(FrozenTable table) {
    this.table = table;
  }

  @Override
  public void readRecords(long firstIndex, int count, byte[] target) {
    MemorySegment records = MemorySegment.ofArray(target);
    long startOffset = firstIndex * table.getRecordBytes();
    long endOffset = (firstIndex + count) * table.getRecordBytes();
    for (long offset = startOffset; offset < endOffset; ) {
      long sizeBytes = Math.min(endOffset - offset, BUCKET_BYTES - offset % BUCKET_BYTES);
      readWithinBucket(offset, records.asSlice(offset - startOffset, sizeBytes));
      offset += sizeBytes;
    }
  }

  private void readWithinBucket(long offset, MemorySegment target) {
    table.copyLiveBytes(offset, target);
    indexNewEntries(table.getChunk(offset));
    int node = (int) firstNodesByBucket.get(offset / BUCKET_BYTES);
    for (; node != NO_NODE; node = nextNodes.getInt(node)) {
      table.applyEntry(table.getChunk(offset), nodeEntries.getLong(node), offset, target);
    }
  }

  private void indexNewEntries(int chunk) {
    long indexedEntry = newestEntriesByChunk.get(chunk);
    unindexedEntries.clear();
    for (long entry = table.getNewestEntry(chunk);
        entry != indexedEntry;
        entry = FrozenTable.getPreviousEntry(table.readHeader(entry))) {
      unindexedEntries.addLong(entry);
    }
    for (int index = unindexedEntries.size() - 1; index >= 0; index--) {
      indexEntry(chunk, unindexedEntries.getLong(index));
    }
  }

  private void indexEntry(int chunk, long entry) {
    long header = table.readHeader(entry);
    long startOffset = table.getEntryOffset(chunk, header);
    long endOffset = startOffset + FrozenTable.getEntryBytes(header);
    for (long bucket = startOffset / BUCKET_BYTES; bucket * BUCKET_BYTES < endOffset; bucket++) {
      nextNodes.addInt((int) firstNodesByBucket.put(bucket, nodeEntries.size()));
      nodeEntries.addLong(entry);
    }
    newestEntriesByChunk.put(chunk, entry);
  }
}
