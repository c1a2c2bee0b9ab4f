package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class DeterminismTest {
  private static final long SMALL_STACK_BYTES = 256 << 10;
  private static final long LARGE_STACK_BYTES = 64 << 20;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mapOf | {d=1, a=2, c=3, b=4, e=5}",
        "ofEntries | {3=0, 1=0, 4=0, 2=0}",
        "setOf | [[3, 1, 4, 2], [3, 1, 4, 2]]",
        "setReference | [3, 1, 4, 2]",
        "collector | [3, 1, 4, 2, 5]",
        "namedGroups | {bus=2, gain=5, limit=4, phase=1, unit=3}",
        "aliases | [ISO-10646-UCS-2, UTF_16BE, UnicodeBigUnmarked, X-UTF-16BE]",
        "enumHash | [-2147483583, true]",
        "clock | [2050, 2050000000, 1970-01-01T00:00:02.050Z, 01:00:02.050, 2050]",
        "storedClock | [2050, 2000]",
        "calendar | [2050, 2050, 2050]",
        "century | [1950-01-01T00:00:00Z, 1950-01-01T00:00:00Z]",
        "parsedCentury | [2049, 2049, 2049]",
        "catalogs | [true, true, true, true, true, true, true, true]",
        "zoneRules | [false, 1]",
        "staleView | 1",
        "nestedContent | 0",
        "locale | [1.5, I, Thu Jan 01 00:00:02 UTC 1970, 2]",
        "nan | [7ff8000000000000]"
      })
  void computesOneValueInEveryProcess(String expression, String expected) {
    Locale.setDefault(Locale.of("tr", "TR"));
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));

    assertThat(evaluateExpression(expression, 41)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recordKeys", "objectKeys", "cloneKeys", "identityHash", "random"})
  void computesOneValueInEveryClassLoader(String expression) {
    assertThat(evaluateExpression(expression, 41))
        .startsWith("[")
        .isEqualTo(evaluateExpression(expression, 41));
  }

  @ParameterizedTest
  @CsvSource({
    "internalError, invalid input",
    "outOfMemoryError, queue is full",
    "errorSubclass, BufferFullError",
    "secureRandom, SecureRandom is not deterministic"
  })
  void errorThatComponentCodeConstructsFailsOnlyTheStep(String expression, String expectedMessage) {
    assertThat(evaluateExpression(expression, 41)).contains(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"buffer", "stream"})
  void releasesALeakInsideAJdkBuffer(String allocator) {
    Instance instance =
        TestJars.loadInstance(DeterminismFixtures.BufferLeakType.class, "buffer-leak", allocator);
    for (int tick = 0; tick < 300; tick++) {
      assertThat(TestJars.runTextStep(instance, tick).length()).as("retained MiB").isLessThan(32);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"constructor", "factory", "clone", "array"})
  void lazyScratchObjectChangesNoOrder(String origin) {
    Instance instance =
        TestJars.loadInstance(DeterminismFixtures.LazyScratchType.class, "lazy-scratch", origin);

    assertThat(TestJars.runTextStep(instance, 1))
        .startsWith("[")
        .isEqualTo(TestJars.runTextStep(instance, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "step, 0",
    "create, 0",
    "constant, 0",
    "step, 1",
    "create, 1",
    "constant, 1",
    "cache, 1"
  })
  void keysWithEqualHashCodesHaveOneOrderAfterARestart(String origin, int semanticsVersion) {
    Class<?> type = DeterminismFixtures.CollidingKeyType.class;
    ComponentDefinition definition =
        TestJars.defineComponent("colliding-keys", origin).withSemanticsVersion(semanticsVersion);
    Instance running = new Instance(TestJars.loadCode(type), definition);
    Instance restarted = new Instance(TestJars.loadCode(type), definition);
    TestJars.runTextStep(running, 1);

    assertThat(TestJars.runTextStep(running, 2))
        .startsWith("[")
        .isEqualTo(TestJars.runTextStep(restarted, 2));
  }

  @Test
  void sizeLimitOfTheJdkFailsOnlyTheStep() {
    assertThat(evaluateExpression("oversizedText", 41)).contains("OutOfMemoryError");
  }

  @Test
  void identityHashesEqualThoseOfTheLastRelease() {
    Instance instance =
        TestJars.loadInitialInstance(DeterminismFixtures.PoolType.class, "pool", "hash");

    // An upgrade replays delivered ticks, so another formula would change their results.
    assertThat(TestJars.runTextStep(instance, 2)).isEqualTo("-1948514453");
  }

  @Test
  void growthOfAScratchPoolChangesNoOrder() {
    Instance running = TestJars.loadInstance(DeterminismFixtures.PoolType.class, "pool", "order");
    Instance restarted = running.createSibling();
    TestJars.runTextStep(running, 10);

    assertThat(TestJars.runTextStep(running, 20))
        .startsWith("[")
        .isEqualTo(TestJars.runTextStep(restarted, 20));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 141: an object's hash counts the earlier allocations of its class",
      withExceptions = AssertionFailedError.class)
  void concurrentHashMapHasOneOrderAfterARestart() {
    Instance running =
        TestJars.loadInstance(DeterminismFixtures.PoolType.class, "pool", "concurrent-order");
    Instance restarted = running.createSibling();
    TestJars.runTextStep(running, 10);
    String runningOrder = TestJars.runTextStep(running, 20);
    String restartedOrder = TestJars.runTextStep(restarted, 20);

    // A failed step throws a plain AssertionError here, which is not the expected exception.
    assertThat(runningOrder).startsWith("[").hasSameSizeAs(restartedOrder);
    assertThat(runningOrder).isEqualTo(restartedOrder);
  }

  @Test
  void drawsOtherRandomNumbersAtEachTick() {
    assertThat(evaluateExpression("random", 41)).isNotEqualTo(evaluateExpression("random", 42));
  }

  @ParameterizedTest
  @CsvSource({
    "regex, 2000, true",
    "regex, 2100, stack overflow: a regular expression",
    "regex, 8000, stack overflow: a regular expression",
    "flatRegex, 100000, true",
    "streamRecursion, 1000, 1000",
    "streamRecursion, 1100, execution budget exhausted: call depth",
    "cyclicText, 1, java.lang.StackOverflowError"
  })
  void recursionHasOneResultOnEveryStackSize(String expression, int depth, String expected) {
    for (long stackBytes : new long[] {SMALL_STACK_BYTES, LARGE_STACK_BYTES}) {
      CompletableFuture<String> result =
          CompletableFuture.supplyAsync(
              () -> evaluateExpression(expression, depth),
              task -> new Thread(null, task, "step", stackBytes).start());

      assertThat(result.join()).startsWith(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"instance, 1, 24", "type, 1, 24", "static, 1, 24", "none, 100, 100"})
  void releasesOnlyLeakedMemoryAndKeepsState(String holder, long minPeakCount, long maxPeakCount) {
    Instance instance = TestJars.loadInstance(DeterminismFixtures.LeakType.class, "leak", holder);
    Value output = new Value();
    long peakCount = 0;
    try (State state = instance.createState().runToCompletion()) {
      for (int tick = 1; tick <= 100; tick++) {
        instance.step(state, tick, new Value[0], output);
        ByteBuffer payload = ByteBuffer.wrap(output.copyPayload()).order(ByteOrder.LITTLE_ENDIAN);
        assertThat(payload.getLong()).isEqualTo(tick);
        peakCount = Math.max(peakCount, payload.getLong());
      }
    }

    assertThat(peakCount).isBetween(minPeakCount, maxPeakCount);
    assertThat(instance.getMetrics()).containsEntry("steps", 100.0);
  }

  private static String evaluateExpression(String expression, long tick) {
    return TestJars.runTextStep(
        TestJars.loadInstance(DeterminismFixtures.ExpressionType.class, "expression", expression),
        tick);
  }
}
