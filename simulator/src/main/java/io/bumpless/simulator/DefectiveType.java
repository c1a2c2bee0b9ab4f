package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.simulation.InjectedErrors;
import io.bumpless.sdk.simulation.InjectedNoise;

/**
 * Hashes its version, inputs and state. Its defect starts at a given tick, so it passes rehearsal.
 */
public final class DefectiveType implements ComponentType {
  static final String NAME = "defective";

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int HASH_INDEX = 0;
  private static final int UNREAD_INDEX = 1;

  /** What every step does from {@code defect_tick} on. */
  public enum Defect {
    NONE,
    THROW,
    DIVERGE_IN_OUTPUT,
    DIVERGE_IN_STATE,
    /** Throws an error of the machine, which is no failed step. */
    CRASH,
    /** Keeps a random value in a field, which also changes earlier ticks if they are replayed. */
    DIVERGE_IN_FIELD
  }

  /** The code outside a step that throws an error of the machine. */
  public enum CrashPhase {
    NONE,
    CONSTRUCTOR,
    INITIALIZER,
    MIGRATION
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    Defect defect = setup.getParameters().getEnum("defect", Defect.NONE);
    long defectTick = setup.getParameters().getLong("defect_tick", 0, Long.MAX_VALUE);
    int outputBytes = setup.getParameters().getInt("output_bytes", Long.BYTES, 1 << 20, Long.BYTES);
    long version = Long.parseLong(setup.getVersion());
    CrashPhase crashPhase = setup.getParameters().getEnum("crash_phase", CrashPhase.NONE);
    crashIf(crashPhase == CrashPhase.CONSTRUCTOR);
    Table words =
        setup.declareTable(
            "words",
            Long.BYTES,
            2,
            (index, _) -> crashIf(crashPhase == CrashPhase.INITIALIZER && index == UNREAD_INDEX));
    if (crashPhase == CrashPhase.MIGRATION) {
      setup.setStateFormat("migrated");
      return new CrashingMigration();
    }
    long[] outputOffset = {0};
    return step -> {
      long hash = words.getLong(HASH_INDEX, 0) + version;
      for (int index = 0; index < step.getInputCount(); index++) {
        Input input = step.getInput(index);
        hash = hash * MULTIPLIER + (input.isPresent() ? input.computeCrc32() : -1);
      }
      words.setLong(HASH_INDEX, 0, hash);
      Defect active = step.getTick() >= defectTick ? defect : Defect.NONE;
      if (active == Defect.THROW) {
        throw new IllegalStateException("injected defect");
      }
      crashIf(active == Defect.CRASH);
      if (active == Defect.DIVERGE_IN_STATE) {
        words.setLong(UNREAD_INDEX, 0, InjectedNoise.drawLong());
      }
      if (active == Defect.DIVERGE_IN_FIELD) {
        outputOffset[0] = InjectedNoise.drawLong();
      }
      step.getOutput()
          .allocate(outputBytes)
          .setLong(
              0,
              active == Defect.DIVERGE_IN_OUTPUT
                  ? InjectedNoise.drawLong()
                  : hash + outputOffset[0]);
    };
  }

  /** Its steps read no record, so only the migration of the running state meets the defect. */
  private static final class CrashingMigration implements Component {
    @Override
    public void step(Step step) {
      step.getOutput().allocate(Long.BYTES);
    }

    @Override
    public void planMigration(MigrationPlan plan) {
      plan.convertTable("words", "words", (index, _, _) -> crashIf(index == UNREAD_INDEX));
    }
  }

  private static void crashIf(boolean isDue) {
    if (isDue) {
      throw InjectedErrors.createOutOfMemoryError();
    }
  }
}
