package io.bumpless.worker.scheduling;

import io.bumpless.runtime.Clock;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bookkeeping that must run on the event loop but may wait for live steps. A change can touch every
 * replica of a worker at once; this spreads that work over short slices.
 */
public final class DeferredWork {
  private static final long SLICE_NS = 250_000;

  private final Clock clock;
  private final SequencedSet<Runnable> actions = new LinkedHashSet<>();

  public DeferredWork(Clock clock) {
    this.clock = clock;
  }

  /** Queues {@code action}, unless it is queued already. */
  public void enqueue(Runnable action) {
    actions.add(action);
  }

  public boolean isEmpty() {
    return actions.isEmpty();
  }

  public void runSlice() {
    long endNs = clock.getMonotonicNs() + SLICE_NS;
    for (int count = actions.size(); count > 0 && clock.getMonotonicNs() < endNs; count--) {
      actions.removeFirst().run();
    }
  }
}
