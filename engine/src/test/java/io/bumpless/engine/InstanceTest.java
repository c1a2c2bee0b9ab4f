package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.copyRecords;
import static io.bumpless.engine.TestComponents.createInstance;
import static io.bumpless.engine.TestComponents.createMarker;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.define;
import static io.bumpless.engine.TestComponents.defineProbe;
import static io.bumpless.engine.TestComponents.getFirstLong;
import static io.bumpless.engine.TestComponents.load;
import static io.bumpless.engine.TestComponents.loadProbe;
import static io.bumpless.engine.TestComponents.runStep;
import static io.bumpless.model.ValueKind.ABSENT;
import static io.bumpless.model.ValueKind.FAILED;
import static io.bumpless.model.ValueKind.PRESENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.binding.StepContext;
import io.bumpless.engine.loader.support.Meter;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentDefinition.FailedInputPolicy;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.DerivedCache;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Metric;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.WritableBytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstanceTest {

  @ParameterizedTest
  @CsvSource({
    "interlock-0001, 1, 0, 0, 64, 2622061060",
    "dispatcher-0001, 1, 8, 0, 64, 3850241811",
    "aggregator-0001, 2.1, 24, 3, 8, 2131305884",
    "estimator-0, 2, 1000000, 64, 512, 3578127538"
  })
  void probeMatchesIndependentValuesAcrossMigrations(
      String name,
      String version,
      long stateBytes,
      int writeCount,
      int outputBytes,
      long expectedCrc) {
    IntFunction<Instance> probe =
        format ->
            load(
                define(
                    name,
                    version,
                    List.of("a", "b"),
                    List.of(),
                    "state_bytes=" + stateBytes,
                    "writes_per_tick=" + writeCount,
                    "output_bytes=" + outputBytes,
                    "state_format=" + format));
    State state = createState(probe.apply(0));
    Value output = new Value();
    long tick = 35_987_000_000L;
    for (int format : new int[] {13, 63, 1}) {
      Instance instance = probe.apply(format);
      try (State previous = state) {
        state = instance.startMigration(previous).runToCompletion();
      }
      for (int i = 0; i < 200; i++, tick++) {
        byte[] payload = Long.toString(tick).getBytes(StandardCharsets.US_ASCII);
        Value input = new Value();
        input.wrap(PRESENT, payload, 0, payload.length);
        output = runStep(instance, state, tick, input, createMarker(ABSENT));
      }
    }
    state.close();

    CRC32 crc = new CRC32();
    crc.update(output.copyPayload());
    assertThat(crc.getValue()).isEqualTo(expectedCrc);
  }

  @ParameterizedTest
  @CsvSource({
    "FAIL, false, PRESENT, ABSENT, FAILED, PRESENT",
    "FAIL, false, ABSENT, ABSENT, PRESENT, ABSENT",
    "FAIL, false, PRESENT, FAILED, PRESENT, FAILED",
    "FAIL, true, ABSENT, FAILED, ABSENT, FAILED",
    "FAIL, true, ABSENT, ABSENT, ABSENT, PRESENT",
    "ABSENT, false, PRESENT, FAILED, ABSENT, PRESENT",
    "ABSENT, false, FAILED, ABSENT, PRESENT, ABSENT",
    "ABSENT, true, FAILED, FAILED, FAILED, PRESENT"
  })
  void appliesInputPolicies(
      FailedInputPolicy policy,
      boolean stepWhenAbsent,
      ValueKind first,
      ValueKind second,
      ValueKind delayed,
      ValueKind expected) {
    Instance instance =
        load(
            new ComponentDefinition(
                "c",
                "probe",
                null,
                "1",
                List.of("a", "b"),
                List.of("c"),
                5,
                new TreeMap<>(),
                policy,
                stepWhenAbsent));
    Value[] inputs = {createMarker(first), createMarker(second), createMarker(delayed)};
    Value[] withoutFailures =
        Stream.of(inputs)
            .map(input -> input.kind() == FAILED ? new Value() : input)
            .toArray(Value[]::new);
    try (State state = createState(instance);
        State reference = createState(instance)) {
      assertThat(runStep(instance, state, 1, inputs).kind()).isEqualTo(expected);
      if (expected == PRESENT) {
        runStep(instance, reference, 1, withoutFailures);
      }
      assertThat(copyRecords(state)).isEqualTo(copyRecords(reference));
    }
  }

  @Test
  void retainedInputDoesNotDependOnOtherComponentsOfTheWorker() {
    Input[] retained = new Input[1];
    Instance reader =
        createInstance(
            _ ->
                step -> {
                  retained[0] = Objects.requireNonNullElse(retained[0], step.getInput(0));
                  step.getOutput().allocate(Long.BYTES).setLong(0, retained[0].getLong(0));
                });
    Instance neighbour = load(define("neighbour", "1", List.of("a", "b"), List.of()));
    StepContext context = new StepContext();
    Value output = new Value();
    try (State state = createState(reader);
        State neighbourState = createState(neighbour)) {
      reader.step(context, state, 1, new Value[] {createValue(1)}, output);
      neighbour.step(
          context, neighbourState, 1, new Value[] {createValue(2), createValue(3)}, output);
      reader.step(context, state, 2, new Value[] {createValue(4)}, output);

      assertThat(getFirstLong(output)).isEqualTo(4);
    }
  }

  @Test
  void hangingComponentBacksOffIdenticallyAfterRestore() {
    Instance hanging = loadProbe("fault=hang");
    State restored = createState(hanging);
    try (State state = createState(hanging)) {
      byte[] initialRecords = copyRecords(state);
      for (int tick = 0; tick < 600; tick++) {
        assertThat(runStep(hanging, state, tick, createValue(1)).kind()).isEqualTo(FAILED);
        runStep(hanging.createSibling(), restored, tick, createValue(1));
        byte[] snapshot = StateCopies.copyToBytes(restored);
        assertThat(snapshot).isEqualTo(StateCopies.copyToBytes(state));
        restored.close();
        restored = StateCopies.restoreState(snapshot);
      }
      restored.close();

      // The attempts are at ticks 0, 1, 3, 7, ..., 511.
      assertThat(state.getTables().getStepCount()).isEqualTo(10);
      assertThat(hanging.getLastFailure()).contains("execution budget exhausted", "Probe.step");
      assertThat(copyRecords(state)).isEqualTo(initialRecords);
      assertThat(runStep(loadProbe(), state, 600, createValue(1)).kind()).isEqualTo(PRESENT);
    }
  }

  @Test
  void failsOnStateOfAnotherFormat() {
    Instance successor = loadProbe("state_format=1");
    try (State state = createState(loadProbe())) {
      assertThat(runStep(successor, state, 1, createValue(1)).kind()).isEqualTo(FAILED);
      assertThat(successor.getLastFailure()).contains("was not migrated");
    }
  }

  @Test
  void machineFailurePropagatesAndIsUndone() {
    Instance instance =
        createInstance(
            setup -> {
              Table table = setup.declareTable("values", 8, 1);
              return _ -> {
                table.setLong(0, 0, 1);
                throw new OutOfMemoryError();
              };
            });
    try (State state = createState(instance)) {
      assertThatThrownBy(() -> runStep(instance, state, 1, createValue()))
          .isInstanceOf(OutOfMemoryError.class);
      assertThat(copyRecords(state)).containsOnly(0);
    }
  }

  @Test
  void repeatsStepOnNewComponentAfterRunningOutOfMemory() {
    int[] creationCount = {0};
    Instance instance =
        createInstance(
            setup -> {
              Table table = setup.declareTable("values", 8, 1);
              boolean isFirst = creationCount[0]++ == 0;
              return _ -> {
                table.setLong(0, 0, table.getLong(0, 0) + 1);
                if (isFirst) {
                  throw new OutOfMemoryError();
                }
              };
            });
    try (State state = createState(instance)) {
      assertThat(runStep(instance, state, 1, createValue()).kind()).isEqualTo(PRESENT);
      assertThat(copyRecords(state)).isEqualTo(createValue(1).array());
    }
  }

  @Test
  void refusesBadDefinitionsWithTheirCause() {
    assertThatThrownBy(() -> loadProbe("state_byte=8"))
        .hasMessageStartingWith("unknown parameter state_byte;");
    assertThatThrownBy(() -> loadProbe("state_format=64")).hasMessageContaining("from 0 to 63");
    assertThatThrownBy(() -> loadProbe("state_bytes=16").checkSuccessorOf(defineProbe()))
        .isInstanceOf(ComponentException.class)
        .hasMessageContaining("state_bytes");
    assertThatThrownBy(() -> createInstance(_ -> null)).isInstanceOf(ComponentException.class);
  }

  @Test
  void accessOutsideItsBoundsFailsTheStep() {
    assertStepFails(
        (table, _) -> table.getLong(2, 0), "index=2, offset=0 are outside table values");
    assertStepFails((table, _) -> table.setLong(-1, 0, 0), "index=-1");
    assertStepFails((table, _) -> table.setLong(0, 5, 0), "offset=5");
    assertStepFails((table, _) -> table.setLongs(0, 1, new long[3], 0, 3), "24 bytes");
    assertStepFails((table, _) -> table.grow(1), "cannot add 1");
    assertStepFails((_, step) -> step.getInput(0).getLong(1), "IndexOutOfBounds");
    assertStepFails((_, step) -> step.getOutput().allocate(2 << 20), "sizeBytes=2097152");
    assertStepFails((_, step) -> ((WritableBytes) step.getInput(0)).setLong(0, 0), "ClassCast");
    assertStepFails(
        (table, _) -> IntStream.range(0, 2 << 20).forEach(i -> table.setLong(0, 0, i)),
        "one step may write at most");
  }

  @Test
  void outputStartsAsZerosAndHasOneNan() {
    Instance instance =
        createInstance(
            _ ->
                step ->
                    step.getOutput()
                        .allocate(16)
                        .setDoubles(
                            8 * (int) step.getTick(),
                            new double[] {Double.longBitsToDouble(-1)},
                            0,
                            1));
    long nan = Double.doubleToLongBits(Double.NaN);
    try (State state = createState(instance)) {
      assertThat(runStep(instance, state, 0, createValue()).array())
          .isEqualTo(createValue(nan, 0).array());
      assertThat(runStep(instance, state, 1, createValue()).array())
          .isEqualTo(createValue(0, nan).array());
    }
  }

  @Test
  void cacheDerivesOncePerKeyAndCannotReadTables() {
    Instance instance =
        createInstance(
            setup -> {
              setup.setOutputType("square");
              setup.setInputType(0, "integer");
              Table table = setup.declareTable("values", 8, 1);
              Metric derivations = setup.declareMetric("derivations");
              DerivedCache<Long> square =
                  setup.declareCache(
                      key -> {
                        derivations.add(1);
                        return key[0] == 0 ? table.getLong(0, 0) : key[0] * key[0];
                      });
              long[] key = new long[1];
              return step -> {
                step.getInput(0).getLongs(0, key, 0, 1);
                step.getOutput().allocate(8).setLong(0, square.get(key));
              };
            });
    try (State state = createState(instance)) {
      for (long key : new long[] {3, 3, 4, 4}) {
        assertThat(getFirstLong(runStep(instance, state, 0, createValue(key))))
            .isEqualTo(key * key);
      }
      assertThat(instance.getMetrics()).containsEntry("derivations", 2.0);
      assertThat(runStep(instance, state, 0, createValue(0)).kind()).isEqualTo(FAILED);
      assertThat(instance.getProfile())
          .isEqualTo(
              new ComponentProfile(8, true, "[values: 1 x 8 B]", "square", List.of("integer")));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void chargesRepeatedCacheMissesWhateverTheCachesHold(boolean isNested, boolean isThrowing) {
    Instance instance =
        createInstance(
            setup -> {
              DerivedCache<Long> inner =
                  setup.declareCache(
                      key -> {
                        Meter.enterMethod().exitMethod(400_000);
                        if (isThrowing) {
                          throw new ArithmeticException("singular");
                        }
                        return key[0];
                      });
              DerivedCache<Long> cache = isNested ? setup.declareCache(inner::get) : inner;
              return step -> {
                for (long key = step.getInput(0).getLong(0); key > 0; key--) {
                  try {
                    cache.get(new long[] {key});
                  } catch (ArithmeticException _) {
                    // The next key is tried.
                  }
                }
                step.getOutput().allocate(8);
              };
            });
    try (State state = createState(instance)) {
      assertThat(
              LongStream.of(1, 3, 3, 1, 100)
                  .mapToObj(
                      count -> runStep(instance, state, 0, createValue(count)).kind() == FAILED))
          .containsExactly(false, false, false, false, true);
    }
  }

  @Test
  void furtherKeysOfAStepDeriveNoOtherCacheWhoseKeyStays() {
    Instance instance =
        createInstance(
            setup -> {
              Metric derivations = setup.declareMetric("derivations");
              DerivedCache<Long> base =
                  setup.declareCache(
                      key -> {
                        derivations.add(1);
                        return key[0];
                      });
              DerivedCache<Long> sum =
                  setup.declareCache(key -> key[0] + base.get(new long[] {100}));
              return step ->
                  step.getOutput()
                      .allocate(8)
                      .setLong(
                          0, LongStream.range(0, 5).map(key -> sum.get(new long[] {key})).sum());
            });
    try (State state = createState(instance)) {
      for (int tick = 0; tick < 2; tick++) {
        assertThat(getFirstLong(runStep(instance, state, tick, createValue(0)))).isEqualTo(510);
      }
      assertThat(instance.getMetrics()).containsEntry("derivations", 1.0);
    }
  }

  /** Each derivation of order n reads both caches at n - 1, and takes a tenth of a budget. */
  @Test
  void limitsCachesThatReadEachOtherWhateverTheyHold() {
    Instance running =
        createInstance(
            setup -> {
              List<DerivedCache<Long>> caches = new ArrayList<>();
              Function<long[], Long> derivation =
                  key -> {
                    Meter.enterMethod().exitMethod(100_000);
                    long[] lowerKey = {key[0] - 1};
                    return key[0] == 0
                        ? 1
                        : caches.get(0).get(lowerKey) + caches.get(1).get(lowerKey);
                  };
              caches.add(setup.declareCache(derivation));
              caches.add(setup.declareCache(derivation));
              return step -> caches.get(0).get(new long[] {step.getInput(0).getLong(0)});
            });
    List<Boolean> failures = new ArrayList<>();
    for (long order = 0; order <= 14; order++) {
      failures.add(hasStepFailed(running, order));
      assertThat(hasStepFailed(running.createSibling(), order)).isEqualTo(failures.getLast());
    }

    assertThat(failures).startsWith(false, false, false, false, false).endsWith(true);
  }

  private static boolean hasStepFailed(Instance instance, long input) {
    try (State state = createState(instance)) {
      return runStep(instance, state, 0, createValue(input)).kind() == FAILED;
    }
  }

  private static void assertStepFails(BiConsumer<Table, Step> body, String cause) {
    Instance instance =
        createInstance(
            setup -> {
              Table table = setup.declareTable("values", 12, 2);
              return step -> body.accept(table, step);
            });
    try (State state = createState(instance)) {
      assertThat(runStep(instance, state, 1, createValue(1)).kind()).isEqualTo(FAILED);
      assertThat(instance.getLastFailure()).contains(cause);
      assertThat(copyRecords(state)).containsOnly(0);
    }
  }
}
