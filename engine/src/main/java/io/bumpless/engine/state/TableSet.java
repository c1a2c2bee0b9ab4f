package io.bumpless.engine.state;

import io.bumpless.engine.memory.ReferenceCounted;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The tables of one state, and the write barrier that serves undo, snapshots and migration. Only
 * the thread that steps the state calls it, except to drop a reference.
 */
public final class TableSet extends ReferenceCounted {

  /** Reads the {@link UndoLog} of each step. */
  public interface WriteObserver {

    /** Runs before the log of the last step is cleared; returns false to stop observing. */
    boolean observeWrites();
  }

  private final StateLayout layout;
  private final StoredTable[] tables;
  private final long[] recordCountsBeforeStep;
  private final UndoLog undoLog = new UndoLog();
  private final ArrayList<FrozenTables> snapshots = new ArrayList<>();
  private final ArrayList<WriteObserver> observers = new ArrayList<>();
  private long stepCount;

  /** Takes ownership of {@code tables}. */
  public TableSet(StateLayout layout, List<StoredTable> tables) {
    this.layout = layout;
    this.tables = tables.toArray(new StoredTable[0]);
    recordCountsBeforeStep = new long[tables.size()];
  }

  public StateLayout getLayout() {
    return layout;
  }

  public StoredTable getTable(int tableIndex) {
    return tables[tableIndex];
  }

  public long[] getRecordCounts() {
    long[] recordCounts = new long[tables.length];
    copyRecordCounts(recordCounts);
    return recordCounts;
  }

  public long getSizeBytes() {
    long sizeBytes = 0;
    for (StoredTable table : tables) {
      sizeBytes += table.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns the writes of the last step, also if they were undone. */
  public UndoLog getUndoLog() {
    return undoLog;
  }

  public long getStepCount() {
    return stepCount;
  }

  public void addObserver(WriteObserver observer) {
    observers.add(observer);
  }

  /** Returns a view of the current content that later steps do not change. */
  public FrozenTables freeze(SnapshotPolicy policy) {
    addReference();
    for (int i = snapshots.size() - 1; i >= 0; i--) {
      if (snapshots.get(i).isClosed()) {
        snapshots.remove(i);
      }
    }
    FrozenTables snapshot = new FrozenTables(this, policy);
    snapshots.add(snapshot);
    return snapshot;
  }

  public void beginStep() {
    for (int i = observers.size() - 1; i >= 0; i--) {
      if (!observers.get(i).observeWrites()) {
        observers.remove(i);
      }
    }
    addReference();
    for (int i = snapshots.size() - 1; i >= 0; i--) {
      if (!snapshots.get(i).tryAddReference()) {
        snapshots.remove(i);
      }
    }
    copyRecordCounts(recordCountsBeforeStep);
    undoLog.clear();
    stepCount++;
  }

  /** The write barrier: must precede every write of a step. */
  public void prepareWrite(int tableIndex, long wordIndex, long wordCount) {
    undoLog.append(tableIndex, tables[tableIndex].getWords(), wordIndex, wordCount);
    for (int i = 0; i < snapshots.size(); i++) {
      snapshots.get(i).getTable(tableIndex).preserve(wordIndex, wordCount);
    }
  }

  public void endStep(boolean isCommitted) {
    if (!isCommitted) {
      undoLog.undo(tables);
      for (int i = 0; i < tables.length; i++) {
        tables[i].setRecordCount(recordCountsBeforeStep[i]);
      }
    }
    for (int i = 0; i < snapshots.size(); i++) {
      snapshots.get(i).dropReference();
    }
    dropReference();
  }

  @Override
  public void collectWorkingSet(List<Object> objects) {
    super.collectWorkingSet(objects);
    Collections.addAll(objects, tables, recordCountsBeforeStep, snapshots, observers);
    undoLog.collectWorkingSet(objects);
    for (StoredTable table : tables) {
      Collections.addAll(objects, table, table.getWords(), table.getNativeWords().getSegment());
    }
  }

  /** Starts to load the first word of each table. The result has no meaning. */
  public int prefetchData() {
    int sum = 0;
    for (StoredTable table : tables) {
      sum += table.getRecordCount() == 0 ? 0 : (int) table.getWords().get(0);
    }
    return sum;
  }

  private void copyRecordCounts(long[] target) {
    for (int i = 0; i < tables.length; i++) {
      target[i] = tables[i].getRecordCount();
    }
  }

  @Override
  protected void deallocate() {
    for (StoredTable table : tables) {
      table.getWords().free();
    }
  }
}
