package io.bumpless.engine.state;

import io.bumpless.engine.memory.NativeWords;
import io.bumpless.engine.memory.SlabAllocator;
import io.bumpless.engine.memory.Words;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * One table of a snapshot: the live memory, plus the words overwritten since the snapshot.
 *
 * <p>The stepping thread publishes old words before it overwrites them. A reader copies the live
 * memory first and then applies the published entries, newest first, so the oldest value of each
 * word remains. Whichever new word the reader saw, it also sees that word's entry. Neither thread
 * ever waits for the other.
 *
 * <p>The entries of each chunk form a linked list. When a list grows too long, one last entry
 * preserves the whole chunk, which bounds memory and the reader's work. A run of consecutive writes
 * is preserved ahead in doubling entries, so a rewritten range costs little more than its size.
 */
public final class FrozenTable {
  // The head of a chunk is the position of its newest entry, then its count of logged words.
  // The header of an entry is the position of the previous one, its start, then its word count - 1.
  private static final int FIELD_BITS = 13;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int POSITION_SHIFT = 2 * FIELD_BITS;
  private static final int COPIED = FIELD_MASK;

  /** An entry is identified by its position in the log, which is never this. */
  static final long NO_ENTRY = 0;

  private final MemorySegment live;
  private final int recordBytes;
  private final long recordCount;
  private final long wordCount;
  private final SlabAllocator log;
  private final int chunkShift;
  private final int maxLoggedWords;
  private final AtomicLongArray heads;
  private volatile long releasedWordCount;

  // The newest contiguous range of preserved words. Only the stepping thread uses it.
  private long runStartWord;
  private long runEndWord;

  FrozenTable(StoredTable table, SlabAllocator log, SnapshotPolicy policy) {
    this.log = log;
    live = table.getNativeWords().getSegment();
    recordBytes = table.getLayout().recordBytes();
    recordCount = table.getRecordCount();
    wordCount = Words.countWords(table.getSizeBytes());
    chunkShift = policy.chunkShift;
    maxLoggedWords = (int) Math.min(policy.maxLoggedWords, wordCount / 2);
    heads = new AtomicLongArray((int) (wordCount >>> chunkShift) + 1);
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getSizeBytes() {
    return recordCount * recordBytes;
  }

  /** Stops preserving the bytes below {@code offset}, which must not be read again. */
  public void release(long offset) {
    releasedWordCount = offset / Long.BYTES;
  }

  /** Fills {@code target} with the bytes at {@code offset}. Any thread may call it. */
  public void read(long offset, MemorySegment target) {
    copyLiveBytes(offset, target);
    long endWord = Words.countWords(offset + target.byteSize());
    for (long chunk = getChunk(offset); chunk << chunkShift < endWord; chunk++) {
      applyEntries((int) chunk, offset, target);
    }
  }

  int getRecordBytes() {
    return recordBytes;
  }

  int getChunkBytes() {
    return Long.BYTES << chunkShift;
  }

  int getChunk(long offset) {
    return (int) ((offset / Long.BYTES) >>> chunkShift);
  }

  /** Must precede {@link #getNewestEntry} in each read. */
  void copyLiveBytes(long offset, MemorySegment target) {
    copyLiveBytes(offset, target, 0, target.byteSize());
  }

  void copyLiveBytes(long offset, MemorySegment target, long targetOffset, long length) {
    MemorySegment.copy(live, offset, target, targetOffset, length);
    VarHandle.loadLoadFence();
  }

  long getNewestEntry(int chunk) {
    return heads.get(chunk) >>> POSITION_SHIFT;
  }

  long readHeader(long entry) {
    return log.getSlab(entry).get(NativeWords.WORD, log.getOffset(entry));
  }

  static long getPreviousEntry(long header) {
    return header >>> POSITION_SHIFT;
  }

  /** Returns the offset in the table of the bytes that an entry preserves. */
  long getEntryOffset(int chunk, long header) {
    return (((long) chunk << chunkShift) + ((header >>> FIELD_BITS) & FIELD_MASK)) * Long.BYTES;
  }

  static long getEntryBytes(long header) {
    return ((header & FIELD_MASK) + 1) * Long.BYTES;
  }

  /** Copies the bytes of {@code entry} that overlap {@code target}. Returns the previous entry. */
  long applyEntry(int chunk, long entry, long targetStart, MemorySegment target) {
    long header = readHeader(entry);
    long entryStart = getEntryOffset(chunk, header);
    long start = Math.max(entryStart, targetStart);
    long end = Math.min(entryStart + getEntryBytes(header), targetStart + target.byteSize());
    if (start < end) {
      long sourceOffset = log.getOffset(entry) + Long.BYTES + start - entryStart;
      MemorySegment.copy(
          log.getSlab(entry), sourceOffset, target, start - targetStart, end - start);
    }
    return getPreviousEntry(header);
  }

  void preserve(long wordIndex, long count) {
    long endWord = Math.min(wordIndex + count, wordCount);
    long startWord = Math.max(wordIndex, releasedWordCount);
    boolean continuesRun = startWord >= runStartWord && startWord <= runEndWord;
    if (continuesRun && endWord > runEndWord) {
      long chunkEnd = Math.min((((endWord - 1) >>> chunkShift) + 1) << chunkShift, wordCount);
      endWord = Math.clamp(2 * runEndWord - runStartWord, endWord, chunkEnd);
      appendEntries(runEndWord, endWord);
      runEndWord = endWord;
    } else if (!continuesRun && startWord < endWord) {
      appendEntries(startWord, endWord);
      runStartWord = startWord;
      runEndWord = endWord;
    }
  }

  private void appendEntries(long firstWord, long endWord) {
    long startWord = firstWord;
    while (startWord < endWord) {
      int chunk = (int) (startWord >>> chunkShift);
      long chunkEnd = Math.min((chunk + 1L) << chunkShift, wordCount);
      int loggedWords = (int) (heads.get(chunk) & FIELD_MASK);
      if (loggedWords != COPIED) {
        long entryEnd = Math.min(endWord, chunkEnd);
        loggedWords += 1 + (int) (entryEnd - startWord);
        if (loggedWords <= maxLoggedWords) {
          appendEntry(chunk, startWord, entryEnd, loggedWords);
        } else {
          appendEntry(chunk, (long) chunk << chunkShift, chunkEnd, COPIED);
        }
      }
      startWord = chunkEnd;
    }
  }

  private void appendEntry(int chunk, long startWord, long endWord, int loggedWords) {
    int count = (int) (endWord - startWord);
    long position = log.allocate(1 + count);
    MemorySegment slab = log.getSlab(position);
    long slabOffset = log.getOffset(position);
    long previous = getNewestEntry(chunk);
    long start = startWord - ((long) chunk << chunkShift);
    long header = (previous << POSITION_SHIFT) | (start << FIELD_BITS) | (count - 1);
    slab.set(NativeWords.WORD, slabOffset, header);
    MemorySegment.copy(
        live, startWord * Long.BYTES, slab, slabOffset + Long.BYTES, (long) count * Long.BYTES);
    heads.setRelease(chunk, (position << POSITION_SHIFT) | loggedWords);
    VarHandle.storeStoreFence();
  }

  void applyEntries(int chunk, long targetStart, MemorySegment target) {
    long entry = getNewestEntry(chunk);
    while (entry != NO_ENTRY) {
      entry = applyEntry(chunk, entry, targetStart, target);
    }
  }
}
