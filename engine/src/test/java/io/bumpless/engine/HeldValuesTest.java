package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.define;
import static io.bumpless.engine.TestComponents.runStep;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.StepRate;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HeldValuesTest {
  private static final long NONE = -1;
  private static final ComponentDefinition SINK =
      define("sink", "1", List.of("sub"), List.of("slow"));

  private final Interpreter interpreter = new Interpreter(_ -> ComponentCode.getBuiltIn());
  private long nextTick;

  @AfterEach
  void closeInterpreter() {
    interpreter.close();
  }

  @Test
  void outputIsHeldFromItsDueTickUntilTheNextOne() {
    switchTo(SINK, defineProducer(4, 1, 2));

    assertThat(runTicks(9)).containsExactly(NONE, NONE, NONE, 1L, 1L, 1L, 1L, 5L, 5L);
  }

  @Test
  void lateOutputReplacesNothing() {
    switchTo(SINK, defineProducer(2, 0, 1));
    runTicks(3);
    interpreter.runTick(nextTick++, _ -> new byte[1], (_, _) -> true);

    assertThat(runTicks(2)).containsExactly(0L, 4L);
  }

  @Test
  void olderOutputNeverReplacesANewerOne() {
    switchTo(SINK, defineProducer(8, 0, 6));
    runTicks(1);
    switchTo(SINK, defineProducer(8, 2, 1));

    assertThat(runTicks(7)).containsExactly(NONE, NONE, 2L, 2L, 2L, 2L, 2L);
  }

  @Test
  void dueOutputCrossesAChangeOfTheRate() {
    switchTo(SINK, defineProducer(8, 0, 3));
    runTicks(1);
    switchTo(SINK, defineProducer(8, 7, 8));

    assertThat(runTicks(3)).containsExactly(NONE, NONE, 0L);
  }

  @Test
  void switchToFastAndBackDropsHeldAndDueValues() {
    switchTo(SINK, defineProducer(4, 0, 4));
    assertThat(runTicks(5)).endsWith(0L);
    switchTo(SINK, defineProducer(1, 0, 1));
    assertThat(runTicks(1)).containsExactly(NONE);
    switchTo(SINK, defineProducer(4, 0, 4));

    assertThat(runTicks(7)).containsExactly(NONE, NONE, NONE, NONE, NONE, NONE, 8L);
  }

  @Test
  void valueSurvivesASnapshotAndAMigration() {
    switchTo(SINK, defineProducer(8, 0, 1));
    runTicks(2);
    byte[] snapshot = StateCopies.copyToBytes(interpreter.getState("sink"));
    interpreter.replaceState("sink", StateCopies.restoreState(snapshot));
    assertThat(StateCopies.copyToBytes(interpreter.getState("sink"))).isEqualTo(snapshot);
    switchTo(
        define("sink", "2", List.of("sub"), List.of("slow"), "state_format=3"),
        defineProducer(8, 0, 1));

    assertThat(runTicks(1)).containsExactly(0L);
  }

  @Test
  void valueIsStoredAtATickWithoutAStep() {
    switchTo(SINK, defineProducer(8, 0, 1));
    runTicks(1);
    interpreter.runTick(nextTick++, _ -> null, (_, _) -> false);

    assertThat(runTicks(1)).containsExactly(0L);
  }

  @Test
  void truncatedSealedValueIsNotStored() {
    Value truncated = new Value();
    truncated.wrap(ValueKind.PRESENT, new byte[3], 0, 3);
    try (State state = createState(TestComponents.load(SINK))) {
      new HeldInputs(SINK, Set.of("slow"))
          .updateInputs(state, 1, new Value[] {new Value(), truncated});

      assertThat(state.getHeldValues()).isEmpty();
    }
  }

  @Test
  void stepReadsTheAgeOfEachKindOfInput() {
    List<Long> ages = new ArrayList<>();
    ComponentType type =
        new ComponentType() {
          @Override
          public String getName() {
            return "ages";
          }

          @Override
          public Component create(Setup setup) {
            return step ->
                IntStream.range(0, step.getInputCount())
                    .mapToObj(step::getInputAgeTicks)
                    .forEach(ages::add);
          }
        };
    ComponentDefinition definition =
        define("sink", "1", List.of("sub"), List.of("fast", "slow", "silent"));
    Instance instance = Instance.createUninstrumented(type, definition);
    Value sealed = new Value();
    byte[] encoded = HeldValue.encode(70, createValue(1));
    sealed.wrap(ValueKind.PRESENT, encoded, 0, encoded.length);
    Value[] inputs = {createValue(2), createValue(3), sealed, new Value()};
    try (State state = createState(instance)) {
      new HeldInputs(definition, Set.of("slow", "silent")).updateInputs(state, 100, inputs);
      runStep(instance, state, 100, inputs);
    }

    assertThat(ages).containsExactly(0L, 1L, 30L, Long.MAX_VALUE);
    assertThat(sealed.hasSameContent(createValue(1))).isTrue();
  }

  private static ComponentDefinition defineProducer(
      int periodTicks, int phaseTicks, int latencyTicks) {
    return define("slow", "1", List.of("sub"), List.of())
        .withRate(new StepRate(periodTicks, phaseTicks, latencyTicks));
  }

  private void switchTo(ComponentDefinition... definitions) {
    interpreter.switchNetwork(TestComponents.createNetwork(definitions));
  }

  /** Returns the origin tick of the value that the sink holds in each tick. */
  private List<Long> runTicks(int tickCount) {
    List<Long> originTicks = new ArrayList<>();
    for (int count = 0; count < tickCount; count++) {
      interpreter.runTick(nextTick++, _ -> new byte[1], (_, _) -> false);
      HeldValue held = interpreter.getState("sink").getHeldValues().get("slow");
      originTicks.add(held == null ? NONE : held.originTick());
    }
    return originTicks;
  }
}
