package io.bumpless.engine.memory;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Append-only off-heap space that one thread allocates and any thread reads. A position counts
 * words and is never 0. An allocation never spans slabs.
 */
public final class SlabAllocator {
  private static final int MAX_SLAB_SHIFT = 17;

  private final int slabShift;
  private volatile MemorySegment[] slabs = new MemorySegment[1];
  private int slabCount;
  private long nextPosition = 1;

  /** Sizes the slabs for allocations of {@code maxTotalWords} together, to spare small states. */
  public SlabAllocator(long maxTotalWords) {
    slabShift = Math.min(MAX_SLAB_SHIFT, Long.SIZE - Long.numberOfLeadingZeros(maxTotalWords));
  }

  /** Returns the position of {@code wordCount} new words, which have any content. */
  public long allocate(int wordCount) {
    long endPosition = (long) slabCount << slabShift;
    if (nextPosition + wordCount > endPosition) {
      if (slabCount == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * slabCount);
      }
      slabs[slabCount] = NativeMemory.allocateUninitialized((long) Long.BYTES << slabShift);
      slabCount++;
      nextPosition = Math.max(nextPosition, endPosition);
    }
    long position = nextPosition;
    nextPosition += wordCount;
    return position;
  }

  public MemorySegment getSlab(long position) {
    return slabs[(int) (position >>> slabShift)];
  }

  /** Returns the byte offset of {@code position} in its slab. */
  public long getOffset(long position) {
    return (position & ((1L << slabShift) - 1)) * Long.BYTES;
  }

  public long getAllocatedBytes() {
    return ((long) slabCount << slabShift) * Long.BYTES;
  }

  public long getUsedBytes() {
    return nextPosition * Long.BYTES;
  }

  public void free() {
    for (int i = 0; i < slabCount; i++) {
      if (i == 0) {
        FreedMemory.free(slabs[i]);
      } else {
        FreedMemory.enqueue(slabs[i]);
      }
    }
  }
}
