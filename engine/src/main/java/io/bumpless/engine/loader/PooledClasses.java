package io.bumpless.engine.loader;

import io.bumpless.sdk.ComponentType;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A copy of a type's classes, whose static scratch space one step at a time may use. */
public final class PooledClasses {
  private final ClassPool pool;
  private final ClassLoader loader;
  private final AtomicBoolean isAcquired = new AtomicBoolean();

  PooledClasses(ClassPool pool, ClassLoader loader) {
    this.pool = pool;
    this.loader = loader;
  }

  /** Returns null if the calls of {@code type} need not acquire its classes. */
  public static @Nullable PooledClasses findClasses(ComponentType type) {
    return type.getClass().getClassLoader() instanceof InstrumentingClassLoader loader
        ? loader.getPooledClasses()
        : null;
  }

  /** Acquires and returns this copy, or another one if a concurrent step has acquired this one. */
  public PooledClasses acquireCopy(ClassScope scope) {
    if (scope == ClassScope.LIVE) {
      pool.recordLiveStep();
    }
    return tryAcquire() ? this : pool.acquireCopy();
  }

  public void release() {
    isAcquired.set(false);
  }

  /** Returns a new object of the class of {@code type} in this copy. */
  public ComponentType copyType(ComponentType type) {
    return ComponentCode.copyType(type, loader);
  }

  /** Gives this copy to no further component. */
  public void removeFromPool() {
    pool.removeCopy(this);
  }

  boolean tryAcquire() {
    return isAcquired.compareAndSet(false, true);
  }

  ClassLoader getLoader() {
    return loader;
  }
}
