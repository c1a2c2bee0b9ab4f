package io.bumpless.engine.memory;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Off-heap memory that its owner may close while other threads use it. No method blocks, so a
 * low-priority thread never delays the event loop.
 */
public abstract class ReferenceCounted implements AutoCloseable {
  /** The count of users, plus this flag while the owner has not closed. */
  private static final int OPEN = 1 << 30;

  private final AtomicInteger references = new AtomicInteger(OPEN);

  /** Keeps the memory valid until {@link #dropReference}; returns false if it is closed. */
  public final boolean tryAddReference() {
    while (true) {
      int current = references.get();
      if (current < OPEN) {
        return false;
      }
      if (references.compareAndSet(current, current + 1)) {
        return true;
      }
    }
  }

  /** Like {@link #tryAddReference}, for a caller that knows that the owner has not closed. */
  public final void addReference() {
    if (!tryAddReference()) {
      throw new IllegalStateException(getClass().getSimpleName() + " is closed");
    }
  }

  public final void dropReference() {
    if (references.decrementAndGet() == 0) {
      deallocate();
    }
  }

  public final boolean isClosed() {
    return references.get() < OPEN;
  }

  /** Frees the memory once its last user is done. Any thread may call this, repeatedly. */
  @Override
  public final void close() {
    while (true) {
      int current = references.get();
      if (current < OPEN) {
        return;
      }
      if (references.compareAndSet(current, current - OPEN + 1)) {
        dropReference();
        return;
      }
    }
  }

  /** Adds the objects that a step uses to {@code objects}. */
  public void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, references);
  }

  /** Runs once, on the thread that drops the last reference. */
  protected abstract void deallocate();
}
