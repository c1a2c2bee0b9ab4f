package io.bumpless.engine.state;

import io.bumpless.engine.memory.Words;
import io.bumpless.sdk.Table;

/**
 * The declaration of one table.
 *
 * @param maxRecordCount the limit of a growable table, or the exact count of a fixed one
 */
public record TableLayout(String name, int recordBytes, long maxRecordCount, boolean isGrowable) {

  public TableLayout {
    if (recordBytes < 1 || recordBytes > Table.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "table %s has recordBytes=%d; expected 1 to %d"
              .formatted(name, recordBytes, Table.MAX_RECORD_BYTES));
    }
    if (maxRecordCount < 0 || maxRecordCount > Table.MAX_SIZE_BYTES / recordBytes) {
      throw new IllegalArgumentException(
          "table %s has %d records; expected 0 to %d"
              .formatted(name, maxRecordCount, Table.MAX_SIZE_BYTES / recordBytes));
    }
  }

  public long getInitialRecordCount() {
    return isGrowable ? 0 : maxRecordCount;
  }

  public long getMaxSizeBytes() {
    return maxRecordCount * recordBytes;
  }

  public long getMaxWordCount() {
    return Words.countWords(getMaxSizeBytes());
  }
}
