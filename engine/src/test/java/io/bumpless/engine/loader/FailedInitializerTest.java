package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateImages;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A class initializer runs once on each worker, so its first use must end like every later one. */
class FailedInitializerTest {
  /** Uses the class that its version names at tick 0 and tick 1. */
  public static final class LazyType implements ComponentType {
    @Override
    public String getName() {
      return "lazy";
    }

    @Override
    public Component create(Setup setup) {
      String version = setup.getVersion();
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

  static final class Throwing {
    static final long VALUE = throwError();

    private static long throwError() {
      throw new AssertionError("invalid constant");
    }
  }

  static final class Recursive {
    /** Needs more than {@link #SMALL_STACK_BYTES} in any compiler tier. */
    static final long VALUE = "1".repeat(1000).matches("(\\d|,)*") ? 1 : 0;
  }

  private static final int SMALL_STACK_BYTES = 160 << 10;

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
  @ExpectedToFail("Bug 276: the JVM does not repeat an initializer that has overflowed the stack")
  void repeatsAnInitializerOnTheLargeStack() throws Exception {
    Instance instance = TestJars.loadInstance(LazyType.class, "lazy", "recursive");
    FutureTask<List<String>> task = new FutureTask<>(() -> runSteps(instance));
    new Thread(null, task, "small-stack", SMALL_STACK_BYTES).start();

    assertThat(task.get())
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
        results.add(output.kind() + " " + Arrays.hashCode(StateImages.copyImage(state)));
      }
    }
    return results;
  }
}
