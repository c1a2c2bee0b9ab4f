package io.bumpless.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of operations will use into the cache, one level of references at a time.
 *
 * <p>An operation's objects leave the cache between ticks, and it reaches each through the one
 * before, so its misses come in sequence. Read from an array first, they overlap. See
 * journal/cycle-path-cpu.md.
 */
public final class Prefetcher {
  /** An operation whose memory can be loaded ahead. */
  public abstract static class Target {
    private Object @Nullable [] workingSet;

    /** Reports that the operation uses other objects now. Omitting the call costs only time. */
    public final void invalidateWorkingSet() {
      workingSet = null;
    }

    /** Adds the objects that the operation uses to {@code objects}. */
    protected abstract void collectWorkingSet(List<Object> objects);

    /**
     * Reads the last fields of the objects that can span two cache lines. The JVM puts references
     * last. The result has no meaning.
     */
    protected abstract int prefetchFields();

    /**
     * Starts to load the array elements and off-heap words that the next operation will use. The
     * result only keeps the reads from being optimized away.
     */
    protected abstract int prefetchData();

    private Object[] getWorkingSet() {
      return workingSet != null ? workingSet : buildWorkingSet();
    }

    private Object[] buildWorkingSet() {
      List<Object> objects = new ArrayList<>();
      collectWorkingSet(objects);
      workingSet = objects.toArray(new Object[0]);
      return workingSet;
    }
  }

  /** Enough to saturate the memory system, and few enough to stay in the cache. */
  public static final int MAX_TARGET_COUNT = 32;

  private static final Object[] NO_OBJECTS = {};

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private int checksum;

  /** Loads the memory of the first {@code count} of {@code targets}. */
  public void prefetch(@Nullable Target[] targets, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      Object[] objects = getWorkingSet(targets[index]);
      // The array's end is often in another cache line.
      sum += objects.length > 0 && objects[objects.length - 1] == null ? 1 : 0;
    }
    for (int index = 0; index < count; index++) {
      prefetchObjects(getWorkingSet(targets[index]));
    }
    for (int index = 0; index < count; index++) {
      Target target = targets[index];
      sum += target == null ? 0 : target.prefetchFields();
    }
    for (int index = 0; index < count; index++) {
      Target target = targets[index];
      sum += target == null ? 0 : target.prefetchData();
    }
    checksum = sum;
  }

  /** Starts to load the first cache line of each of {@code objects}. */
  public static void prefetchObjects(Object[] objects) {
    for (Object object : objects) {
      // Unlike a type check, nothing depends on this read, so more of them are in flight.
      var _ = object.getClass();
    }
  }

  private static Object[] getWorkingSet(@Nullable Target target) {
    return target == null ? NO_OBJECTS : target.getWorkingSet();
  }
}
