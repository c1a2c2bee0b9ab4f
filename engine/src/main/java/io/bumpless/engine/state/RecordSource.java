package io.bumpless.engine.state;

/** Supplies the records of one table: stored, initial or converted ones. */
public interface RecordSource {
  int BATCH_BYTES = 8 << 10;

  /** Writes {@code count} records, from {@code firstIndex} on, to the start of {@code target}. */
  void readRecords(long firstIndex, int count, byte[] target);

  /** Returns how many records of {@code layout} to read at once. */
  static int getBatchRecordCount(TableLayout layout) {
    return Math.clamp(layout.maxRecordCount(), 1, Math.max(BATCH_BYTES / layout.recordBytes(), 1));
  }

  /** Returns a target for {@link #getBatchRecordCount} records. */
  static byte[] allocateBatch(TableLayout layout) {
    return new byte[getBatchRecordCount(layout) * layout.recordBytes()];
  }
}
