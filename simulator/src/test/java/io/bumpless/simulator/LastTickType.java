package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Predecessor;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;

/**
 * Stores its last tick in a table. Its converter rejects a tick from {@code limit_tick} on. With
 * {@code is_first}, it refuses every predecessor.
 */
public final class LastTickType implements ComponentType {
  static final String NAME = "last-tick";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    long limitTick = setup.getParameters().getLong("limit_tick", 0, Long.MAX_VALUE);
    boolean isFirst = setup.getParameters().getBoolean("is_first", false);
    String tableName = setup.getVersion().equals("1") ? "old" : "new";
    Table table = setup.declareTable(tableName, Long.BYTES, 1);
    return new Component() {
      @Override
      public void step(Step step) {
        table.setLong(0, 0, step.getTick());
        step.getOutput().allocate(Long.BYTES);
      }

      @Override
      public void checkSuccessorOf(Predecessor previous) {
        if (isFirst) {
          throw new IllegalArgumentException("is_first refuses version " + previous.version());
        }
      }

      @Override
      public void planMigration(MigrationPlan plan) {
        if (limitTick > 0) {
          plan.convertTable(
              "old",
              "new",
              (_, source, target) -> {
                if (source.getLong(0) >= limitTick) {
                  throw new IllegalArgumentException("the stored tick exceeds limit_tick");
                }
                target.setLong(0, source.getLong(0));
              });
        }
      }
    };
  }
}
