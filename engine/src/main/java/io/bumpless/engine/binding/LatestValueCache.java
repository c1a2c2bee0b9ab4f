package io.bumpless.engine.binding;

import io.bumpless.engine.loader.support.CacheScope;
import io.bumpless.engine.loader.support.Meter;
import io.bumpless.sdk.DerivedCache;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DerivedCache} whose hits and misses a step cannot tell apart, not even by its budget.
 */
final class LatestValueCache<T> implements DerivedCache<T> {
  private record Entry<T>(long[] key, CacheScope.Derived<T> derived) {}

  private final BoundComponent owner;
  private final Function<long[], T> derivation;
  private @Nullable Entry<T> latest;

  LatestValueCache(BoundComponent owner, Function<long[], T> derivation) {
    this.owner = owner;
    this.derivation = derivation;
  }

  @Override
  public T get(long[] key) {
    Meter.chargeCopy(key.length);
    CacheScope scope = CacheScope.getCurrent();
    if (scope.findResult(this) instanceof Entry<?> previous && Arrays.equals(previous.key(), key)) {
      return castValue(previous);
    }
    boolean isCharged = scope.isCharged(this);
    // A derivation that throws counts as a read too.
    scope.setResult(this, this);
    Entry<T> entry = latest;
    if (isCharged || entry == null || !Arrays.equals(entry.key(), key)) {
      Supplier<T> call = () -> derivation.apply(key.clone());
      entry =
          new Entry<>(
              key.clone(),
              isCharged
                  ? CacheScope.callCharged(owner::callIsolated, call)
                  : scope.callUncharged(owner::callIsolated, call));
      latest = entry;
    } else {
      scope.recordHit(entry.derived());
    }
    scope.setResult(this, entry);
    return entry.derived().value();
  }

  /** Takes an entry that this cache has created. */
  @SuppressWarnings("unchecked")
  private T castValue(Entry<?> entry) {
    return (T) entry.derived().value();
  }

  void collectRoots(List<Object> roots) {
    roots.add(derivation);
    if (latest != null) {
      roots.add(latest.derived().value());
    }
  }
}
