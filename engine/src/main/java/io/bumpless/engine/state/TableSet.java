package io.bumpless.engine.state;

import io.bumpless.engine.memory.NativeWords;
import io.bumpless.engine.memory.ReferenceCounted;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Null if no table is growable. */
  private final long @Nullable [] recordCountsBeforeStep;

  private final UndoLog ownUndoLog = new UndoLog();
  private final ArrayList<FrozenTables> snapshots = new ArrayList<>();
  private final ArrayList<WriteObserver> observers = new ArrayList<>();
  private UndoLog undoLog = ownUndoLog;
  private long stepCount;

  /** False if there is no snapshot and no observer, so that most steps read neither list. */
  private boolean isShared;

  /** Takes ownership of {@code tables}. */
  public TableSet(StateLayout layout, List<StoredTable> tables) {
    this.layout = layout;
    this.tables = tables.toArray(new StoredTable[0]);
    boolean isGrowable = layout.getTables().stream().anyMatch(TableLayout::isGrowable);
    recordCountsBeforeStep = isGrowable ? new long[tables.size()] : null;
  }

  public StateLayout getLayout() {
    return layout;
  }

  public boolean isGrowable() {
    return recordCountsBeforeStep != null;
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

  /** Returns the writes of the running or last observed step, also if they were undone. */
  public UndoLog getUndoLog() {
    return undoLog;
  }

  public long getStepCount() {
    return stepCount;
  }

  /** Reads fields at both ends of this object, to prefetch it. The result has no meaning. */
  public long touchFields() {
    return stepCount + (undoLog == ownUndoLog ? 1 : 0);
  }

  /** Like {@link #touchFields}, for the object of each table. */
  public long touchTables() {
    long sum = 0;
    for (StoredTable table : tables) {
      sum += table.getRecordCount() + (table.getWords() instanceof NativeWords ? 1 : 0);
    }
    return sum;
  }

  /** Like {@link #touchFields}, for the start of each table, which is all of a small one. */
  public long touchFirstWords() {
    long sum = 0;
    for (StoredTable table : tables) {
      sum += table.getRecordCount() == 0 ? 0 : table.getWords().get(0);
    }
    return sum;
  }

  /** Returns {@code prefix}, followed by a copy of the records of each table. */
  public byte[] appendRecords(byte[] prefix) {
    byte[] bytes = Arrays.copyOf(prefix, Math.toIntExact(prefix.length + getSizeBytes()));
    addReference();
    int offset = prefix.length;
    for (StoredTable table : tables) {
      int sizeBytes = (int) table.getSizeBytes();
      MemorySegment.copy(
          table.getNativeWords().getSegment(), ValueLayout.JAVA_BYTE, 0, bytes, offset, sizeBytes);
      offset += sizeBytes;
    }
    dropReference();
    return bytes;
  }

  public void addObserver(WriteObserver observer) {
    observers.add(observer);
    isShared = true;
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
    isShared = true;
    return snapshot;
  }

  /** Begins a step whose {@linkplain #getUndoLog writes} stay readable until the next one. */
  public void beginStep() {
    beginStep(ownUndoLog);
  }

  /**
   * Begins a step that logs its writes in {@code threadUndoLog}, unless an observer reads them
   * later. The steps of all states on a thread can share that log, which then stays in the cache.
   */
  public void beginStep(UndoLog threadUndoLog) {
    addReference();
    if (isShared) {
      beginSharedStep();
    }
    UndoLog stepUndoLog = isShared && !observers.isEmpty() ? ownUndoLog : threadUndoLog;
    if (undoLog != stepUndoLog) {
      undoLog = stepUndoLog;
    }
    if (recordCountsBeforeStep != null) {
      copyRecordCounts(recordCountsBeforeStep);
    }
    undoLog.clear();
    stepCount++;
  }

  /** The write barrier: must precede every write of a step. */
  public void prepareWrite(int tableIndex, long wordIndex, long wordCount) {
    undoLog.append(tableIndex, tables[tableIndex].getWords(), wordIndex, wordCount);
    for (int i = 0; isShared && i < snapshots.size(); i++) {
      snapshots.get(i).getTable(tableIndex).preserve(wordIndex, wordCount);
    }
  }

  /** Undoes the writes of the running step, so that it can run again. */
  public void restartStep() {
    endStep(false);
    beginStep(undoLog);
  }

  public void endStep(boolean isCommitted) {
    if (!isCommitted) {
      undoLog.undo(tables);
      for (int i = 0; recordCountsBeforeStep != null && i < tables.length; i++) {
        tables[i].setRecordCount(recordCountsBeforeStep[i]);
      }
    }
    for (int i = 0; isShared && i < snapshots.size(); i++) {
      snapshots.get(i).dropReference();
    }
    dropReference();
  }

  /** Lets the observers read the writes of the last step. Returns false if there was none. */
  public boolean notifyObservers() {
    if (!isShared || observers.isEmpty()) {
      return false;
    }
    for (int i = observers.size() - 1; i >= 0; i--) {
      if (!observers.get(i).observeWrites()) {
        observers.remove(i);
      }
    }
    return true;
  }

  private void beginSharedStep() {
    notifyObservers();
    for (int i = snapshots.size() - 1; i >= 0; i--) {
      if (!snapshots.get(i).tryBeginStep()) {
        snapshots.remove(i);
      }
    }
    isShared = !observers.isEmpty() || !snapshots.isEmpty();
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
