package io.bumpless.engine.migration;

import io.bumpless.engine.binding.RecordException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The large records of one table that steps have written since their conversion. The stepping
 * thread converts them if they are few. Otherwise the background thread converts a batch of them
 * into buffers, from which the stepping thread takes those that no step has written again. So only
 * that thread writes them to the target, and neither waits for the other.
 */
final class StaleRecords {
  /** Converting this much takes a few milliseconds. It also bounds a batch. */
  private static final int MAX_FOREGROUND_BYTES = 2 << 20;

  /** The size of the backlog, in steps, at which the background thread keeps up. */
  private static final int MAX_BACKLOG_STEP_COUNT = 2;

  private static final class Batch {
    final long[] indexes;

    /** The count of leading records that have a conversion, once the batch is complete. */
    volatile int convertedCount = -1;

    Batch(long[] indexes) {
      this.indexes = indexes;
    }
  }

  private final TableConverter converter;
  private final int maxBatchCount;

  /** The least recently written first. Those of the batch are only in it if written since. */
  private final SequencedSet<Long> indexes = new LinkedHashSet<>();

  /** The background thread writes them until it completes the batch. */
  private final List<byte[]> buffers = new ArrayList<>();

  private volatile @Nullable Batch batch;
  private long lastStepCount;

  StaleRecords(TableConverter converter) {
    this.converter = converter;
    maxBatchCount = Math.max(1, MAX_FOREGROUND_BYTES / converter.getAccessedBytes());
  }

  void beginStep() {
    lastStepCount = 0;
  }

  void addRange(long startIndex, long endIndex) {
    for (long index = startIndex; index < endIndex; index++) {
      indexes.addLast(index);
      lastStepCount++;
    }
  }

  boolean isEmpty() {
    return batch == null && indexes.isEmpty();
  }

  /** Returns true if a switch would wait for little more than the writes of one step. */
  boolean isBacklogBounded() {
    return indexes.size() <= MAX_BACKLOG_STEP_COUNT * lastStepCount;
  }

  /**
   * Does the share of the stepping thread, after the last step's records have been added.
   *
   * @throws RecordException if the current content of a record has no conversion
   */
  void catchUp() {
    Batch current = batch;
    if (current != null && current.convertedCount >= 0) {
      batch = null;
      installBatch(current);
    }
    if (batch == null && indexes.size() <= maxBatchCount) {
      convertAll();
    } else if (batch == null) {
      long[] next = new long[maxBatchCount];
      for (int position = 0; position < next.length; position++) {
        next[position] = indexes.removeFirst();
      }
      batch = new Batch(next);
    }
  }

  /** Converts every record on the stepping thread, and abandons the batch. */
  void convertAll() {
    Batch abandoned = batch;
    batch = null;
    for (int position = 0; abandoned != null && position < abandoned.indexes.length; position++) {
      indexes.add(abandoned.indexes[position]);
    }
    while (!indexes.isEmpty()) {
      long index = indexes.removeFirst();
      converter.convert(index, index + 1);
    }
  }

  /** Converts the batch on the background thread, if one is waiting. */
  void advance() {
    Batch current = batch;
    if (current == null || current.convertedCount >= 0) {
      return;
    }
    int count = 0;
    for (; count < current.indexes.length; count++) {
      if (count == buffers.size()) {
        buffers.add(new byte[converter.getRecordBytes()]);
      }
      if (!converter.tryConvertInBackground(current.indexes[count], buffers.get(count))) {
        break;
      }
    }
    current.convertedCount = count;
  }

  private void installBatch(Batch complete) {
    for (int position = 0; position < complete.indexes.length; position++) {
      long index = complete.indexes[position];
      if (position < complete.convertedCount && !indexes.contains(index)) {
        converter.getTarget().writeRecords(index, 1, buffers.get(position));
      } else if (position == complete.convertedCount) {
        // It may have failed only because a step was writing it.
        converter.convert(index, index + 1);
      } else {
        indexes.add(index);
      }
    }
  }
}
