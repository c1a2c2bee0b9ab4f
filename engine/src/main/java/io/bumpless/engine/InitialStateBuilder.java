package io.bumpless.engine;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.binding.TableOrigin;
import io.bumpless.engine.binding.TablePlan;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.state.Backoff;
import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.SnapshotHeader;
import io.bumpless.engine.state.StoredTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills a new state from the component's initializers. */
final class InitialStateBuilder extends StateBuilder {
  private final Instance instance;
  private @Nullable TablePlan plan;
  private int tableIndex;
  private long recordIndex;

  InitialStateBuilder(Instance instance) {
    super(instance.getProfile().stateBytes());
    this.instance = instance;
  }

  @Override
  public boolean advance(long maxBytes) {
    if (!tryAddReference()) {
      return false;
    }
    try {
      if (!isAllocated()) {
        plan =
            new TablePlan(
                instance.createComponent(ClassScope.THREAD), BoundComponent::planInitialState);
        List<TableOrigin> origins = plan.getOrigins();
        long[] recordCounts = new long[origins.size()];
        Arrays.setAll(recordCounts, i -> origins.get(i).getRecordCount(0));
        allocateTables(new SnapshotHeader(instance.getLayout(), recordCounts, Backoff.NONE, 0));
      }
      long startBytes = getCompletedBytes();
      while (!isComplete() && getCompletedBytes() - startBytes < maxBytes) {
        fillTable(maxBytes - (getCompletedBytes() - startBytes));
      }
      return isComplete();
    } finally {
      dropReference();
    }
  }

  private void fillTable(long maxBytes) {
    StoredTable table = getTable(tableIndex);
    int recordBytes = table.getLayout().recordBytes();
    RecordSource records = requireNonNull(plan).openRecords(tableIndex, null);
    byte[] batch = RecordSource.allocateBatch(table.getLayout());
    long remainingCount = table.getRecordCount() - recordIndex;
    long endIndex = recordIndex + Math.min(remainingCount, Math.ceilDiv(maxBytes, recordBytes));
    while (recordIndex < endIndex) {
      int count = (int) Math.min(endIndex - recordIndex, batch.length / recordBytes);
      records.readRecords(recordIndex, count, batch);
      table.fillRecords(recordIndex, count, batch);
      recordIndex += count;
      addCompletedBytes((long) count * recordBytes);
    }
    if (recordIndex == table.getRecordCount()) {
      tableIndex++;
      recordIndex = 0;
    }
  }
}
