package io.bumpless.engine.loader.support;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's counters for the {@link ExecutionBudget}. It is public only because the code that
 * {@code MeteringTransform} inserts calls it; a component that calls it directly is refused.
 */
public final class Meter {
  static final int COPIED_ELEMENTS_PER_ITERATION = 16;

  private static final ThreadLocal<Meter> CURRENT =
      ThreadLocal.withInitial(() -> new Meter(Thread.currentThread().threadId(), null));
  private static final int ARRAY_HEADER_BYTES = 16;

  /** Throwing and catching takes about a microsecond. */
  private static final int EXCEPTION_ITERATIONS = 100;

  private static final int CACHE_SIZE = 128;

  /**
   * The values of {@link #CURRENT} by thread id, which the baseline compiler reads several times
   * faster. Races are harmless: a thread uses only an entry that has its own id.
   */
  private static final Meter[] CACHE = new Meter[CACHE_SIZE];

  static {
    Arrays.fill(CACHE, new Meter(-1, null));
  }

  private final long threadId;

  /** The meter of the call that triggered the running class initializer. */
  private final @Nullable Meter suspended;

  private final CallEnvironment environment = new CallEnvironment();
  private long iterationLimit = Long.MAX_VALUE;
  private long initialIterations = Long.MAX_VALUE;
  private long remainingIterations = Long.MAX_VALUE;
  private long allocationLimitBytes = Long.MAX_VALUE;
  private long initialBytes = Long.MAX_VALUE;
  private long remainingBytes = Long.MAX_VALUE;
  private int callDepth;
  private @Nullable CacheScope cacheScope;
  private long nestedBytes;

  /** The growth of the JDK's buffers, which the allocation limit does not count. */
  private long grownBytes;

  /** The value of {@link #remainingBytes} below which an allocation is checked; not negative. */
  private long checkThresholdBytes;

  private Meter(long threadId, @Nullable Meter suspended) {
    this.threadId = threadId;
    this.suspended = suspended;
  }

  static Meter getCurrent() {
    long threadId = Thread.currentThread().threadId();
    Meter cached = CACHE[(int) threadId & (CACHE_SIZE - 1)];
    return cached.threadId == threadId ? cached : cacheCurrent();
  }

  /**
   * Like {@link #getCurrent}, before component code runs. The compiler then sees no cache miss in
   * that method. A gain is not confirmed (journal/node-jvm-options.md).
   */
  static Meter prepareCurrent() {
    long threadId = Thread.currentThread().threadId();
    return CACHE[(int) threadId & (CACHE_SIZE - 1)].threadId == threadId
        ? getCurrent()
        : cacheCurrent();
  }

  private static Meter cacheCurrent() {
    Meter current = CURRENT.get();
    CACHE[(int) current.threadId & (CACHE_SIZE - 1)] = current;
    return current;
  }

  private static void setCurrent(Meter meter) {
    CURRENT.set(meter);
    cacheCurrent();
  }

  void reset(long iterationLimit, long allocationLimitBytes) {
    reset(iterationLimit, allocationLimitBytes, iterationLimit, allocationLimitBytes);
  }

  /** Starts a call that is aborted only once it has used up the initial amounts. */
  void reset(
      long iterationLimit, long allocationLimitBytes, long initialIterations, long initialBytes) {
    this.iterationLimit = iterationLimit;
    this.allocationLimitBytes = allocationLimitBytes;
    this.initialIterations = initialIterations;
    this.initialBytes = initialBytes;
    nestedBytes = 0;
    grownBytes = 0;
    refill();
  }

  void refill() {
    remainingIterations = initialIterations;
    remainingBytes = initialBytes;
    checkThresholdBytes = Math.max(remainingBytes - HeapGuard.CHECK_INTERVAL_BYTES, 0);
    callDepth = 0;
    cacheScope = null;
  }

  CacheScope getCacheScope() {
    if (cacheScope == null) {
      cacheScope = new CacheScope();
    }
    return cacheScope;
  }

  void setCacheScope(CacheScope scope) {
    cacheScope = scope;
  }

  long getIterationLimit() {
    return iterationLimit;
  }

  long getUsedIterations() {
    return initialIterations - remainingIterations;
  }

  boolean hasExceededLimits() {
    return getUsedIterations() > iterationLimit
        || initialBytes - remainingBytes > allocationLimitBytes;
  }

  void chargeNestedCall(Meter nested) {
    remainingIterations -= nested.getUsedIterations();
    chargeIterations(0);
  }

  CallEnvironment getEnvironment() {
    return environment;
  }

  /**
   * Estimates the bytes allocated since {@link #reset}, also by calls with a budget of their own.
   */
  long getAllocatedBytes() {
    return initialBytes - Math.max(remainingBytes, 0) + nestedBytes + grownBytes;
  }

