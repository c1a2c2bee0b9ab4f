package io.bumpless.engine.loader;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The caches that the call with the armed budget has read. Only its first read of each depends on a
 * replica's history. Any further derivation happens on every replica, and so can be charged.
 */
public final class CacheScope {
  private final Map<Object, Object> resultsByCache = new HashMap<>();

  CacheScope() {}

  public static CacheScope getCurrent() {
    return Meter.getCurrent().getCacheScope();
  }

  /** Returns what the call has last read from {@code cache}, or null. */
  public @Nullable Object findResult(Object cache) {
    return resultsByCache.get(cache);
  }

  public void setResult(Object cache, Object result) {
    resultsByCache.put(cache, result);
  }

  /** Returns true if a read of {@code cache} must derive its value with {@link #callCharged}. */
  public boolean isCharged(Object cache) {
    return resultsByCache.containsKey(cache);
  }

  /**
   * Runs {@code derivation} under the budget that {@code isolator} arms, and charges its iterations
   * to the present one too. Every replica runs it, so it shares the present scope.
   */
  public static <T> T callCharged(Function<Supplier<T>, T> isolator, Supplier<T> derivation) {
    Meter caller = Meter.getCurrent();
    return isolator.apply(
        () -> {
          Meter nested = Meter.getCurrent();
          nested.setCacheScope(caller.getCacheScope());
          try {
            return derivation.get();
          } finally {
            caller.chargeNestedCall(nested);
          }
        });
  }
}
