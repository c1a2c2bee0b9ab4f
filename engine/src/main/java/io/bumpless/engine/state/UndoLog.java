package io.bumpless.engine.state;

import io.bumpless.engine.memory.Words;
import java.util.Arrays;

/**
 * The words that one step overwrote. It undoes a failed step, and tells migration and rehearsal
 * what a step wrote. An entry is its old words followed by a header, so it is read backwards:
 *
 * <pre>{@code
 * for (int entry = log.getLastEntry(); entry >= 0; entry = log.getPreviousEntry(entry))
 * }</pre>
 */
public final class UndoLog {
  private static final int MAX_LOG_BYTES = 16 << 20;

  // A header holds the table index (8 bits), the word index (37 bits) and the word count (19 bits).
  private static final int COUNT_BITS = 19;
  private static final int INDEX_BITS = 37;
  private static final int MAX_ENTRY_WORDS = (1 << COUNT_BITS) - 1;

  private long[] log = new long[4];
  private int size;

  void clear() {
    size = 0;
  }

  void append(int tableIndex, Words words, long wordIndex, long wordCount) {
    long endIndex = wordIndex + wordCount;
    for (long index = wordIndex; index < endIndex; index += MAX_ENTRY_WORDS) {
      int count = (int) Math.min(endIndex - index, MAX_ENTRY_WORDS);
      if (size + count >= log.length) {
        grow(size + count + 1);
      }
      if (count == 1) {
        log[size] = words.get(index);
      } else {
        words.copyTo(index, log, size, count);
      }
      log[size + count] = ((((long) tableIndex << INDEX_BITS) | index) << COUNT_BITS) | count;
      size += count + 1;
    }
  }

  void undo(StoredTable[] tables) {
    for (int entry = getLastEntry(); entry >= 0; entry = getPreviousEntry(entry)) {
      int wordCount = getWordCount(entry);
      Words words = tables[getTableIndex(entry)].getWords();
      words.copyFrom(getWordIndex(entry), log, entry - wordCount, wordCount);
    }
  }

  public int getLastEntry() {
    return size - 1;
  }

  public int getPreviousEntry(int entry) {
    return entry - getWordCount(entry) - 1;
  }

  public int getTableIndex(int entry) {
    return (int) (log[entry] >>> (INDEX_BITS + COUNT_BITS));
  }

  public long getWordIndex(int entry) {
    return (log[entry] >>> COUNT_BITS) & ((1L << INDEX_BITS) - 1);
  }

  public int getWordCount(int entry) {
    return (int) (log[entry] & MAX_ENTRY_WORDS);
  }

  private void grow(int minLength) {
    int maxLength = MAX_LOG_BYTES / Long.BYTES;
    if (minLength > maxLength) {
      throw new IllegalStateException(
          "one step may write at most " + MAX_LOG_BYTES + " bytes, counting 8 more for each write");
    }
    log = Arrays.copyOf(log, Math.clamp(2L * log.length, minLength, maxLength));
  }
}
