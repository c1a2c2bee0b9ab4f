package io.bumpless.engine;

import io.bumpless.engine.state.FrozenTables;
import io.bumpless.engine.state.TableDiff;

/**
 * The words of a {@link State} that steps have overwritten between two moments, with their old
 * values. One thread at a time may use it.
 */
public final class WriteLog implements AutoCloseable {
  private final FrozenTables tables;

  WriteLog(FrozenTables tables) {
    this.tables = tables;
  }

  /** Returns the size that each table had when this log started. */
  public long[] getTableSizes() {
    return tables.getTableSizes();
  }

  /** Compares a table with {@code snapshot}, which must have been opened when this log ended. */
  public TableDiff compareTable(int tableIndex, Snapshot snapshot) {
    return new TableDiff(tables.getTable(tableIndex), snapshot.getTable(tableIndex));
  }

  @Override
  public void close() {
    tables.close();
  }
}
