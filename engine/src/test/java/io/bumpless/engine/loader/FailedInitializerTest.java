package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A class initializer runs once on each worker, so its first use must end like every later one. */
class FailedInitializerTest {
  private static final int SMALL_STACK_BYTES = 256 << 10;

  /** Uses the class that its version names at tick 0 and tick 1. */
  public static final class LazyType implements ComponentType {
    @Override
    public String getName() {
      return "lazy";
    }

    @Override
    public Component create(Setup setup) {
      String version = setup.getVersion();
      if (version.equals("eager")) {
        readConstant(version);
      }
      return step ->
          step.getOutput()
              .allocate(Long.BYTES)
              .setLong(0, step.getTick() < 2 ? readConstant(version) : 0);
    }

    private static long readConstant(String version) {
      try {
        return switch (version) {
          case "exhausting" -> Exhausting.VALUE;
          case "throwing" -> Throwing.VALUE;
          case "nested" -> Dependent.VALUE;
          case "subclass" -> ThrowingSubclass.OWN_VALUE;
          default -> Recursive.VALUE;
        };
      } catch (AssertionError _) {
        return -1;
      }
    }
  }

  static final class Exhausting {
    static final long VALUE = computeDepth(Integer.MAX_VALUE);
  }

  static final class Dependent {
    static final long VALUE = Throwing.VALUE + 1;
  }

  static final class ThrowingSubclass extends Throwing {
    static final long OWN_VALUE = computeDepth(1);
  }

  static class Throwing {
    static final long VALUE = throwError();

    private static long throwError() {
      throw new AssertionError("invalid constant");
    }
  }

  static final class Recursive {
    static final long VALUE = composeOperators().applyAsInt(0);

    /** The result needs over 1 MiB of stack in any compiler tier. */
    private static IntUnaryOperator composeOperators() {
      IntUnaryOperator operator = IntUnaryOperator.identity();
      for (int count = 0; count < 100_000; count++) {
        operator = operator.andThen(IntUnaryOperator.identity());
      }
      return operator;
    }
  }

  static long computeDepth(int remainingCount) {
    return remainingCount == 0 ? 0 : 1 + computeDepth(remainingCount - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exhausting", "throwing"})
  void failsTheFirstUseLikeLaterOnes(String version) {
    Instance instance = TestJars.loadInstance(LazyType.class, "lazy", version);

    List<String> firstResults = runSteps(instance);

    assertThat(firstResults).first().asString().startsWith(ValueKind.FAILED.name());
    assertThat(runSteps(instance)).isEqualTo(firstResults);
  }

  @Test
  void reportsWhyAnInitializerWasAborted() {
    assertThat(TestJars.runTextStep(TestJars.loadInstance(LazyType.class, "lazy", "exhausting"), 0))
        .contains("execution budget exhausted: call depth");
  }

  @Test
  void repeatsAnInitializerOnTheLargeStack() throws Exception {
    checkRecursiveInitializer(SMALL_STACK_BYTES);
  }

  @Test
  void runsARecursiveInitializerThatStartsOnALargeStack() throws Exception {
    checkRecursiveInitializer(32 << 20);
  }

  @Test
  void repeatsTheInitializerOfCreateOnTheLargeStack() throws Exception {
    assertThat(
            callOnStack(
                SMALL_STACK_BYTES,
                () -> runSteps(TestJars.loadInstance(LazyType.class, "lazy", "eager"))))
        .allMatch(result -> result.startsWith(ValueKind.PRESENT.name()));
  }

  @Test
  void otherComponentsLeaveTheClassesThatAnOverflowHasCorrupted() throws Exception {
    Instance first = TestJars.loadInstance(LazyType.class, "lazy", "recursive");
    Instance second = first.createSibling();
    callOnStack(SMALL_STACK_BYTES, () -> runSteps(first));

    assertThat(runSteps(second)).allMatch(result -> result.startsWith(ValueKind.PRESENT.name()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"throwing", "nested", "subclass"})
  void reportsTheCauseAtEveryUse(String version) {
    Instance instance = TestJars.loadInstance(LazyType.class, "lazy", version);

    assertThat(List.of(TestJars.runTextStep(instance, 0), TestJars.runTextStep(instance, 1)))
        .allSatisfy(
            failure ->
                assertThat(failure).contains("FailedInitializerTest$Throwing", "invalid constant"));
  }

  private static <T> T callOnStack(int stackBytes, Callable<T> call) throws Exception {
    FutureTask<T> task = new FutureTask<>(call);
    new Thread(null, task, "step", stackBytes).start();
    return task.get();
  }

  private static void checkRecursiveInitializer(int stackBytes) throws Exception {
    Instance instance = TestJars.loadInstance(LazyType.class, "lazy", "recursive");

    assertThat(callOnStack(stackBytes, () -> runSteps(instance)))
        .as(() -> String.valueOf(instance.getLastFailure()))
        .allMatch(result -> result.startsWith(ValueKind.PRESENT.name()));
  }

  /** Returns the kind of each output, and a hash of the state, which includes its back-off. */
  private static List<String> runSteps(Instance instance) {
    List<String> results = new ArrayList<>();
    try (State state = instance.createState().runToCompletion()) {
      for (int tick = 0; tick < 4; tick++) {
        Value output = new Value();
        instance.step(state, tick, new Value[0], output);
        results.add(output.kind() + " " + Arrays.hashCode(StateCopies.copyToBytes(state)));
      }
    }
    return results;
  }
}
