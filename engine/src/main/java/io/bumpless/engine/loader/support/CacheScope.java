package io.bumpless.engine.loader.support;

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
  /** Limits a first read, with all that its derivation reads, to this many budgets of a step. */
  private static final int MAX_NESTED_BUDGET_COUNT = 16;

  private static final int ITERATIONS_PER_DERIVATION = 256;

  /** A derived value, and the iterations that a replica with empty caches needs for it. */
  public record Derived<T>(T value, long iterationCount) {}

  private final Map<Object, Object> resultsByCache = new HashMap<>();

  /** Shared by the derivations below one read of a step. Null in the step itself. */
  private @Nullable NestedCost nestedCost;

  private static final class NestedCost {
    long iterationLimit;
    long iterationCount;

    void addIterations(long addedCount) {
      iterationCount += addedCount;
      if (iterationCount > iterationLimit) {
        throw Meter.createError(
            "caches that read each other need more than "
                + iterationLimit
                + " loop iterations and calls");
      }
    }
  }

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

  /** Counts a cached value like its derivation, so that all replicas reach the limit together. */
  public void recordHit(Derived<?> cached) {
    if (nestedCost != null) {
      nestedCost.addIterations(cached.iterationCount());
    }
  }

  /** Runs {@code derivation} for a first read, under the budget that {@code isolator} arms. */
  public <T> Derived<T> callUncharged(Function<Supplier<T>, T> isolator, Supplier<T> derivation) {
    NestedCost cost = nestedCost != null ? nestedCost : new NestedCost();
    long initialCount = cost.iterationCount;
    T value =
        isolator.apply(
            () -> {
              Meter nested = Meter.getCurrent();
              nested.getCacheScope().nestedCost = cost;
              cost.iterationLimit = MAX_NESTED_BUDGET_COUNT * nested.getIterationLimit();
              cost.addIterations(ITERATIONS_PER_DERIVATION);
              try {
                return derivation.get();
              } finally {
                cost.addIterations(nested.getUsedIterations());
              }
            });
    return new Derived<>(value, cost.iterationCount - initialCount);
  }

  /**
   * Runs {@code derivation} under the budget that {@code isolator} arms, and charges its iterations
   * to the present one too. Every replica runs it, so it shares the present scope.
   */
  public static <T> Derived<T> callCharged(
      Function<Supplier<T>, T> isolator, Supplier<T> derivation) {
    Meter caller = Meter.getCurrent();
    long initialCount = caller.getUsedIterations();
    T value =
        isolator.apply(
            () -> {
              Meter nested = Meter.getCurrent();
              nested.setCacheScope(caller.getCacheScope());
              try {
                return derivation.get();
              } finally {
                caller.chargeNestedCall(nested);
              }
            });
    return new Derived<>(
        value, ITERATIONS_PER_DERIVATION + caller.getUsedIterations() - initialCount);
  }
}
