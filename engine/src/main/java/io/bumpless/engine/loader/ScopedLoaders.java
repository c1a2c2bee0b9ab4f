package io.bumpless.engine.loader;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Chooses the class loader for an object of a type whose steps use static scratch space. */
final class ScopedLoaders {
  /** The second copy serves the event loop while an overrunning step holds the first. */
  private static final int MIN_LIVE_COPY_COUNT = 2;

  private final Supplier<InstrumentingClassLoader> loaderFactory;
  private final ClassPool livePool;
  private final ClassPool rehearsalPool;
  private final Map<Thread, ClassLoader> loadersByThread = new ConcurrentHashMap<>();

  ScopedLoaders(Supplier<InstrumentingClassLoader> loaderFactory) {
    this.loaderFactory = loaderFactory;
    livePool = new ClassPool(loaderFactory);
    rehearsalPool = new ClassPool(loaderFactory);
  }

  ClassLoader getLoader(ClassScope scope) {
    return switch (scope) {
      case PRIVATE -> loaderFactory.get();
      case LIVE -> livePool.getLoader(MIN_LIVE_COPY_COUNT);
      // Until the first live step, rehearsals make the JIT compiler compile the live copy.
      case REHEARSAL -> (livePool.hasLiveStep() ? rehearsalPool : livePool).getLoader(1);
      case THREAD -> {
        loadersByThread.keySet().removeIf(thread -> !thread.isAlive());
        yield loadersByThread.computeIfAbsent(Thread.currentThread(), _ -> loaderFactory.get());
      }
    };
  }
}
