package io.bumpless.engine.state;

import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.engine.memory.SlabAllocator;
import io.bumpless.engine.memory.Words;

/** The content of a {@link TableSet} at one moment between steps. */
public final class FrozenTables extends ReferenceCounted {
  private final TableSet source;
  private final FrozenTable[] tables;
  private final SlabAllocator log;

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

  @Override
  protected void deallocate() {
    log.free();
    source.dropReference();
  }
}
