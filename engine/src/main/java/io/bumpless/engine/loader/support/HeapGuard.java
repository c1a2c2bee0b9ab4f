package io.bumpless.engine.loader.support;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  private static final Set<Reference<SoftReference<?>>> SOFT_REFERENCES =
      ConcurrentHashMap.newKeySet();
  private static final ReferenceQueue<SoftReference<?>> COLLECTED_REFERENCES =
      new ReferenceQueue<>();

  private HeapGuard() {}

  /** Returns a reference that is cleared before this guard, or the JVM, refuses an allocation. */
  public static <T> SoftReference<T> createSoftReference(T referent) {
    for (Reference<?> collected = COLLECTED_REFERENCES.poll();
        collected != null;
        collected = COLLECTED_REFERENCES.poll()) {
      SOFT_REFERENCES.remove(collected);
    }
    SoftReference<T> reference = new SoftReference<>(referent);
    SOFT_REFERENCES.add(new WeakReference<>(reference, COLLECTED_REFERENCES));
    return reference;
  }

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
    if (sizeBytes > getAvailableBytes() && clearSoftReferences()) {
      System.gc();
    }
    long availableBytes = getAvailableBytes();
    if (sizeBytes > availableBytes) {
      throw new OutOfMemoryError(
          "cannot allocate sizeBytes=%d: the worker's heap has availableBytes=%d"
              .formatted(sizeBytes, Math.max(availableBytes, 0)));
    }
  }

  /** Returns true if there was one to clear. */
  private static boolean clearSoftReferences() {
    boolean hasCleared = false;
    for (Reference<SoftReference<?>> entry : List.copyOf(SOFT_REFERENCES)) {
      SOFT_REFERENCES.remove(entry);
      SoftReference<?> reference = entry.get();
      if (reference != null) {
        reference.clear();
        hasCleared = true;
      }
    }
    return hasCleared;
  }

  private static long getAvailableBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory() - RESERVED_BYTES;
  }
}