  public static Meter enterMethod() {
    Meter meter = getCurrent();
    if (++meter.callDepth > ExecutionBudget.MAX_CALL_DEPTH) {
      throw createError("call depth exceeds " + ExecutionBudget.MAX_CALL_DEPTH);
    }
    return meter;
  }

  /** Charges the method's loop iterations, and one more for the call, which bounds recursion. */
  public void exitMethod(int iterationCount) {
    callDepth--;
    remainingIterations--;
    chargeIterations(iterationCount);
  }

  /** Charges the loop iterations of a method that throws, without replacing what it throws. */
  public void unwindMethod(int iterationCount) {
    remainingIterations -= iterationCount;
  }

  /**
   * Gives a class initializer its own budget. Which call triggers an initializer differs between
   * machines, so its work must not count against that call.
   */
  public static Meter enterInitializer() {
    Meter meter = new Meter(Thread.currentThread().threadId(), prepareCurrent());
    setCurrent(meter);
    ExecutionBudget.arm(ExecutionBudget.SETUP_US);
    return meter;
  }

  public void exitInitializer() {
    requireNonNull(suspended).nestedBytes += getAllocatedBytes();
    setCurrent(suspended);
  }

  public int getCallDepth() {
    return callDepth;
  }

  /** Runs before each catch or finally block, and rethrows what a component must not handle. */
  public void enterHandler(Throwable caught, int handlerCallDepth) {
    rethrowIfUncatchable(caught);
    callDepth = handlerCallDepth;
    chargeIterations(EXCEPTION_ITERATIONS);
  }

  static void rethrowIfUncatchable(Throwable caught) {
    if (caught instanceof ComponentAbortedError
        || caught instanceof VirtualMachineError
        || caught instanceof LinkageError) {
      throw (Error) caught;
    }
  }

  /** Returns the initial value of a method's local loop counter. */
  public int getRemainingIterations() {
    return (int) Math.min(remainingIterations, Integer.MAX_VALUE - 1);
  }

  public void chargeIterations(int iterationCount) {
    remainingIterations -= iterationCount;
    if (remainingIterations < 0) {
      throw createIterationError();
    }
  }

  public Error createIterationError() {
    return createError("more than " + iterationLimit + " loop iterations and calls");
  }

  /** Takes a double, so that a product of sizes cannot overflow. */
  static void chargeWork(double iterationCount) {
    if (iterationCount >= 1) {
      Meter meter = getCurrent();
      if (iterationCount > meter.remainingIterations) {
        throw meter.createIterationError();
      }
      meter.remainingIterations -= (long) iterationCount;
    }
  }

  public static void chargeCopy(int elementCount) {
    getCurrent().chargeIterations(Math.max(elementCount, 0) / COPIED_ELEMENTS_PER_ITERATION);
  }

  public static void chargeArray(int length, int elementBytes) {
    chargeAllocation(getArrayBytes(elementBytes, length));
  }

  /** Returns the size of an array, saturated so that nested dimensions cannot overflow. */
  public static int getArrayBytes(int elementBytes, int length) {
    return Math.clamp(ARRAY_HEADER_BYTES + (long) length * elementBytes, 0, Integer.MAX_VALUE);
  }

  public static void chargeAllocation(int sizeBytes) {
    Meter meter = getCurrent();
    meter.remainingBytes -= sizeBytes;
    if (meter.remainingBytes < meter.checkThresholdBytes) {
      meter.checkAllocation(sizeBytes);
    }
  }

  /** Counts what the JDK may have allocated towards the next leak check, and towards no limit. */
  static void recordUnchargedAllocation(int sizeBytes) {
    getCurrent().nestedBytes += sizeBytes;
  }

  static void recordGrowth(int sizeBytes) {
    Meter meter = getCurrent();
    long previousBytes = meter.grownBytes;
    meter.grownBytes += sizeBytes;
    if (meter.grownBytes / HeapGuard.CHECK_INTERVAL_BYTES
        > previousBytes / HeapGuard.CHECK_INTERVAL_BYTES) {
      // A full buffer doubles its capacity.
      HeapGuard.checkAllocation(2 * meter.grownBytes);
    }
  }

  private void checkAllocation(int sizeBytes) {
    if (remainingBytes < 0) {
      throw createError("more than " + allocationLimitBytes + " bytes allocated");
    }
    checkThresholdBytes = Math.max(remainingBytes - HeapGuard.CHECK_INTERVAL_BYTES, 0);
    HeapGuard.checkAllocation(sizeBytes);
  }

  /** Runs before a forbidden call. */
  @SuppressWarnings("DoNotCallSuggester")
  public static void abortCall(String message) {
    throw new ComponentAbortedError(message);
  }

  static Error createError(String cause) {
    return new ComponentAbortedError("execution budget exhausted: " + cause);
  }
}
