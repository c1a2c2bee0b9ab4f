package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Whether a step exhausts its budget must not depend on the caches that its replica has filled. */
class CacheAllowanceTest {
  /**
   * Counts its steps, and reads results that each take 0.6 budgets to compute: as many as its tick,
   * or without caching, two at tick 2 and otherwise one.
   */
  public static final class MemoType implements ComponentType {
    private static final long RESULT_ITERATIONS = 6_600_000;

    @Override
    public String getName() {
      return "memo";
    }

    @Override
    public Component create(Setup setup) {
      Table count = setup.declareTable("count", Long.BYTES, 1);
      boolean isCaching = setup.getVersion().equals("caching");
      long[] results = new long[100];
      return step -> {
        count.setLong(0, 0, count.getLong(0, 0) + 1);
        long resultCount = isCaching || step.getTick() == 2 ? step.getTick() : 1;
        for (int index = 0; index < resultCount; index++) {
          if (results[index] == 0 || !isCaching) {
            results[index] = Fixtures.sumTo(RESULT_ITERATIONS);
          }
        }
        TextOutputs.writeText(step, count.getLong(0, 0));
      };
    }
  }

  @Test
  void restartedReplicaPassesTheStepAndAppliesItOnce() {
    Instance running = TestJars.loadInstance(MemoType.class, "memo", "caching");

    assertThat(runSteps(running, IntStream.rangeClosed(1, 10).toArray())).last().isEqualTo("10");
    assertThat(runSteps(running.createSibling(), 10, 11)).containsExactly("1", "2");
  }

  @Test
  void stepThatIsTooLongWithFullCachesFailsAndIsUndone() {
    assertThat(runSteps(TestJars.loadInstance(MemoType.class, "memo", "plain"), 2, 3))
        .containsExactly("failed", "1");
  }

  @Test
  void earlierSemanticsHaveNoAllowance() {
    assertThat(runSteps(TestJars.loadInitialInstance(MemoType.class, "memo", "caching"), 2))
        .containsExactly("failed");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 260: filling the caches may take at most 8 budgets",
      withExceptions = AssertionFailedError.class)
  void restartedReplicaPassesAStepThatReadsNineBudgetsOfCachedWork() {
    assertPassesAfterRestart(TestJars.loadInstance(MemoType.class, "memo", "caching"), 15);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 260: semantics version 0 charges a step for filling its caches",
      withExceptions = AssertionFailedError.class)
  void restartedReplicaWithEarlierSemanticsPassesTheStep() {
    assertPassesAfterRestart(TestJars.loadInitialInstance(MemoType.class, "memo", "caching"), 2);
  }

  private static void assertPassesAfterRestart(Instance running, int tick) {
    // This throws a plain AssertionError, which is not the expected exception.
    assertThat(runSteps(running, IntStream.rangeClosed(1, tick).toArray()))
        .doesNotContain("failed");
    assertThat(runSteps(running.createSibling(), tick).getFirst()).isEqualTo("1");
  }

  private static List<String> runSteps(Instance instance, int... ticks) {
    Value output = new Value();
    try (State state = instance.createState().runToCompletion()) {
      return IntStream.of(ticks)
          .mapToObj(
              tick -> {
                instance.step(state, tick, new Value[0], output);
                return output.kind() == ValueKind.PRESENT
                    ? new String(output.copyPayload(), StandardCharsets.UTF_8)
                    : "failed";
              })
          .toList();
    }
  }
}
