package io.bumpless.sdk.simulation;

import java.util.SplittableRandom;

/**
 * The source of nondeterminism of simulated components. Each call returns another value, so every
 * replica and every replay differs, but the seed of the thread's simulation determines them all.
 */
public final class InjectedNoise {
  private static final ThreadLocal<SplittableRandom> GENERATOR =
      ThreadLocal.withInitial(() -> new SplittableRandom(0));

  private InjectedNoise() {}

  public static void setSeed(long seed) {
    GENERATOR.set(new SplittableRandom(seed));
  }

  public static long drawLong() {
    return GENERATOR.get().nextLong();
  }
}
