package io.bumpless.engine;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.engine.state.SnapshotHeader;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.engine.state.TableSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link State} in slices, so that the caller can pace the first touch of its memory. One
 * thread at a time builds; any thread may read the progress or close the builder, after which
 * building does nothing.
 */
public abstract sealed class StateBuilder extends ReferenceCounted
    permits InitialStateBuilder, RestoredStateBuilder {
  private final long totalBytes;
  private final List<StoredTable> tables = new ArrayList<>();
  private volatile long completedBytes;
  private volatile @Nullable SnapshotHeader header;

  StateBuilder(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /**
   * Initializes about {@code maxBytes} more of an initial state, and returns {@link #isComplete}.
   *
   * @throws ComponentException if an initializer throws, or the memory is not available
   */
  public boolean advance(long maxBytes) {
    throw new UnsupportedOperationException("a restored state is built by write");
  }

  /**
   * Consumes {@code bytes} as the next part of the snapshot of a restored state.
   *
   * @throws ComponentException if the snapshot is invalid, or the memory is not available
   */
  public void write(ByteBuffer bytes) {
    throw new UnsupportedOperationException("an initial state is built by advance");
  }

  public final long getTotalBytes() {
    return totalBytes;
  }

  public final long getCompletedBytes() {
    return completedBytes;
  }

  public final boolean isComplete() {
    return completedBytes == totalBytes && header != null;
  }

  /** Returns the complete state, which the caller then owns, and closes this builder. */
  public final State finish() {
    if (!isComplete()) {
      throw new ComponentException(
          "the state is incomplete after " + completedBytes + " of " + totalBytes + " bytes");
    }
    addReference();
    SnapshotHeader completeHeader = requireNonNull(header);
    TableSet tableSet = new TableSet(completeHeader.layout(), tables);
    tables.clear();
    close();
    dropReference();
    State state = new State(tableSet, completeHeader.backoff());
    state.setHistoryHash(completeHeader.historyHash());
    state.setHeldValues(completeHeader.heldValues());
    state.setPendingOutputs(completeHeader.pendingOutputs());
    return state;
  }

  /** Builds all of an initial state on the calling thread, and then does {@link #finish}. */
  public final State runToCompletion() {
    try {
      advance(Long.MAX_VALUE);
      return finish();
    } finally {
      close();
    }
  }

  final boolean isAllocated() {
    return header != null;
  }

  final void allocateTables(SnapshotHeader header) {
    for (TableLayout table : header.layout().getTables()) {
      try {
        tables.add(StoredTable.allocate(table, header.recordCounts()[tables.size()]));
      } catch (OutOfMemoryError e) {
        throw new ComponentException("table " + table.name() + ": " + e.getMessage(), e);
      }
    }
    this.header = header;
  }

  final StoredTable getTable(int tableIndex) {
    return tables.get(tableIndex);
  }

  final void addCompletedBytes(long sizeBytes) {
    completedBytes = getCompletedBytes() + sizeBytes;
  }

  @Override
  protected final void deallocate() {
    for (StoredTable table : tables) {
      table.getWords().free();
    }
  }
}
