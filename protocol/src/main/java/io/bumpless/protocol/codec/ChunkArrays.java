package io.bumpless.protocol.codec;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.stream.IntStream;

/**
 * Reuses the arrays of snapshot chunks. Allocating one per chunk fills the young generation several
 * times a second, and each collection pauses cycles while it copies the chunks in flight.
 *
 * <p>The pool belongs to the process, and any thread may use it. Every user overwrites an array
 * completely, so reuse is not observable.
 */
public final class ChunkArrays {
  /** The pooled lengths are the powers of two from this to {@link #MAX_LENGTH}. */
  public static final int MIN_LENGTH = 64 << 10;

  public static final int MAX_LENGTH = 512 << 10;

  static final int MAX_ARRAYS_PER_LENGTH = 24;

  private static final List<Queue<byte[]>> POOLS =
      IntStream.rangeClosed(0, getPoolIndex(MAX_LENGTH))
          .<Queue<byte[]>>mapToObj(_ -> new ArrayBlockingQueue<>(MAX_ARRAYS_PER_LENGTH))
          .toList();

  private ChunkArrays() {}

  /** Returns an array of exactly {@code length} bytes with unspecified content. */
  public static byte[] acquireArray(int length) {
    byte[] array = isPooledLength(length) ? POOLS.get(getPoolIndex(length)).poll() : null;
    return array != null ? array : new byte[length];
  }

  /** Offers {@code array} for reuse. Nobody may access it afterwards. */
  public static void releaseArray(byte[] array) {
    if (isPooledLength(array.length)) {
      var _ = POOLS.get(getPoolIndex(array.length)).offer(array);
    }
  }

  private static boolean isPooledLength(int length) {
    return length >= MIN_LENGTH && length <= MAX_LENGTH && Integer.bitCount(length) == 1;
  }

  private static int getPoolIndex(int length) {
    return Integer.numberOfTrailingZeros(length / MIN_LENGTH);
  }
}
