package io.bumpless.engine.rehearsal;

import io.bumpless.engine.ComponentException;
import io.bumpless.model.Value;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs each step on two forks, and checks that it is deterministic and within its declared time.
 *
 * <p>Cold code and a busy machine only ever add time, so a slow step is undone and repeated, and
 * its fastest run counts. A step that is fast enough costs no repetition.
 */
public final class StepChecker {
  /** A step overruns when it takes more than this multiple of {@code wcet_us}, plus the margins. */
  private static final int WCET_FACTOR = 2;

  private static final long CLOCK_MARGIN_NS = 200_000;
  private static final long OVERLAY_ACCESS_MARGIN_NS = 100;

  /** The CPU time that one rehearsal may spend on repetitions while the JIT compiler catches up. */
  private static final long MIN_WARM_UP_NS = 500_000_000;

  /** A long step gets more: this multiple of its limit, up to the maximum. */
  private static final int WARM_UP_FACTOR = 300;

  private static final long MAX_WARM_UP_NS = 3_000_000_000L;

  private static final int MIN_RUN_COUNT = 3;

  private final Fork first;
  private final Fork second;
  private final long wcetUs;
  private final LongSupplier threadCpuNs;
  private long warmUpNs;
  private long slowestStepNs;

  public StepChecker(Fork first, Fork second, long wcetUs, LongSupplier threadCpuNs) {
    this.first = first;
    this.second = second;
    this.wcetUs = wcetUs;
    this.threadCpuNs = threadCpuNs;
  }

  /** Returns the time of the slowest step, each taken at its fastest run. */
  public long getSlowestStepNs() {
    return slowestStepNs;
  }

  /**
   * Advances both forks by one step, unless the step throws.
   *
   * @throws ComponentException if the step diverges or overruns
   */
  public Fork.Outcome checkStep(long tick, Value[] inputs) {
    Fork.Outcome expected = first.step(tick, inputs, threadCpuNs, true);
    if (expected.failure() != null) {
      return expected;
    }
    long limitNs =
        TimeUnit.MICROSECONDS.toNanos(WCET_FACTOR * wcetUs)
            + CLOCK_MARGIN_NS
            + OVERLAY_ACCESS_MARGIN_NS * expected.overlayAccessCount();
    long maxWarmUpNs = Math.clamp(WARM_UP_FACTOR * limitNs, MIN_WARM_UP_NS, MAX_WARM_UP_NS);
    long fastestNs = expected.cpuNs();
    int runCount = 1;
    // The second fork always runs the step more often, which exposes state in Java fields.
    do {
      long cpuNs = repeatStep(tick, inputs, expected, false);
      fastestNs = Math.min(fastestNs, cpuNs);
      warmUpNs += fastestNs > limitNs ? cpuNs : 0;
      runCount++;
    } while (fastestNs > limitNs && (warmUpNs < maxWarmUpNs || runCount < MIN_RUN_COUNT));
    fastestNs = Math.min(fastestNs, repeatStep(tick, inputs, expected, true));
    if (fastestNs > limitNs) {
      throw new ComponentException(
          "a step overruns wcet_us=%d: the fastest of %d runs at tick %d took %d us of CPU time"
              .formatted(wcetUs, runCount + 1, tick, TimeUnit.NANOSECONDS.toMicros(fastestNs)));
    }
    slowestStepNs = Math.max(slowestStepNs, fastestNs);
    return expected;
  }

  private long repeatStep(long tick, Value[] inputs, Fork.Outcome expected, boolean isKept) {
    Fork.Outcome actual = second.step(tick, inputs, threadCpuNs, isKept);
    boolean hasSameOutput = actual.output().hasSameContent(expected.output());
    if (!hasSameOutput || actual.writeDigest() != expected.writeDigest()) {
      throw new ComponentException(
          "a step is nondeterministic: two runs at tick %d on equal inputs and state diverge in their %s"
              .formatted(tick, hasSameOutput ? "state writes" : "outputs"));
    }
    return actual.cpuNs();
  }
}
