package io.bumpless.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Contiguous off-heap words, initially zero. */
public final class NativeWords implements Words {
  public static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final long MIN_HUGE_BYTES = 8 << 20;

  private final MemorySegment segment;

  public NativeWords(long wordCount) {
    segment = NativeMemory.allocate(wordCount * Long.BYTES);
  }

  public MemorySegment getSegment() {
    return segment;
  }

  /** Announces that a background thread is about to {@link #fill} the first {@code sizeBytes}. */
  public void prepareFill(long sizeBytes) {
    if (sizeBytes >= MIN_HUGE_BYTES) {
      // This bounds the queue in programs that never release it themselves.
      FreedMemory.release(Long.MAX_VALUE);
      NativeMemory.adviseHugePages(segment.asSlice(0, sizeBytes));
    }
  }

  /** Copies {@code source} to {@code offset}, where the pages may not be mapped yet. */
  public void fill(long offset, MemorySegment source) {
    MemorySegment target = segment.asSlice(offset, source.byteSize());
    if (segment.byteSize() >= MIN_HUGE_BYTES) {
      NativeMemory.touchPages(target);
    }
    target.copyFrom(source);
  }

  @Override
  public long get(long wordIndex) {
    return segment.get(WORD, wordIndex * Long.BYTES);
  }

  @Override
  public void set(long wordIndex, long value) {
    segment.set(WORD, wordIndex * Long.BYTES, value);
  }

  @Override
  public void copyTo(long wordIndex, long[] target, int targetIndex, int wordCount) {
    MemorySegment.copy(segment, WORD, wordIndex * Long.BYTES, target, targetIndex, wordCount);
  }

  @Override
  public void copyFrom(long wordIndex, long[] source, int sourceIndex, int wordCount) {
    MemorySegment.copy(source, sourceIndex, segment, WORD, wordIndex * Long.BYTES, wordCount);
  }

  @Override
  public void free() {
    FreedMemory.free(segment);
  }
}
