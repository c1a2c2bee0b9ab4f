package io.bumpless.model;

/** Loads what a batch of operations will use into the cache, one level of references at a time. */
public final class Prefetcher {
  /** An operation whose memory can be loaded ahead. */
  public interface Target {
    WorkingSet getWorkingSet();

    /**
     * Starts to load the array elements and off-heap words that the next operation will use. The
     * result only keeps the reads from being optimized away.
     */
    int prefetchData();
  }

  /** Enough to saturate the memory system, and few enough to stay in the cache. */
  public static final int MAX_TARGET_COUNT = 32;

  private final WorkingSet[] workingSets = new WorkingSet[MAX_TARGET_COUNT];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
  private int checksum;

  /** Loads the memory of the first {@code count} of {@code targets}. */
  public void prefetch(Target[] targets, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      workingSets[index] = targets[index].getWorkingSet();
    }
    for (int index = 0; index < count; index++) {
      sum += workingSets[index].prefetchIndex();
    }
    for (int index = 0; index < count; index++) {
      sum += workingSets[index].prefetchObjects();
    }
    for (int index = 0; index < count; index++) {
      sum += targets[index].prefetchData();
    }
    checksum = sum;
  }
}
