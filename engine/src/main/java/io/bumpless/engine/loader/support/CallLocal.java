package io.bumpless.engine.loader.support;

import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link ThreadLocal} in libraries. Its value lasts for one call into component code, so
 * it does not depend on which steps the thread has run before.
 */
public class CallLocal<T extends @Nullable Object> extends ThreadLocal<T> {

  /** Replaces {@link ThreadLocal#withInitial}. */
  public static <T> ThreadLocal<T> createWithInitial(Supplier<T> supplier) {
    return new CallLocal<>() {
      @Override
      protected T initialValue() {
        return supplier.get();
      }
    };
  }

  @Override
  @SuppressWarnings({"unchecked", "NullAway"}) // Only set stores a value under this key.
  public T get() {
    if (!getValues().containsKey(this)) {
      getValues().put(this, initialValue());
    }
    return (T) getValues().get(this);
  }

  @Override
  public void set(T value) {
    getValues().put(this, value);
  }

  @Override
  public void remove() {
    getValues().remove(this);
  }

  private static IdentityHashMap<CallLocal<?>, @Nullable Object> getValues() {
    return Meter.getCurrent().getEnvironment().getLocalValues();
  }
}
