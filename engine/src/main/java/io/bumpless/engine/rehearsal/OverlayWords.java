package io.bumpless.engine.rehearsal;

import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.memory.NativeWords;
import io.bumpless.engine.memory.Words;
import io.bumpless.engine.state.RecordSource;
import io.bumpless.engine.state.TableLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/** A private copy of a large table that loads each small block of records at its first access. */
final class OverlayWords implements Words {
  private static final int MIN_BLOCK_BYTES = 64;
  private static final long MAX_LOADED_BYTES = 64 << 20;
  private static final long NOT_LOADED = -1;

  private final RecordSource source;
  private final long sourceRecordCount;
  private final int blockRecordCount;
  private final int blockWordCount;
  private final byte[] block;
  private final NativeWords pool;
  private final Long2LongHashMap poolIndexes = new Long2LongHashMap(NOT_LOADED);
  private long accessCount;

  OverlayWords(TableLayout layout, RecordSource source, long sourceRecordCount) {
    this.source = source;
    this.sourceRecordCount = sourceRecordCount;
    int blockBytes = layout.recordBytes();
    while (blockBytes < MIN_BLOCK_BYTES || blockBytes % Long.BYTES != 0) {
      blockBytes *= 2;
    }
    blockRecordCount = blockBytes / layout.recordBytes();
    blockWordCount = blockBytes / Long.BYTES;
    block = new byte[blockBytes];
    long maxWordCount = layout.getMaxWordCount() + blockWordCount;
    pool = new NativeWords(Math.min(maxWordCount, MAX_LOADED_BYTES / Long.BYTES));
  }

  long getAccessCount() {
    return accessCount;
  }

  @Override
  public long get(long wordIndex) {
    return pool.get(translate(wordIndex));
  }

  @Override
  public void set(long wordIndex, long value) {
    pool.set(translate(wordIndex), value);
  }

  @Override
  public void free() {
    pool.free();
  }

  private long translate(long wordIndex) {
    accessCount++;
    long blockIndex = wordIndex / blockWordCount;
    long poolIndex = poolIndexes.get(blockIndex);
    if (poolIndex == NOT_LOADED) {
      // Loading can run an initializer or a converter, in the middle of a step.
      poolIndex = ExecutionBudget.callWithOwnBudget(0, () -> loadBlock(blockIndex));
    }
    return poolIndex + wordIndex % blockWordCount;
  }

  private long loadBlock(long blockIndex) {
    long poolOffset = (long) poolIndexes.size() * block.length;
    if (poolOffset + block.length > MAX_LOADED_BYTES) {
      throw new IllegalStateException(
          "a rehearsal may access at most " + MAX_LOADED_BYTES + " bytes of one table");
    }
    long firstIndex = blockIndex * blockRecordCount;
    int recordCount = Math.clamp(sourceRecordCount - firstIndex, 0, blockRecordCount);
    Arrays.fill(block, (byte) 0);
    if (recordCount > 0) {
      source.readRecords(firstIndex, recordCount, block);
    }
    MemorySegment.copy(
        MemorySegment.ofArray(block), 0, pool.getSegment(), poolOffset, block.length);
    poolIndexes.put(blockIndex, poolOffset / Long.BYTES);
    return poolOffset / Long.BYTES;
  }
}
