package io.bumpless.engine.state;

import io.bumpless.engine.memory.NativeWords;
import io.bumpless.engine.memory.Words;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The records of one table, packed into words. Bytes after the last record are zero. */
public final class StoredTable implements RecordSource {
  private final TableLayout layout;
  private final Words words;
  private long recordCount;

  public StoredTable(TableLayout layout, long recordCount, Words words) {
    this.layout = layout;
    this.recordCount = recordCount;
    this.words = words;
  }

  /** Returns a table of zeros for a background thread to fill. It never moves when it grows. */
  public static StoredTable allocate(TableLayout layout, long recordCount) {
    NativeWords words = new NativeWords(layout.getMaxWordCount());
    words.prepareFill(recordCount * layout.recordBytes());
    return new StoredTable(layout, recordCount, words);
  }

  public TableLayout getLayout() {
    return layout;
  }

  public Words getWords() {
    return words;
  }

  /** Returns the memory of a table that is not an overlay. */
  public NativeWords getNativeWords() {
    return (NativeWords) words;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public void setRecordCount(long recordCount) {
    this.recordCount = recordCount;
  }

  public long getSizeBytes() {
    return recordCount * layout.recordBytes();
  }

  @Override
  public void readRecords(long firstIndex, int count, byte[] target) {
    int recordBytes = layout.recordBytes();
    MemorySegment segment = getNativeWords().getSegment();
    MemorySegment.copy(
        segment, ValueLayout.JAVA_BYTE, firstIndex * recordBytes, target, 0, count * recordBytes);
  }

  /** Writes records for the first time, in a table that is not running yet. */
  public void fillRecords(long firstIndex, int count, byte[] source) {
    long recordBytes = layout.recordBytes();
    MemorySegment records = MemorySegment.ofArray(source).asSlice(0, count * recordBytes);
    getNativeWords().fill(firstIndex * recordBytes, records);
  }

  /** Overwrites records, in a table that is not running yet. */
  public void writeRecords(long firstIndex, int count, byte[] source) {
    int recordBytes = layout.recordBytes();
    MemorySegment segment = getNativeWords().getSegment();
    MemorySegment.copy(
        source, 0, segment, ValueLayout.JAVA_BYTE, firstIndex * recordBytes, count * recordBytes);
  }
}
