package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.copyRecords;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.define;
import static io.bumpless.engine.TestComponents.load;
import static io.bumpless.engine.TestComponents.runStep;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InterpreterTest {
  private static final ComponentDefinition SINK = define("sink", "1", List.of("source"), List.of());
  private static final Value INPUT = createValue(5);

  private final Interpreter interpreter = new Interpreter(_ -> ComponentCode.getBuiltIn());

  @AfterEach
  void closeInterpreter() {
    interpreter.close();
  }

  @Test
  void delayedInputsAndStateCrossASwitch() {
    Instance source = load(defineSource());
    Instance sink = load(SINK);
    try (State sourceState = createState(source);
        State sinkState = createState(sink)) {
      Value expected = new Value();
      for (int tick = 0; tick < 8; tick++) {
        boolean isLinkAbsent = tick == 3;
        boolean isSent = tick != 5;
        switchTo(SINK, defineSource("state_format=" + tick / 2));
        interpreter.runTick(
            tick,
            _ -> isSent ? INPUT.array() : null,
            (producer, consumer) ->
                isLinkAbsent && producer.equals("sink") && consumer.equals("source"));

        Value delayed = isLinkAbsent ? new Value() : expected;
        Value middle = runStep(source, sourceState, tick, isSent ? INPUT : new Value(), delayed);
        expected = runStep(sink, sinkState, tick, middle);
        assertThat(interpreter.getCommand("sub").hasSameContent(expected))
            .as("tick %d", tick)
            .isTrue();
      }
    }
  }

  @Test
  void failedMigrationKeepsTheOldStateUntilTheNextChange() {
    switchTo(SINK, defineSource());
    runTick(0);
    byte[] records = copyRecords(interpreter.getState("source"));

    switchTo(SINK, defineSource("state_format=1", "fault=migration_throw"));
    assertThat(runTick(1)).isEqualTo(ValueKind.FAILED);
    assertThat(copyRecords(interpreter.getState("source"))).isEqualTo(records);

    switchTo(SINK, defineSource("state_format=1"));
    assertThat(runTick(2)).isEqualTo(ValueKind.PRESENT);
  }

  @Test
  void removedNameStartsAgainFromInitialState() {
    switchTo(SINK, defineSource());
    byte[] initialRecords = copyRecords(interpreter.getState("source"));
    runTick(0);
    switchTo(define("sink", "1", List.of("sub"), List.of()));
    switchTo(SINK, defineSource());

    assertThat(copyRecords(interpreter.getState("source"))).isEqualTo(initialRecords);
  }

  private static ComponentDefinition defineSource(String... params) {
    return define("source", "1", List.of("sub"), List.of("sink"), params);
  }

  private void switchTo(ComponentDefinition... definitions) {
    interpreter.switchNetwork(TestComponents.createNetwork(definitions));
  }

  private ValueKind runTick(long tick) {
    interpreter.runTick(tick, _ -> INPUT.array(), (_, _) -> false);
    return interpreter.getCommand("sub").kind();
  }
}
