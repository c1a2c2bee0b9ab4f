package io.bumpless.engine.loader;

import java.util.function.Supplier;

/**
 * Keeps code that no command depends on from exhausting the heap. A node exits when the JVM itself
 * runs out of memory, because any of its threads may have been hit.
 */
public final class HeapGuard {
  static final long CHECK_INTERVAL_BYTES = 1 << 20;

  /** Covers a worker's young generation, which cannot hold a large array. */
  private static final long RESERVED_BYTES = 48 << 20;

  private static final ScopedValue<Boolean> IS_GUARDED = ScopedValue.newInstance();

  private HeapGuard() {}

  /**
   * Runs {@code call}. Its component code gets an {@link OutOfMemoryError} before an allocation for
   * which the heap has no room.
   */
  public static <T> T callGuarded(Supplier<T> call) {
    return ScopedValue.where(IS_GUARDED, true).call(call::get);
  }

  static void checkAllocation(long sizeBytes) {
    if (!IS_GUARDED.isBound() || sizeBytes <= getAvailableBytes()) {
      return;
    }
    System.gc();
    long availableBytes = getAvailableBytes();
    if (sizeBytes > availableBytes) {
      throw new OutOfMemoryError(
          "cannot allocate sizeBytes=%d: the worker's heap has availableBytes=%d"
              .formatted(sizeBytes, Math.max(availableBytes, 0)));
    }
  }

  private static long getAvailableBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory() - RESERVED_BYTES;
  }
}
