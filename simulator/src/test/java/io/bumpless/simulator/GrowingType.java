package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;

/** Appends 1,000 records of {@code record_bytes} in each step. */
public final class GrowingType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    int recordBytes =
        (int) setup.getParameters().getLong("record_bytes", 1, Table.MAX_RECORD_BYTES);
    Table samples = setup.declareGrowableTable("samples", recordBytes, 1_000_000);
    return new Component() {
      @Override
      public void step(Step step) {
        samples.grow(1000);
        step.getOutput().allocate(Long.BYTES);
      }

      @Override
      public void planMigration(MigrationPlan plan) {
        plan.convertTable("samples", "samples", (_, _, _) -> {});
      }
    };
  }
}
