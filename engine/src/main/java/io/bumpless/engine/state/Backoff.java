package io.bumpless.engine.state;

/**
 * Suspends a component that keeps exhausting its execution budget, so that it cannot delay its
 * neighbours in every tick. It decides outputs, so it is part of the state and of its snapshots.
 *
 * @param definitionHash the definition that exhausted its budget; any other runs at once
 * @param exhaustionCount consecutive steps that exhausted the budget
 * @param resumeTick the first tick at which the component steps again
 */
public record Backoff(long definitionHash, int exhaustionCount, long resumeTick) {
  public static final Backoff NONE = new Backoff(0, 0, Long.MIN_VALUE);

  /** The interval between attempts doubles from 1 tick up to 2^8 = 256 ticks. */
  private static final int MAX_DOUBLING_COUNT = 8;

  public boolean isActive() {
    return exhaustionCount > 0;
  }

  /** Returns the back-off after one more exhaustion, at {@code tick}. */
  public Backoff addExhaustion(long exhaustedDefinitionHash, long tick) {
    int doublingCount = Math.min(exhaustionCount, MAX_DOUBLING_COUNT);
    return new Backoff(exhaustedDefinitionHash, doublingCount + 1, tick + (1L << doublingCount));
  }
}
