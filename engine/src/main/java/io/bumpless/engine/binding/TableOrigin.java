package io.bumpless.engine.binding;

import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.sdk.RecordConverter;
import io.bumpless.sdk.RecordInitializer;
import org.jspecify.annotations.Nullable;

/**
 * Where the records of one table of a new state come from: a source table for the indexes that it
 * has, and the initializer for the rest.
 */
public final class TableOrigin {
  private final TableLayout layout;
  private final @Nullable RecordInitializer initializer;
  private final StateLayout sourceLayout;
  private final int sourceIndex;
  private final @Nullable RecordConverter converter;

  TableOrigin(
      TableLayout layout,
      @Nullable RecordInitializer initializer,
      StateLayout sourceLayout,
      int sourceIndex,
      @Nullable RecordConverter converter) {
    this.layout = layout;
    this.initializer = initializer;
    this.sourceLayout = sourceLayout;
    this.sourceIndex = sourceIndex;
    this.converter = converter;
  }

  public TableLayout getLayout() {
    return layout;
  }

  /** Returns the index of the source table, or -1 if every record is initial. */
  public int getSourceIndex() {
    return sourceIndex;
  }

  /** Returns the size of the new table, which can exceed the maximum of a growable one. */
  public long getRecordCount(long sourceRecordCount) {
    return Math.max(layout.getInitialRecordCount(), sourceRecordCount);
  }

  /**
   * Returns the new records, for use by one thread.
   *
   * @param source the records of the source table, or null if there is none
   */
  public RecordSource openRecords(@Nullable RecordSource source) {
    RecordSource initial = new ComputedRecords.Initial(layout, initializer);
    if (source == null) {
      return initial;
    }
    TableLayout sourceTable = sourceLayout.getTables().get(sourceIndex);
    RecordSource kept =
        converter == null
            ? source
            : new ComputedRecords.Converted(layout, converter, sourceTable, source);
    long keptEndIndex = Math.min(sourceTable.maxRecordCount(), layout.maxRecordCount());
    return (firstIndex, count, target) -> {
      int keptCount = Math.clamp(keptEndIndex - firstIndex, 0, count);
      if (keptCount > 0) {
        kept.readRecords(firstIndex, keptCount, target);
      }
      if (keptCount < count) {
        readAddedRecords(initial, firstIndex + keptCount, count - keptCount, target, keptCount);
      }
    };
  }

  private void readAddedRecords(
      RecordSource initial, long firstIndex, int count, byte[] target, int targetIndex) {
    if (firstIndex >= layout.maxRecordCount()) {
      String reason = "the new table holds at most " + layout.maxRecordCount() + " records";
      throw new RecordException("migration", layout.name(), firstIndex, reason);
    }
    byte[] added = new byte[count * layout.recordBytes()];
    try {
      initial.readRecords(firstIndex, count, added);
    } finally {
      System.arraycopy(added, 0, target, targetIndex * layout.recordBytes(), added.length);
    }
  }
}
