package io.bumpless.engine.migration;

import io.bumpless.engine.binding.RecordException;
import io.bumpless.engine.binding.TableOrigin;
import io.bumpless.engine.binding.TablePlan;
import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.engine.state.TableSet;
import java.lang.invoke.VarHandle;

/**
 * Converts one table: in bulk on the background thread, and after writes on the stepping thread.
 */
public final class TableConverter {
  private final TableOrigin origin;
  private final StoredTable target;
  private final int accessedBytes;
  private final int batchRecordCount;
  private final RecordSource backgroundRecords;
  private final RecordSource foregroundRecords;
  private final byte[] backgroundBatch;
  private final byte[] foregroundBatch;

  /** Takes the plans that the two threads use. */
  public TableConverter(
      TablePlan background,
      TablePlan foreground,
      int tableIndex,
      TableSet source,
      long[] sourceRecordCounts) {
    origin = foreground.getOrigins().get(tableIndex);
    TableLayout layout = origin.getLayout();
    int sourceIndex = origin.getSourceIndex();
    StoredTable sourceTable = sourceIndex < 0 ? null : source.getTable(sourceIndex);
    backgroundRecords = background.openRecords(tableIndex, sourceTable);
    foregroundRecords = foreground.openRecords(tableIndex, sourceTable);
    accessedBytes =
        Math.max(
            layout.recordBytes(), sourceTable == null ? 0 : sourceTable.getLayout().recordBytes());
    batchRecordCount = RecordSource.getBatchRecordCount(layout);
    backgroundBatch = RecordSource.allocateBatch(layout);
    foregroundBatch = RecordSource.allocateBatch(layout);
    long recordCount = getRecordCount(sourceRecordCounts);
    target = StoredTable.allocate(layout, Math.min(recordCount, layout.maxRecordCount()));
  }

  public StoredTable getTarget() {
    return target;
  }

  /** Returns the size of the target for source tables of {@code sourceRecordCounts}. */
  public long getRecordCount(long[] sourceRecordCounts) {
    int sourceIndex = origin.getSourceIndex();
    return origin.getRecordCount(sourceIndex < 0 ? 0 : sourceRecordCounts[sourceIndex]);
  }

  int getSourceIndex() {
    return origin.getSourceIndex();
  }

  int getRecordBytes() {
    return origin.getLayout().recordBytes();
  }

  /** Returns the larger of a record's sizes in the source and the target. */
  int getAccessedBytes() {
    return accessedBytes;
  }

  /** Converts one record into {@code buffer}. Returns false if that fails. */
  boolean tryConvertInBackground(long index, byte[] buffer) {
    try {
      backgroundRecords.readRecords(index, 1, buffer);
      return true;
    } catch (RecordException _) {
      return false;
    }
  }

  /** Converts the next batch on the background thread, and returns its size in bytes. */
  long advance(Scan scan) {
    long firstIndex = scan.completedIndex;
    int count = (int) Math.min(scan.endIndex - firstIndex, batchRecordCount);
    scan.claimedIndex = firstIndex + count;
    VarHandle.fullFence();
    int convertedCount = count;
    try {
      backgroundRecords.readRecords(firstIndex, count, backgroundBatch);
    } catch (RecordException e) {
      convertedCount = (int) (e.getIndex() - firstIndex);
    }
    target.fillRecords(firstIndex, convertedCount, backgroundBatch);
    scan.completedIndex = firstIndex + convertedCount;
    scan.isBlocked = convertedCount < count;
    return (long) count * getRecordBytes();
  }

  /** Like {@link #convert} for one record, but discards the result. */
  void checkRecord(long index) {
    foregroundRecords.readRecords(index, 1, foregroundBatch);
  }

  /**
   * Converts records on the stepping thread, between steps.
   *
   * @throws RecordException if the current content of one of them has no conversion
   */
  void convert(long startIndex, long endIndex) {
    for (long index = startIndex; index < endIndex; index += batchRecordCount) {
      int count = (int) Math.min(endIndex - index, batchRecordCount);
      foregroundRecords.readRecords(index, count, foregroundBatch);
      target.writeRecords(index, count, foregroundBatch);
    }
  }
}
