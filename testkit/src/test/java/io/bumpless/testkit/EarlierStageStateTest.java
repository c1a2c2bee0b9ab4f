package io.bumpless.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.State;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An {@code under-voltage} stage continues from a state that lacks the table "pickups". */
class EarlierStageStateTest {
  private static final long TRIPPED = 2;

  /** Has the state format of release 3c718a5. */
  private static final class EarlierStageType implements ComponentType {
    @Override
    public String getName() {
      return "earlier-stage";
    }

    @Override
    public Component create(Setup setup) {
      setup.setStateFormat("relay/1");
      setup.declareTable("timer", 24, 1);
      return _ -> {};
    }
  }

  @Test
  void keepsTheTimerOfAMissingPhasor() {
    assertThat(runGapWithoutMigration(50)).isEqualTo(TRIPPED);
  }

  @Test
  void remembersEachOfHundredsOfLowPhasorsUnderTheCurrentSemantics() {
    Instance stage = loadStage(200, SemanticsVersion.CURRENT);
    try (State state = createEarlierState()) {
      runStep(loadStage(200, 0), state, 0, 200, 0.5, 0.5);
      assertThat(stage.canRunOn(state)).isFalse();
      assertThat(stage.needsMigration(state)).isTrue();
      try (Migration migration = stage.startMigration(state);
          State migrated = migration.runToCompletion()) {
        runStep(stage, migrated, 1, 200, 0.5, 0.5);
        runStep(stage, migrated, 2, 200, 1, Double.NaN);
        assertThat(runStep(stage, migrated, 3, 200, 1, 0.5)).isEqualTo(TRIPPED);
      }
    }
  }

  private static long runGapWithoutMigration(int phasorCount) {
    Instance stage = loadStage(phasorCount, 0);
    try (State state = createEarlierState()) {
      assertThat(stage.canRunOn(state)).isTrue();
      runStep(stage, state, 0, phasorCount, 0.5, 0.5);
      runStep(stage, state, 1, phasorCount, 1, Double.NaN);
      return runStep(stage, state, 3, phasorCount, 1, 0.5);
    }
  }

  private static State createEarlierState() {
    return TestDefinition.of(new EarlierStageType()).loadInstance().createState().runToCompletion();
  }

  private static Instance loadStage(int phasorCount, int semanticsVersion) {
    return TestDefinition.ofBuiltIn("under-voltage")
        .setParameter("phasors", IntStream.range(0, phasorCount).boxed().toList())
        .setParameter("delay_ticks", 3)
        .setSemanticsVersion(semanticsVersion)
        .loadInstance();
  }

  private static long runStep(
      Instance stage, State state, long tick, int phasorCount, double otherPu, double lastPu) {
    double[] values = new double[2 + 3 * phasorCount];
    for (int index = 0; index < phasorCount; index++) {
      values[2 + 3 * index] = index == phasorCount - 1 ? lastPu : otherPu;
    }
    byte[] frame = Payloads.encodeDoubles(values);
    Value input = new Value();
    input.wrap(ValueKind.PRESENT, frame, 0, frame.length);
    Value output = new Value();
    stage.step(state, tick, new Value[] {input}, output);
    assertThat(output.kind()).isEqualTo(ValueKind.PRESENT);
    return Payloads.decodeLongs(output.copyPayload())[0];
  }
}
