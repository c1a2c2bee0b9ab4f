package io.bumpless.engine.memory;

import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Large segments that are no longer used. Unmapping gigabytes takes longer than a period, and the
 * event loop may drop the last reference, so a background thread calls {@link #release}. Like the
 * allocator behind it, the queue belongs to the process.
 */
public final class FreedMemory {
  private static final long MAX_IMMEDIATE_BYTES = 4 << 20;
  private static final Deque<Remainder> PENDING = new ConcurrentLinkedDeque<>();

  /** A segment whose pages below {@code offset} are already discarded. */
  private record Remainder(MemorySegment segment, long offset) {}

  private FreedMemory() {}

  /** Frees {@code segment}: at once if it is small, otherwise in a later {@link #release}. */
  public static void free(MemorySegment segment) {
    if (segment.byteSize() <= MAX_IMMEDIATE_BYTES) {
      NativeMemory.free(segment);
    } else {
      enqueue(segment);
    }
  }

  static void enqueue(MemorySegment segment) {
    PENDING.add(new Remainder(segment, 0));
  }

  public static boolean isPending() {
    return !PENDING.isEmpty();
  }

  /** Returns up to {@code maxBytes} of freed memory to the operating system. */
  public static void release(long maxBytes) {
    long remainingBytes = maxBytes;
    Remainder next;
    while (remainingBytes > 0 && (next = PENDING.poll()) != null) {
      long sizeBytes = next.segment().byteSize() - next.offset();
      if (sizeBytes <= remainingBytes) {
        NativeMemory.free(next.segment());
      } else {
        NativeMemory.discardPages(next.segment().asSlice(next.offset(), remainingBytes));
        PENDING.addFirst(new Remainder(next.segment(), next.offset() + remainingBytes));
      }
      remainingBytes -= sizeBytes;
    }
  }
}
