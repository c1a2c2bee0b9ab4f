package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.loader.bytecode.ReachableCode;
import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.model.SemanticsVersion;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {SemanticsVersion.INITIAL, SemanticsVersion.CURRENT})
class InstrumentationTest {
  private final int semanticsVersion;
  private final ClassLoader loader;

  InstrumentationTest(int semanticsVersion) {
    this.semanticsVersion = semanticsVersion;
    loader = TestJars.createLoader(semanticsVersion, Fixtures.class.getDeclaredClasses());
  }

  @ParameterizedTest
  @CsvSource({
    "Loop, 1000000, 9223372036854775807, loop iterations",
    "IntLoop, 500000, 2147483647, loop iterations",
    "GrowingLimit, 0, 1, loop iterations",
    "MatrixInversion, 40, 200, loop iterations",
    "NestedLoops, 900, 100000, loop iterations",
    "LoopEndedByException, 500, 5000, loop iterations",
    "ConstructorLoop, 1000, 9223372036854775807, loop iterations",
    "CatchesThrowable, 1000, 9223372036854775807, loop iterations",
    "ReturnsFromFinally, 1000, 9223372036854775807, loop iterations",
    "Fibonacci, 20, 90, loop iterations",
    "Recursion, 1024, 1025, call depth",
    "CatchesFromRecursion, 100, 1000000000, loop iterations",
    "ArrayAllocation, 100000, 2000000000, bytes allocated",
    "MatrixAllocation, 100, 2000000000, bytes allocated",
    "ArrayGrowth, 100000, 2000000000, bytes allocated",
  })
  void keepsResultWithinBudgetAndAbortsBeyondIt(
      String fixture, long smallArgument, long largeArgument, String expectedCause)
      throws Exception {
    LongUnaryOperator original = (LongUnaryOperator) createFixture(loader.getParent(), fixture);
    LongUnaryOperator instrumented = loadOperator(fixture);

    assertThatThrownBy(() -> callWithBudget(instrumented, largeArgument))
        .isInstanceOf(ComponentAbortedError.class)
        .hasMessageContaining(expectedCause);
    assertThat(callWithBudget(instrumented, smallArgument))
        .isEqualTo(original.applyAsLong(smallArgument));
  }

  @Test
  void abortsAtTheSameIterationBeforeAndAfterInitializationAndCompilation() throws Exception {
    LongUnaryOperator operator = loadOperator("ExpensiveInitializer");
    long largestCount = 1_010_000L - (semanticsVersion == SemanticsVersion.INITIAL ? 2 : 1);

    for (int round = 0; round < 50; round++) {
      assertThat(callWithBudget(operator, largestCount)).isPositive();
      assertThatThrownBy(() -> callWithBudget(operator, largestCount + 1))
          .isInstanceOf(ComponentAbortedError.class);
    }
  }

  @Test
  void reportsTheMethodThatHangs() throws Exception {
    LongUnaryOperator operator = loadOperator("NestedLoops");

    assertThatThrownBy(() -> callWithBudget(operator, Long.MAX_VALUE))
        .hasStackTraceContaining("Fixtures.sumTo");
  }

  @Test
  void keepsOneBudgetPerThread() throws Exception {
    LongUnaryOperator loop = loadOperator("Loop");
    ExecutionBudget.arm(1);
    try {
      long expectedSum = loop.applyAsLong(600_000);
      assertThat(CompletableFuture.supplyAsync(() -> callWithBudget(loop, 600_000)).join())
          .isEqualTo(expectedSum);
      assertThatThrownBy(() -> loop.applyAsLong(600_000)).isInstanceOf(ComponentAbortedError.class);
    } finally {
      ExecutionBudget.disarm();
    }
  }

  @Test
  void abortsAtForbiddenCallOnlyWhenItIsReached() throws Exception {
    LongUnaryOperator sleep = loadOperator("Sleep");

    assertThat(callWithBudget(sleep, 0)).isZero();
    assertThatThrownBy(() -> callWithBudget(sleep, 1))
        .isInstanceOf(ComponentAbortedError.class)
        .hasMessageContainingAll("Fixtures$Sleep.applyAsLong", "LockSupport.parkNanos");
  }

  @ParameterizedTest
  @CsvSource({
    "Sleep, LockSupport.parkNanos",
    "ExitByMethodReference, System.exit",
    "FindsPrime, the execution budget cannot bound",
    "ReadsProperty, Integer.getInteger",
    "PrintsStackTrace, printStackTrace",
    "WritesStandardOutput, System.out",
    "CreatesParallelStream, parallel stream",
    "ReducesInParallel, reduceValuesToLong",
    "StartsThread, Thread.<init>",
    "ReadsFile, Files.readString"
  })
  void refusesReachableForbiddenCall(String fixture, String expectedCall) throws Exception {
    assertThat(analyzeFixture(fixture).describeViolations().orElseThrow())
        .contains(fixture, expectedCall);
  }

  @Test
  void acceptsUnreachableForbiddenCall() throws Exception {
    ReachableCode code = analyzeFixture("UnreachablePrint");

    assertThat(code.describeViolations()).isEmpty();
    assertThat(code.getClasses()).hasSize(1);
  }

  @Test
  void arithmeticCountsAsNoAllocation() throws Exception {
    DoubleUnaryOperator operator = (DoubleUnaryOperator) createFixture(loader, "Transcendental");

    ExecutionBudget.arm(1);
    var _ = operator.applyAsDouble(1);

    assertThat(ExecutionBudget.disarm()).isZero();
  }

  @Test
  void redirectsMathToStrictMath() throws Exception {
    DoubleUnaryOperator operator = (DoubleUnaryOperator) createFixture(loader, "Transcendental");

    for (double value : new SplittableRandom(1).doubles(1000, 0, 10).toArray()) {
      assertThat(operator.applyAsDouble(value)).isEqualTo(StrictMath.sin(StrictMath.exp(value)));
    }
  }

  private static ReachableCode analyzeFixture(String fixture) throws ClassNotFoundException {
    return TestJars.analyzeClass(Class.forName(getClassName(fixture)));
  }

  private LongUnaryOperator loadOperator(String fixture) throws Exception {
    return (LongUnaryOperator) createFixture(loader, fixture);
  }

  private static Object createFixture(ClassLoader loader, String fixture) throws Exception {
    return loader.loadClass(getClassName(fixture)).getConstructor().newInstance();
  }

  private static String getClassName(String fixture) {
    return Fixtures.class.getName() + "$" + fixture;
  }

  private static long callWithBudget(LongUnaryOperator operator, long argument) {
    ExecutionBudget.arm(1);
    try {
      return operator.applyAsLong(argument);
    } finally {
      ExecutionBudget.disarm();
    }
  }
}
