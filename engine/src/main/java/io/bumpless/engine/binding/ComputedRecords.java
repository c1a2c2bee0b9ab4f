package io.bumpless.engine.binding;

import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.LargeStack;
import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.sdk.RecordConverter;
import io.bumpless.sdk.RecordInitializer;
import io.bumpless.sdk.WritableBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records that component code computes. Each record has its own execution budget, so whether it
 * fails does not depend on the batch that contains it.
 */
abstract class ComputedRecords implements RecordSource {
  private static final int RECORD_BYTES_PER_BUDGET_US = 64;

  private final String action;
  private final @Nullable Object function;
  private final TableLayout layout;
  private final long budgetUs;
  private final WritableByteView record = new WritableByteView();

  /** The initial content of a table. */
  static final class Initial extends ComputedRecords {
    private final @Nullable RecordInitializer initializer;

    Initial(TableLayout layout, @Nullable RecordInitializer initializer) {
      super("initialization", initializer, layout, layout.recordBytes());
      this.initializer = initializer;
    }

    @Override
    void computeRecord(long index, WritableBytes target) {
      if (initializer != null) {
        initializer.initialize(index, target);
      }
    }
  }

  /** The records of a source table in a new format. */
  static final class Converted extends ComputedRecords {
    private final RecordConverter converter;
    private final RecordSource source;
    private final int sourceRecordBytes;
    private final byte[] sourceBatch;
    private final ByteView sourceRecord = new ByteView();
    private long batchEndIndex;
    private long endIndex;

    Converted(
        TableLayout layout,
        RecordConverter converter,
        TableLayout sourceLayout,
        RecordSource source) {
      super(
          "migration",
          converter,
          layout,
          Math.max(layout.recordBytes(), sourceLayout.recordBytes()));
      this.converter = converter;
      this.source = source;
      sourceRecordBytes = sourceLayout.recordBytes();
      sourceBatch = RecordSource.allocateBatch(sourceLayout);
    }

    @Override
    public void readRecords(long firstIndex, int count, byte[] target) {
      batchEndIndex = firstIndex;
      endIndex = firstIndex + count;
      super.readRecords(firstIndex, count, target);
    }

    @Override
    void computeRecord(long index, WritableBytes target) {
      if (index == batchEndIndex) {
        int count = (int) Math.min(endIndex - index, sourceBatch.length / sourceRecordBytes);
        source.readRecords(index, count, sourceBatch);
        sourceRecord.wrap(sourceBatch, 0, sourceRecordBytes);
        batchEndIndex += count;
      }
      converter.convert(index, sourceRecord, target);
      sourceRecord.moveToNext();
    }
  }

  private ComputedRecords(
      String action, @Nullable Object function, TableLayout layout, int accessedBytes) {
    this.function = function;
    this.action = action;
    this.layout = layout;
    budgetUs = accessedBytes / RECORD_BYTES_PER_BUDGET_US;
  }

  abstract void computeRecord(long index, WritableBytes target);

  /**
   * {@inheritDoc}
   *
   * @throws RecordException at the first record for which the component throws
   */
  @Override
  public void readRecords(long firstIndex, int count, byte[] target) {
    try {
      computeRecords(firstIndex, count, target);
    } catch (StackOverflowError _) {
      LargeStack.repeatCall(
          () -> {
            readRecords(firstIndex, count, target);
            return target;
          });
    }
  }

  private void computeRecords(long firstIndex, int count, byte[] target) {
    Arrays.fill(target, 0, count * layout.recordBytes(), (byte) 0);
    record.wrap(target, 0, layout.recordBytes());
    int completedCount = 0;
    ExecutionBudget.arm(budgetUs);
    try {
      ExecutionBudget budget = ExecutionBudget.getCurrent();
      for (; completedCount < count; completedCount++) {
        budget.startRecord(firstIndex + completedCount);
        computeRecord(firstIndex + completedCount, record);
        record.moveToNext();
      }
    } catch (Throwable e) {
      Failures.rethrowIfFatal(e, function);
      throw new RecordException(action, layout.name(), firstIndex + completedCount, e);
    } finally {
      ExecutionBudget.disarm();
    }
  }
}
