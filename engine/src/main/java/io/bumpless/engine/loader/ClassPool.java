package io.bumpless.engine.loader;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * The copies of a type's classes for one {@link ClassScope}. It has only as many as steps have run
 * concurrently, so constants take little memory, and a new component finds compiled code.
 * Thread-safe, and never blocks.
 */
final class ClassPool {
  private final Supplier<InstrumentingClassLoader> loaderFactory;
  private final Deque<PooledClasses> copies = new ConcurrentLinkedDeque<>();
  private volatile boolean hasLiveStep;

  ClassPool(Supplier<InstrumentingClassLoader> loaderFactory) {
    this.loaderFactory = loaderFactory;
  }

  /** Returns the loader for a new component, after creating up to {@code minCopyCount} copies. */
  ClassLoader getLoader(int minCopyCount) {
    PooledClasses first = copies.peekFirst();
    while (first == null || copies.size() < minCopyCount) {
      PooledClasses created = createCopy();
      copies.addLast(created);
      first = first == null ? created : first;
    }
    return first.getLoader();
  }

  PooledClasses acquireCopy() {
    for (PooledClasses copy : copies) {
      if (copy.tryAcquire()) {
        return copy;
      }
    }
    PooledClasses created = createCopy();
    var _ = created.tryAcquire();
    copies.addLast(created);
    return created;
  }

  List<PooledClasses> listCopies(int maxCount) {
    return copies.stream().limit(maxCount).toList();
  }

  void removeCopy(PooledClasses copy) {
    copies.remove(copy);
  }

  boolean hasLiveStep() {
    return hasLiveStep;
  }

  void recordLiveStep() {
    if (!hasLiveStep) {
      hasLiveStep = true;
    }
  }

  private PooledClasses createCopy() {
    InstrumentingClassLoader loader = loaderFactory.get();
    PooledClasses copy = new PooledClasses(this, loader);
    loader.setPooledClasses(copy);
    return copy;
  }
}
