package io.bumpless.engine;

/**
 * Loads what some steps will read into the processor's cache. Each object of a step refers to the
 * next, so a step alone waits for one cache miss after another. This follows those references one
 * level at a time for all steps, so that the misses of a level overlap.
 */
public final class StepPrefetcher {
  /** More steps overlap no further misses, and start to evict each other. */
  public static final int STEP_COUNT = 32;

  private StepPrefetcher() {}

  /**
   * Prefetches the steps of {@code instances} on {@code states}, for {@link #STEP_COUNT} indexes
   * from {@code firstIndex} on.
   *
   * @return a value without meaning, which the caller must store so that the reads are not removed
   */
  public static long prefetchSteps(Instance[] instances, State[] states, int firstIndex) {
    int endIndex = Math.min(instances.length, firstIndex + STEP_COUNT);
    long sum = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      sum += instances[index].touchFields() + states[index].getHistoryHash();
    }
    for (int index = firstIndex; index < endIndex; index++) {
      sum +=
          instances[index].getComponent().touchFields() + states[index].getTables().touchFields();
    }
    for (int index = firstIndex; index < endIndex; index++) {
      sum += instances[index].getComponent().touchObject();
    }
    for (int index = firstIndex; index < endIndex; index++) {
      sum += states[index].getTables().touchTables();
    }
    for (int index = firstIndex; index < endIndex; index++) {
      sum += states[index].getTables().touchFirstWords();
    }
    return sum;
  }
}
