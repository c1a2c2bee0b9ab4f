package io.bumpless.engine.loader.support;

import io.bumpless.model.Timing;
import io.bumpless.sdk.Step;
import java.util.function.Supplier;

/**
 * Bounds one call into component code on the current thread. The budget counts work instead of
 * time, so that every replica fails the same step. Exhaustion throws {@link ComponentAbortedError}.
 *
 * <pre>{@code
 * ExecutionBudget.arm(wcetUs);
 * try {
 *   component.step(context);
 * } finally {
 *   ExecutionBudget.disarm();
 * }
 * }</pre>
 */
public final class ExecutionBudget {
  /** The {@code wcetUs} of calls without a declared time: creation, initialization, migration. */
  public static final long SETUP_US = 10_000;

  static final int MAX_CALL_DEPTH = 1024;

  private static final long BASE_ITERATIONS = 1_000_000;

  /** More than a core completes: the fastest scalar loop takes one clock cycle per iteration. */
  private static final long ITERATIONS_PER_US = 10_000;

  private static final long BASE_ALLOCATION_BYTES = 8 << 20;
  private static final long ALLOCATION_BYTES_PER_US = 16 << 10;

  /** Below a worker's heap size, because running out of memory is not deterministic. */
  private static final long MAX_ALLOCATION_BYTES = 128 << 20;

  /** An infinite loop takes this many budgets, and delays its fragment for as long. */
  private static final int ALLOWANCE_BUDGET_COUNT = 8;

  private final Meter meter;

  private ExecutionBudget(Meter meter) {
    this.meter = meter;
  }

  /** Returns the budget that the current thread has armed. */
  public static ExecutionBudget getCurrent() {
    return new ExecutionBudget(Meter.prepareCurrent());
  }

  /** Restores the armed limits, and seeds random numbers, before the record {@code recordIndex}. */
  public void startRecord(long recordIndex) {
    meter.refill();
    meter.getEnvironment().reset(recordIndex, null, null);
  }

  /**
   * Runs {@code call} without charging the armed budget. Work that only some replicas do, such as
   * filling a cache, must run this way.
   */
  public static <T> T callWithOwnBudget(long wcetUs, Supplier<T> call) {
    Meter nested = Meter.enterInitializer();
    try {
      arm(wcetUs);
      return call.get();
    } finally {
      nested.exitInitializer();
    }
  }

  /** Starts a budget for a call whose declared worst-case execution time is {@code wcetUs}. */
  public static void arm(long wcetUs) {
    arm(Meter.prepareCurrent(), wcetUs, 1);
  }

  /**
   * Like {@link #arm(long)}, for a step whose clock and random numbers follow from the arguments.
   *
   * @param hasAllowance true to abort the step only far beyond its budget; see {@link #isExceeded}
   */
  public static void armStep(
      long wcetUs, boolean hasAllowance, long seed, Timing timing, Step step) {
    Meter meter = Meter.prepareCurrent();
    arm(meter, wcetUs, hasAllowance ? ALLOWANCE_BUDGET_COUNT : 1);
    meter.getEnvironment().reset(seed + step.getTick(), timing, step);
  }

  /** Returns true if the running step has needed its allowance. */
  public static boolean isExceeded() {
    return Meter.getCurrent().hasExceededLimits();
  }

  private static void arm(Meter meter, long wcetUs, int budgetCount) {
    long boundedUs = Math.min(wcetUs, Integer.MAX_VALUE);
    long iterationCount = BASE_ITERATIONS + ITERATIONS_PER_US * boundedUs;
    long sizeBytes = BASE_ALLOCATION_BYTES + ALLOCATION_BYTES_PER_US * boundedUs;
    meter.reset(
        iterationCount,
        Math.min(sizeBytes, MAX_ALLOCATION_BYTES),
        budgetCount * iterationCount,
        Math.min(budgetCount * sizeBytes, MAX_ALLOCATION_BYTES));
  }

  /** Ends the current thread's budget, and returns the bytes that were allocated under it. */
  public static long disarm() {
    Meter meter = Meter.prepareCurrent();
    long allocatedBytes = meter.getAllocatedBytes();
    meter.reset(Long.MAX_VALUE, Long.MAX_VALUE);
    return allocatedBytes;
  }
}
