package io.bumpless.engine.state;

import io.bumpless.engine.memory.NativeWords;
import io.bumpless.engine.memory.Words;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * Finds the bytes in which two versions of a table differ, one chunk at a time. It reads only the
 * words that the log of the older version names, and those that were appended.
 */
public final class TableDiff {
  /** Receives the differences in ascending order. */
  public interface Visitor {
    /**
     * Takes the {@code length} bytes at {@code offset} of the table, which both arrays hold from
     * {@code start} on. {@code oldBytes} is undefined from the word in which the old table ended.
     */
    void visitChange(long offset, byte[] oldBytes, byte[] newBytes, int start, int length);
  }

  private final FrozenTable older;
  private final FrozenTable newer;
  private final int chunkBytes;
  private final long appendedOffset;
  private final byte[] oldBytes;
  private final byte[] newBytes;
  private final MemorySegment oldChunk;
  private final MemorySegment newChunk;
  private final BitSet writtenWords = new BitSet();
  private int nextChunk;

  /** The log of {@code older} must have ended when {@code newer} was frozen. */
  public TableDiff(FrozenTable older, FrozenTable newer) {
    this.older = older;
    this.newer = newer;
    chunkBytes = newer.getChunkBytes();
    appendedOffset =
        newer.getSizeBytes() > older.getSizeBytes()
            ? older.getSizeBytes() / Long.BYTES * Long.BYTES
            : Long.MAX_VALUE;
    oldBytes = new byte[Math.clamp(getPaddedBytes(), 0, chunkBytes)];
    newBytes = new byte[oldBytes.length];
    oldChunk = MemorySegment.ofArray(oldBytes);
    newChunk = MemorySegment.ofArray(newBytes);
  }

  public boolean isComplete() {
    return (long) nextChunk * chunkBytes >= newer.getSizeBytes();
  }

  /** Visits the differences in the next chunk, and returns the count of bytes that it compared. */
  public int compareNextChunk(Visitor visitor) {
    int chunk = nextChunk++;
    long chunkOffset = (long) chunk * chunkBytes;
    readOldWords(chunk, chunkOffset);
    if (writtenWords.isEmpty()) {
      return 0;
    }
    readNewWords(chunk, chunkOffset);
    int comparedBytes = writtenWords.cardinality() * Long.BYTES;
    // A log also preserves the neighbors of a write.
    for (int word = writtenWords.nextSetBit(0);
        word >= 0 && chunkOffset + (long) word * Long.BYTES < appendedOffset;
        word = writtenWords.nextSetBit(word + 1)) {
      if (oldChunk.getAtIndex(NativeWords.WORD, word)
          == newChunk.getAtIndex(NativeWords.WORD, word)) {
        writtenWords.clear(word);
      }
    }
    forEachRange(
        (start, length) -> {
          long offset = chunkOffset + start;
          int recordBytes = (int) Math.min(length, newer.getSizeBytes() - offset);
          visitor.visitChange(offset, oldBytes, newBytes, start, recordBytes);
        });
    return comparedBytes;
  }

  private interface RangeConsumer {
    void accept(int start, int length);
  }

  private void readOldWords(int chunk, long chunkOffset) {
    writtenWords.clear();
    long entry =
        chunkOffset < older.getSizeBytes() ? older.getNewestEntry(chunk) : FrozenTable.NO_ENTRY;
    while (entry != FrozenTable.NO_ENTRY) {
      long header = older.readHeader(entry);
      long start = older.getEntryOffset(chunk, header) - chunkOffset;
      markWritten(start, start + FrozenTable.getEntryBytes(header));
      entry = older.applyEntry(chunk, entry, chunkOffset, oldChunk);
    }
    if (appendedOffset < chunkOffset + chunkBytes) {
      markWritten(
          Math.max(appendedOffset - chunkOffset, 0),
          Math.min(getPaddedBytes() - chunkOffset, chunkBytes));
    }
  }

  private void readNewWords(int chunk, long chunkOffset) {
    forEachRange(
        (start, length) -> newer.copyLiveBytes(chunkOffset + start, newChunk, start, length));
    newer.applyEntries(chunk, chunkOffset, newChunk);
  }

  private void markWritten(long start, long end) {
    writtenWords.set((int) (start / Long.BYTES), (int) (end / Long.BYTES));
  }

  private void forEachRange(RangeConsumer consumer) {
    for (int word = writtenWords.nextSetBit(0); word >= 0; ) {
      int endWord = writtenWords.nextClearBit(word);
      consumer.accept(word * Long.BYTES, (endWord - word) * Long.BYTES);
      word = writtenWords.nextSetBit(endWord);
    }
  }

  private long getPaddedBytes() {
    return Words.countWords(newer.getSizeBytes()) * Long.BYTES;
  }
}
