package io.bumpless.engine.loader;

import io.bumpless.sdk.ComponentType;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A copy of a type's classes, whose static scratch space one step at a time may use. */
public final class PooledClasses {
  private final ClassPool pool;
  private final ClassLoader loader;
  private final Semaphore permit = new Semaphore(1, true);
  private volatile boolean isRemoved;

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

  /**
   * Acquires and returns this copy, or another one if a concurrent step has acquired this one. Only
   * the BACKGROUND scope waits instead.
   */
  public PooledClasses acquireCopy(ClassScope scope) {
    if (scope == ClassScope.BACKGROUND) {
      acquire();
      return this;
    }
    if (scope == ClassScope.LIVE) {
      pool.recordLiveStep();
    }
    return tryAcquire() ? this : pool.acquireCopy();
  }

  /** Waits for this copy, so the event loop must not call it. */
  public void acquire() {
    permit.acquireUninterruptibly();
  }

  public void release() {
    permit.release();
  }

  /** Returns the copies in which a user of {@code scope} needs objects before its first call. */
  public List<PooledClasses> listPreparedCopies(ClassScope scope) {
    return pool.listCopies(scope.getPreparedCopyCount());
  }

  /** Returns a new object of the class of {@code type} in this copy. */
  public ComponentType copyType(ComponentType type) {
    return TypeCatalog.copyType(type, loader);
  }

  /** Gives this copy to no further component. */
  public void removeFromPool() {
    isRemoved = true;
    pool.removeCopy(this);
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  boolean tryAcquire() {
    return permit.tryAcquire();
  }

  ClassLoader getLoader() {
    return loader;
  }
}
