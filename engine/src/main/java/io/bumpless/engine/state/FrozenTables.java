package io.bumpless.engine.state;

import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.engine.memory.SlabAllocator;
import io.bumpless.engine.memory.Words;
import java.util.Arrays;

/** The content of a {@link TableSet} at one moment between steps. */
public final class FrozenTables extends ReferenceCounted {
  private final TableSet source;
  private final FrozenTable[] tables;
  private final SlabAllocator log;
  private long maxLogBytes = Long.MAX_VALUE;
  private boolean isLogEnded;

  FrozenTables(TableSet source, SnapshotPolicy policy) {
    this.source = source;
    tables = new FrozenTable[source.getLayout().getTables().size()];
    log = new SlabAllocator(2 * (Words.countWords(source.getSizeBytes()) + tables.length));
    for (int i = 0; i < tables.length; i++) {
      tables[i] = new FrozenTable(source.getTable(i), log, policy);
    }
  }

  public StateLayout getLayout() {
    return source.getLayout();
  }

  public FrozenTable getTable(int tableIndex) {
    return tables[tableIndex];
  }

  /** Returns the memory that preserves overwritten words. Call it from the stepping thread. */
  public long getExtraBytes() {
    return log.getAllocatedBytes();
  }

  public long[] getTableSizes() {
    return Arrays.stream(tables).mapToLong(FrozenTable::getSizeBytes).toArray();
  }

  /** Returns the size of the log of overwritten words. Call it from the stepping thread. */
  public long getLogBytes() {
    return log.getUsedBytes();
  }

  /** Makes the first step that finds a log of more than {@code maxBytes} close this object. */
  public void limitLog(long maxBytes) {
    maxLogBytes = maxBytes;
  }

  /** Preserves nothing of later steps. Only the log is valid from then on. */
  public void endLog() {
    isLogEnded = true;
  }

  /** Returns false if steps no longer preserve words. Otherwise it adds a reference. */
  boolean tryBeginStep() {
    if (!isLogEnded && getLogBytes() > maxLogBytes) {
      close();
    }
    return !isLogEnded && tryAddReference();
  }

  @Override
  protected void deallocate() {
    log.free();
    source.dropReference();
  }
}
