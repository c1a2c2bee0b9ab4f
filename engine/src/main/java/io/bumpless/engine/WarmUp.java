package io.bumpless.engine;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import java.util.List;
import java.util.TreeMap;

/**
 * Runs each operation of the stepping thread once, so that class loading and linking do not happen
 * on the event loop. The first snapshot of a process otherwise takes milliseconds there.
 */
public final class WarmUp {
  private static final int RECORD_COUNT = 16;

  private record CounterType(String format) implements ComponentType {
    @Override
    public String getName() {
      return "counter";
    }

    @Override
    public Component create(Setup setup) {
      setup.setStateFormat(format);
      return new Counter(setup.declareTable("counts", Long.BYTES, RECORD_COUNT));
    }
  }

  private record Counter(Table counts) implements Component {
    @Override
    public void step(Step step) {
      counts.setLong(0, 0, counts.getLong(0, 0) + 1);
      step.getOutput().allocate(Long.BYTES).setLong(0, step.getTick());
    }

    @Override
    public void planMigration(MigrationPlan plan) {
      plan.convertTable("counts", (_, source, target) -> target.setLong(0, source.getLong(0)));
    }
  }

  private WarmUp() {}

  /** Call it once when a worker starts, off the event loop. */
  public static void linkEngine() {
    Instance running = createCounter("old");
    try (State state = running.createState().runToCompletion();
        Snapshot _ = state.openSnapshot();
        Rehearsal _ = new Rehearsal(running::createSibling, running, state);
        Migration migration = createCounter("new").startMigration(state)) {
      migration.advance(Long.MAX_VALUE);
      running.step(state, 0, new Value[0], new Value());
      migration.finish().close();
      StateCopies.restoreState(StateCopies.copyToBytes(state)).close();
    }
  }

  private static Instance createCounter(String format) {
    CounterType type = new CounterType(format);
    return Instance.createUninstrumented(
        type,
        new ComponentDefinition(
            "warm-up",
            type.getName(),
            null,
            format,
            List.of(),
            List.of(),
            1,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            true));
  }
}
