package io.bumpless.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class FrozenTableTest {
  private static final int WORD_COUNT = 2_000_003;

  private final long[] initialWords = LongStream.range(0, WORD_COUNT).toArray();
  private final TableSet tables = createTables(initialWords);

  @AfterEach
  void closeTables() {
    tables.close();
  }

  @Test
  void aRangeThatIsRewrittenWordByWordCostsItsSizeOnce() {
    try (FrozenTables snapshot = tables.freeze(SnapshotPolicy.OVERWRITE_LOG)) {
      overwriteRange(12_345, WORD_COUNT / 2, 1);
      long firstPassBytes = snapshot.getExtraBytes();
      for (int step = 0; step < 2; step++) {
        overwriteRange(12_345, WORD_COUNT / 2, 1);
      }

      // A slab of 1 MiB holds 15 chunks with their headers, and the last slab is partly empty.
      long rangeBytes = tables.getSizeBytes() / 2;
      assertThat(snapshot.getExtraBytes())
          .isEqualTo(firstPassBytes)
          .isLessThan(rangeBytes * 16 / 15 + (1 << 20));
      assertUnchanged(snapshot);
    }
  }

  @RepeatedTest(4)
  void staysExactAfterOverlappingRuns(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    try (FrozenTables snapshot = tables.freeze(SnapshotPolicy.OVERWRITE_LOG)) {
      int startWord = WORD_COUNT - 10;
      for (int step = 0; step < 200; step++) {
        int length = 1 + random.nextInt(1 << random.nextInt(16));
        overwriteRange(startWord, Math.min(WORD_COUNT, startWord + length), 1 + random.nextInt(9));
        startWord =
            Math.clamp(startWord + random.nextLong(-3L * length, 2L * length), 0, WORD_COUNT - 1);
      }

      assertUnchanged(snapshot);
    }
  }

  @RepeatedTest(4)
  void indexedReadsStayExactWhileTheLogGrows(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    // The last three chunks, whose logs reach their limit and end with a copy of the chunk.
    int firstWord = WORD_COUNT - 20_000;
    try (FrozenTables snapshot = tables.freeze(SnapshotPolicy.OVERWRITE_LOG)) {
      RecordSource reader = new IndexedTableReader(snapshot.getTable(0));
      for (int step = 0; step < 3_000; step++) {
        int startWord = random.nextInt(firstWord, WORD_COUNT);
        int length = 1 + random.nextInt(1 << random.nextInt(8));
        overwriteRange(startWord, Math.min(WORD_COUNT, startWord + length), 1 + random.nextInt(99));

        int readWord = random.nextBoolean() ? startWord - 3 : random.nextInt(firstWord, WORD_COUNT);
        int count = Math.min(1 + random.nextInt(200), WORD_COUNT - readWord);
        byte[] actual = new byte[count * Long.BYTES];
        reader.readRecords(readWord, count, actual);
        MemorySegment expected =
            MemorySegment.ofArray(initialWords)
                .asSlice((long) readWord * Long.BYTES, actual.length);
        assertThat(MemorySegment.ofArray(actual).mismatch(expected)).isEqualTo(-1);
      }
    }
  }

  private void overwriteRange(int startWord, int endWord, int wordsPerWrite) {
    tables.beginStep();
    for (int word = startWord; word < endWord; word += wordsPerWrite) {
      int count = Math.min(wordsPerWrite, endWord - word);
      tables.prepareWrite(0, word, count);
      tables.getTable(0).getWords().copyFrom(word, new long[count], 0, count);
    }
    tables.endStep(true);
  }

  private void assertUnchanged(FrozenTables snapshot) {
    long[] actual = new long[WORD_COUNT];
    snapshot.getTable(0).read(0, MemorySegment.ofArray(actual));
    assertThat(Arrays.mismatch(actual, initialWords)).isEqualTo(-1);
  }

  private static TableSet createTables(long[] words) {
    TableLayout layout = new TableLayout("words", Long.BYTES, words.length, false);
    StoredTable table = StoredTable.allocate(layout, words.length);
    table.getWords().copyFrom(0, words, 0, words.length);
    return new TableSet(new StateLayout("test", List.of(layout)), List.of(table));
  }
}
