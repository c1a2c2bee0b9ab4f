package io.bumpless.engine.loader;

import java.lang.ref.WeakReference;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Chooses the class loader for an object of a type whose steps use static scratch space. */
final class ScopedLoaders {
  private final Supplier<InstrumentingClassLoader> loaderFactory;
  private final ClassPool livePool;
  private final ClassPool rehearsalPool;
  private final Map<Thread, ClassLoader> loadersByThread = new ConcurrentHashMap<>();

  /** These copies are unloaded with the last object that uses them. */
  private final Map<ClassScope, WeakReference<ClassPool>> temporaryPools =
      new EnumMap<>(ClassScope.class);

  ScopedLoaders(Supplier<InstrumentingClassLoader> loaderFactory) {
    this.loaderFactory = loaderFactory;
    livePool = new ClassPool(loaderFactory);
    rehearsalPool = new ClassPool(loaderFactory);
  }

  ClassLoader getLoader(ClassScope scope) {
    return switch (scope) {
      case PRIVATE -> loaderFactory.get();
      case LIVE -> livePool.getLoader(scope.getPreparedCopyCount());
      case MIGRATION, BACKGROUND -> getTemporaryPool(scope).getLoader(scope.getPreparedCopyCount());
      // Until the first live step, rehearsals make the JIT compiler compile the live copy.
      case REHEARSAL -> (livePool.hasLiveStep() ? rehearsalPool : livePool).getLoader(1);
      case THREAD -> {
        loadersByThread.keySet().removeIf(thread -> !thread.isAlive());
        yield loadersByThread.computeIfAbsent(Thread.currentThread(), _ -> loaderFactory.get());
      }
    };
  }

  private synchronized ClassPool getTemporaryPool(ClassScope scope) {
    WeakReference<ClassPool> reference = temporaryPools.get(scope);
    ClassPool pool = reference == null ? null : reference.get();
    if (pool == null) {
      pool = new ClassPool(loaderFactory);
      temporaryPools.put(scope, new WeakReference<>(pool));
    }
    return pool;
  }
}
