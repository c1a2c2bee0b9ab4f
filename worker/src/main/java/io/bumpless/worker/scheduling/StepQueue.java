package io.bumpless.worker.scheduling;

import io.bumpless.model.Prefetcher;
import java.util.ArrayDeque;

/** Ready steps in arrival order. It loads the memory of the next few before the first one runs. */
final class StepQueue {
  /** The tick of the steps, if they are live. */
  long tick;

  /** Whether a live step that is not short was added for this tick. */
  boolean hasLongStep;

  private final ArrayDeque<Steppable> waiting = new ArrayDeque<>();
  private final Prefetcher prefetcher = new Prefetcher();
  private final Steppable[] prefetched = new Steppable[Prefetcher.MAX_TARGET_COUNT];
  private int prefetchedCount;
  private int nextIndex;

  void add(Steppable target) {
    waiting.addLast(target);
  }

  int getStepCount() {
    return prefetchedCount - nextIndex + waiting.size();
  }

  boolean isEmpty() {
    return nextIndex == prefetchedCount && waiting.isEmpty();
  }

  Steppable remove() {
    if (nextIndex == prefetchedCount) {
      nextIndex = 0;
      prefetchedCount = Math.min(waiting.size(), prefetched.length);
      for (int index = 0; index < prefetchedCount; index++) {
        prefetched[index] = waiting.removeFirst();
      }
      prefetcher.prefetch(prefetched, prefetchedCount);
    }
    return prefetched[nextIndex++];
  }
}
