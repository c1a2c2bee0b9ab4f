package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.copyRecords;
import static io.bumpless.engine.TestComponents.createInstance;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.loadProbe;
import static io.bumpless.engine.TestComponents.runStep;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RehearsalTest {
  private long cpuNs;

  @ParameterizedTest
  @ValueSource(strings = {"state_bytes=24", "state_bytes=1000008"})
  void predictsTheOutputsAfterASwapWithoutTouchingTheState(String size) {
    Instance running = loadProbe(size, "writes_per_tick=50");
    Instance successor = loadProbe(size, "writes_per_tick=50", "state_format=9");
    List<Rehearsal.TickInputs> ticks = createTicks(1, 2, 3, 4, 5);
    try (State state = createState(running);
        State converted = successor.startMigration(state).runToCompletion()) {
      Rehearsal rehearsal =
          new Rehearsal(ComponentCode.getBuiltIn(), successor.getDefinition(), running, state);
      runStep(running, state, 0, createValue(99));
      byte[] liveRecords = copyRecords(state);

      Rehearsal.Result result = rehearsal.run(ticks, () -> 0);

      assertThat(result.failure()).isNull();
      assertThat(result.stepCount()).isEqualTo(5);
      assertThat(result.differingStepCount()).isZero();
      for (int tick = 0; tick < ticks.size(); tick++) {
        Value expected = runStep(successor, converted, tick, ticks.get(tick).inputs());
        assertThat(result.outputs().get(tick).copyPayload()).isEqualTo(expected.copyPayload());
      }
      assertThat(copyRecords(state)).isEqualTo(liveRecords);
    }
  }

  @Test
  void usesSamplesAndCountsDifferingOutputs() {
    Rehearsal.TickInputs silent = new Rehearsal.TickInputs(7, new Value[] {new Value()});
    Rehearsal.Result result =
        rehearse(loadProbe("writes_per_tick=1"), loadProbe(), List.of(silent));

    assertThat(result.outputs()).extracting(Value::kind).containsExactly(ValueKind.PRESENT);
    assertThat(result.differingStepCount()).isEqualTo(Rehearsal.MIN_STEP_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "throw, 8, Probe.injectFault(Probe.java",
    "hang, 8, execution budget exhausted",
    "nondeterministic, 8, diverge in their outputs",
    "migration_throw, 8, injected fault: migration_throw",
    "migration_throw, 1048576, injected fault: migration_throw"
  })
  void reportsEachFault(String fault, long stateBytes, String cause) {
    String size = "state_bytes=" + stateBytes;
    Instance faulty = loadProbe(size, "fault=" + fault, "state_format=1");

    assertThat(rehearse(faulty, loadProbe(size), createTicks(1)).failure()).contains(cause);
  }

  @Test
  void detectsDivergenceThatOnlyTheStateShows() {
    Random random = new Random(1);
    Instance candidate =
        createInstance(
            setup -> {
              Table table = setup.declareTable("values", 8, 1);
              return _ -> table.setLong(0, 0, random.nextLong());
            });

    assertThat(rehearseAlone(candidate).failure()).contains("diverge in their state writes");
  }

  @Test
  void toleratesOnlyTheFailuresThatBadInputCausesInBothVersions() {
    Instance divider = createDivider();
    Instance broken = loadProbe("fault=throw");

    assertThat(rehearse(divider, divider, createTicks(1, 0, 2)).failure()).isNull();
    assertThat(rehearse(broken, broken, createTicks(1, 2)).failure()).contains("injected fault");
  }

  @Test
  void acceptsAReplacementOfAVersionThatRaisesAnErrorOfTheJvm() {
    Instance running =
        createInstance(
            _ ->
                _ -> {
                  throw new OutOfMemoryError("Java heap space");
                });
    Instance candidate = createInstance(_ -> step -> step.getOutput().allocate(8));

    assertThat(rehearse(candidate, running, createTicks(1, 2)).failure()).isNull();
  }

  @Test
  void digestDependsOnTheCodeButNotOnLiveStateOrInputs() {
    Instance probe = loadProbe("writes_per_tick=1");

    assertThat(rehearse(probe, probe, createTicks(5, 6)).digest())
        .isEqualTo(rehearseAlone(probe).digest())
        .isNotEqualTo(rehearseAlone(loadProbe("writes_per_tick=2")).digest());
  }

  @Test
  void acceptsCodeThatIsSlowOnlyWhileCold() {
    int[] runCount = {0};
    Rehearsal.Result result =
        rehearseAlone(createInstance(_ -> _ -> cpuNs += runCount[0]++ < 30 ? 10_000_000 : 4000));

    assertThat(result.failure()).isNull();
    assertThat(result.stepTimeNs()).isEqualTo(4000);
  }

  @Test
  void reportsOverrunAfterFewRuns() {
    Rehearsal.Result result = rehearseAlone(createInstance(_ -> _ -> cpuNs += 70_000_000));

    assertThat(result.failure()).contains("overruns wcet_us=5", "took 70000 us");
    assertThat(cpuNs).isLessThanOrEqualTo(10 * 70_000_000L);
  }

  @Test
  void previewsTheOutputsOfTheRehearsalOnlyIfEveryStepHasOne() {
    Instance probe = loadProbe("writes_per_tick=3", "state_bytes=64");
    List<Rehearsal.TickInputs> ticks = createTicks(1, 2, 3, 4);
    Rehearsal rehearsal = new Rehearsal(() -> probe, null, null);

    assertThat(
            rehearsal.previewOutputs(
                List.of(new Rehearsal.TickInputs(0, new Value[] {new Value()}))))
        .isNull();
    assertThat(rehearsal.previewOutputs(ticks))
        .extracting(Value::copyPayload)
        .containsExactlyElementsOf(
            rehearsal.run(ticks, () -> 0).outputs().stream().map(Value::copyPayload).toList());
    assertThat(new Rehearsal(() -> loadProbe("fault=throw"), null, null).previewOutputs(ticks))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1, 3, false", "true, 0, 3, true", "true, 1, 0, false",
    "false, 1, 3, false", "false, 0, 3, true", "false, 1, 0, true"
  })
  void screeningIsInconclusiveIfTheConsumerRejectsAScreenedInput(
      boolean isDownstream, long firstInput, long secondInput, boolean expected) {
    Instance divider = createDivider();

    Rehearsal.Result result =
        new Rehearsal(() -> divider, null, null)
            .screenConsumer(createTicks(firstInput, secondInput, 2, 1, 1), isDownstream, () -> 0);

    assertThat(result.failure()).isNull();
    assertThat(result.isInconclusive()).isEqualTo(expected);
  }

  /** The screening of a downstream consumer steps one tick, and must not alter the verdict. */
  @Test
  void screeningPassesNoConsumerThatTheFullCheckRejects() {
    Instance divider = createDivider();
    List<Rehearsal.TickInputs> accepted = createTicks(1, 1, 1, 1);
    List<Integer> rejectedMasks = new ArrayList<>();

    // Bit i of a mask is the input of tick i, and the divider rejects 0.
    for (int mask = 0; mask < 16; mask++) {
      List<Rehearsal.TickInputs> ticks =
          createTicks(mask & 1, mask >> 1 & 1, mask >> 2 & 1, mask >> 3);
      Rehearsal.Result checked =
          new Rehearsal(() -> divider, null, null)
              .runConsumer(ticks, accepted, accepted, true, () -> 0);
      Rehearsal.Result screened =
          new Rehearsal(() -> divider, null, null).screenConsumer(ticks, true, () -> 0);
      if (checked.failure() != null) {
        rejectedMasks.add(mask);
        assertThat(screened.isInconclusive()).as("mask=%d", mask).isTrue();
      }
    }

    assertThat(rejectedMasks).containsExactly(0);
  }

  private static Instance createDivider() {
    return createInstance(
        _ -> step -> step.getOutput().allocate(8).setLong(0, 6 / step.getInput(0).getLong(0)));
  }

  private Rehearsal.Result rehearse(
      Instance candidate, Instance running, List<Rehearsal.TickInputs> ticks) {
    try (State state = createState(running)) {
      return new Rehearsal(() -> candidate, running, state).run(ticks, () -> cpuNs);
    }
  }

  private Rehearsal.Result rehearseAlone(Instance candidate) {
    return new Rehearsal(() -> candidate, null, null).run(List.of(), () -> cpuNs);
  }

  private static List<Rehearsal.TickInputs> createTicks(long... inputs) {
    return IntStream.range(0, inputs.length)
        .mapToObj(tick -> new Rehearsal.TickInputs(tick, new Value[] {createValue(inputs[tick])}))
        .toList();
  }
}
