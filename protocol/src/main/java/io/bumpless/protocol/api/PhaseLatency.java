package io.bumpless.protocol.api;

import java.util.ArrayList;
import java.util.List;

/**
 * A histogram of the durations of one phase of a cycle.
 *
 * @param counts for each of {@link #BOUNDS_US}, the durations above the previous bound and up to
 *     it; then those above all
 */
public record PhaseLatency(Phase phase, List<Long> counts, long sumUs) {
  public static final List<Long> BOUNDS_US =
      List.of(
          100L,
          200L,
          500L,
          1_000L,
          2_000L,
          3_000L,
          5_000L,
          7_500L,
          10_000L,
          15_000L,
          20_000L,
          30_000L,
          40_000L,
          50_000L,
          60_000L,
          80_000L,
          100_000L,
          150_000L,
          200_000L,
          500_000L,
          1_000_000L);

  /** Each begins and ends on one node. */
  public enum Phase {
    /** From the start of a tick until a gateway has a record to vote for. */
    INPUTS,

    /** From then until its own vote is durable. */
    VOTE_SYNC,

    /** From then until it knows the decision. It includes {@link #VOTE_SYNC}. */
    SEALING,

    /** From the last input frame of a fragment to its first step. */
    QUEUE,

    /** From the first step of a fragment to the end of its last. */
    STEPS,

    /** From the decision until the gateway sends a command: all workers and their hops. */
    WORKERS,

    /** From the start of a tick until a gateway sends a command. */
    CYCLE,

    /** How late a timer wakes an idle event loop. */
    WAKEUP
  }

  public PhaseLatency add(PhaseLatency other) {
    List<Long> sums = new ArrayList<>(counts.size());
    for (int index = 0; index < counts.size(); index++) {
      sums.add(counts.get(index) + other.counts.get(index));
    }
    return new PhaseLatency(phase, sums, sumUs + other.sumUs);
  }

  public long countSamples() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns the least bound that {@code quantile} of the samples keep, or {@link Long#MAX_VALUE}.
   */
  public long findBoundUs(double quantile) {
    double remainingCount = quantile * countSamples();
    for (int index = 0; index < BOUNDS_US.size(); index++) {
      remainingCount -= counts.get(index);
      if (remainingCount <= 0) {
        return BOUNDS_US.get(index);
      }
    }
    return Long.MAX_VALUE;
  }
}
