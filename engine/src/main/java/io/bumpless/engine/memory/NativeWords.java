package io.bumpless.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Contiguous off-heap words, initially zero. */
public final class NativeWords implements Words {
  public static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle WORDS = WORD.varHandle();
  static final long MIN_HUGE_BYTES = 8 << 20;

  /**
   * A constant, so that the compiler resolves its methods. Single words are accessed through it.
   */
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final MemorySegment segment;
  private final long address;
  private final long capacityWords;

  public NativeWords(long wordCount) {
    segment = NativeMemory.allocate(wordCount * Long.BYTES);
    address = segment.address();
    capacityWords = wordCount;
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
    return (long) WORDS.get(ADDRESS_SPACE, getAddress(wordIndex));
  }

  @Override
  public void set(long wordIndex, long value) {
    WORDS.set(ADDRESS_SPACE, getAddress(wordIndex), value);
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

  private long getAddress(long wordIndex) {
    return address + Objects.checkIndex(wordIndex, capacityWords) * Long.BYTES;
  }
}
