package io.bumpless.engine.memory;

import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Off-heap memory that its owner may close while other threads use it. No method blocks, so a
 * low-priority thread never delays the event loop.
 */
public abstract class ReferenceCounted implements AutoCloseable {
  /** The count of users, plus this flag while the owner has not closed. */
  private static final int OPEN = 1 << 30;

  private static final VarHandle REFERENCES =
      ConstantBootstraps.fieldVarHandle(
          MethodHandles.lookup(), "references", VarHandle.class, ReferenceCounted.class, int.class);

  @SuppressWarnings("FieldCanBeFinal") // REFERENCES writes it.
  private volatile int references = OPEN;

  /** Keeps the memory valid until {@link #dropReference}; returns false if it is closed. */
  public final boolean tryAddReference() {
    while (true) {
      int current = references;
      if (current < OPEN) {
        return false;
      }
      if (REFERENCES.compareAndSet(this, current, current + 1)) {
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
    if ((int) REFERENCES.getAndAdd(this, -1) == 1) {
      deallocate();
    }
  }

  public final boolean isClosed() {
    return references < OPEN;
  }

  /** Frees the memory once its last user is done. Any thread may call this, repeatedly. */
  @Override
  public final void close() {
    while (true) {
      int current = references;
      if (current < OPEN) {
        return;
      }
      if (REFERENCES.compareAndSet(this, current, current - OPEN + 1)) {
        dropReference();
        return;
      }
    }
  }

  /** Runs once, on the thread that drops the last reference. */
  protected abstract void deallocate();
}
