package io.bumpless.engine.migration;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.binding.RecordException;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableSet;
import io.bumpless.engine.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to convert every record of a running state.
 *
 * <p>The background thread claims a batch and then reads it; the stepping thread writes records and
 * then reads the claim. So a write is either seen by the background thread, or converted again by
 * the stepping thread once the batch is complete. Neither waits for the other.
 */
public final class Pass {
  private final TableSet source;
  private final List<TableConverter> converters;
  private final Scan[] scans;
  private final RecordRanges writtenRecords = new RecordRanges();
  private @Nullable RecordException failure;
  private int failedTableIndex;

  /** Starts a pass over source tables that had {@code sourceRecordCounts} between two steps. */
  public Pass(TableSet source, List<TableConverter> converters, long[] sourceRecordCounts) {
    this.source = source;
    this.converters = converters;
    scans = new Scan[converters.size()];
    for (int i = 0; i < scans.length; i++) {
      scans[i] = new Scan(converters.get(i), converters.get(i).getRecordCount(sourceRecordCounts));
    }
  }

  /** Converts about {@code maxBytes} on the background thread. */
  public void advance(long maxBytes) {
    long remainingBytes = maxBytes;
    for (int i = 0; i < scans.length; i++) {
      Scan scan = scans[i];
      scan.staleRecords.advance();
      while (remainingBytes > 0 && !scan.isBlocked && scan.completedIndex < scan.endIndex) {
        remainingBytes -= converters.get(i).advance(scan);
      }
    }
  }

  /**
   * Does the share of the stepping thread, after a full fence.
   *
   * @param hasNewWrites true if the source has stepped since the last call
   * @param isFirstCall true if the stepping thread has not seen this pass yet
   */
  public void catchUp(boolean hasNewWrites, boolean isFirstCall) {
    for (int i = 0; i < scans.length && failure == null; i++) {
      TableConverter converter = converters.get(i);
      try {
        if (isFirstCall) {
          converter.convert(scans[i].endIndex, converter.getRecordCount(source.getRecordCounts()));
        }
        catchUpTable(converter, scans[i], hasNewWrites);
        scans[i].staleRecords.catchUp();
      } catch (RecordException e) {
        failure = e;
        failedTableIndex = i;
      }
    }
  }

  /** Converts the stale records on the stepping thread, however many they are. */
  public void convertStaleRecords() {
    for (int i = 0; i < scans.length && failure == null; i++) {
      try {
        scans[i].staleRecords.convertAll();
      } catch (RecordException e) {
        failure = e;
        failedTableIndex = i;
      }
    }
  }

  /** Returns the failure that ended this pass, or null. */
  public @Nullable RecordException getFailure() {
    return failure;
  }

  /** Returns true if the record that ended this pass has no conversion in the current state. */
  public boolean isStillFailing() {
    long index = requireNonNull(failure).getIndex();
    try {
      converters.get(failedTableIndex).checkRecord(index);
      return false;
    } catch (RecordException e) {
      failure = e;
      return true;
    }
  }

  /** Returns true if the targets are the conversion of the source as of the last catch-up. */
  public boolean isComplete() {
    return isScanned() && Arrays.stream(scans).allMatch(scan -> scan.staleRecords.isEmpty());
  }

  /** Like {@link #isComplete}, except for about the large records that the last step wrote. */
  public boolean isKeepingUp() {
    return isScanned()
        && Arrays.stream(scans).allMatch(scan -> scan.staleRecords.isBacklogBounded());
  }

  private boolean isScanned() {
    for (Scan scan : scans) {
      if (scan.completedIndex < scan.endIndex || scan.deferredStartIndex < scan.deferredEndIndex) {
        return false;
      }
    }
    return failure == null;
  }

  public long getCompletedBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < scans.length; i++) {
      sizeBytes += scans[i].completedIndex * converters.get(i).getRecordBytes();
    }
    return sizeBytes;
  }

  public long getTotalBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < scans.length; i++) {
      sizeBytes += scans[i].endIndex * converters.get(i).getRecordBytes();
    }
    return sizeBytes;
  }

  private void catchUpTable(TableConverter converter, Scan scan, boolean hasNewWrites) {
    if (scan.isBlocked) {
      long blockedIndex = scan.completedIndex;
      converter.convert(blockedIndex, blockedIndex + 1);
      scan.completedIndex = blockedIndex + 1;
      scan.isBlocked = false;
    }
    long claimedIndex = scan.claimedIndex;
    long completedIndex = scan.completedIndex;
    long deferredStartIndex = scan.deferredStartIndex;
    long deferredEndIndex = scan.deferredEndIndex;
    scan.deferredStartIndex = Long.MAX_VALUE;
    scan.deferredEndIndex = 0;
    refresh(scan, completedIndex, claimedIndex, deferredStartIndex, deferredEndIndex);
    int sourceIndex = converter.getSourceIndex();
    if (!hasNewWrites || sourceIndex < 0) {
      return;
    }
    StoredTable table = source.getTable(sourceIndex);
    int recordBytes = table.getLayout().recordBytes();
    UndoLog writes = source.getUndoLog();
    writtenRecords.clear();
    scan.staleRecords.beginStep();
    for (int entry = writes.getLastEntry(); entry >= 0; entry = writes.getPreviousEntry(entry)) {
      if (writes.getTableIndex(entry) == sourceIndex) {
        long startByte = writes.getWordIndex(entry) * Long.BYTES;
        long endByte = startByte + (long) writes.getWordCount(entry) * Long.BYTES;
        long endIndex = Math.min(Math.ceilDiv(endByte, recordBytes), table.getRecordCount());
        writtenRecords.addRange(startByte / recordBytes, endIndex);
      }
    }
    // A step may write one large record many thousand times.
    writtenRecords.forEachRange(
        (startIndex, endIndex) ->
            refresh(scan, completedIndex, claimedIndex, startIndex, endIndex));
  }

  /** Converts the written records that this thread owns, and defers the claimed ones. */
  private static void refresh(
      Scan scan, long completedIndex, long claimedIndex, long startIndex, long endIndex) {
    scan.refreshRecords(startIndex, Math.min(endIndex, completedIndex));
    scan.refreshRecords(Math.max(startIndex, scan.endIndex), endIndex);
    long deferredStartIndex = Math.max(startIndex, completedIndex);
    long deferredEndIndex = Math.min(endIndex, claimedIndex);
    if (deferredStartIndex < deferredEndIndex) {
      scan.deferredStartIndex = Math.min(scan.deferredStartIndex, deferredStartIndex);
      scan.deferredEndIndex = Math.max(scan.deferredEndIndex, deferredEndIndex);
    }
  }
}
