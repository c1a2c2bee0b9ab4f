package io.bumpless.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The objects that one operation of the cycle path uses.
 *
 * <p>They leave the cache between ticks, and the operation reaches each through the one before, so
 * its misses come in sequence. Read from this array first, they overlap. A stale set costs only
 * time. See journal/cycle-path-cpu.md.
 */
public final class WorkingSet {
  private static final Object[] EMPTY = {};

  private Object[] objects = EMPTY;

  /** Replaces the objects by those that {@code collector} adds to a list. */
  public void rebuild(Consumer<List<Object>> collector) {
    List<Object> collected = new ArrayList<>(objects.length);
    collector.accept(collected);
    objects = collected.toArray(collected.size() == objects.length ? objects : EMPTY);
  }

  /** Starts to load the array itself. The result only keeps the read from being optimized away. */
  public int prefetchIndex() {
    return objects.length;
  }

  /** Starts to load every object. The result only keeps the reads from being optimized away. */
  public int prefetchObjects() {
    int count = 0;
    for (Object object : objects) {
      if (object instanceof WorkingSet) {
        count++;
      }
    }
    return count;
  }
}
