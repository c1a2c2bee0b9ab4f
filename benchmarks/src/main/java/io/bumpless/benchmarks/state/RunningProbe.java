package io.bumpless.benchmarks.state;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.State;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A probe and its state, stepped as a worker steps them. */
final class RunningProbe implements AutoCloseable {
  private final long stateMib;
  private final int writesPerTick;
  private final Value[] inputs = {new Value()};
  private final Value output = new Value();
  private Instance instance;
  private State state;
  private long tick;

  RunningProbe(long stateMib, int writesPerTick) {
    this.stateMib = stateMib;
    this.writesPerTick = writesPerTick;
    inputs[0].wrap(ValueKind.PRESENT, new byte[200], 0, 200);
    instance = loadInstance(0);
    state = instance.createState().runToCompletion();
  }

  Instance loadInstance(int stateFormat) {
    SortedMap<String, String> params = new TreeMap<>();
    params.put("state_bytes", Long.toString(stateMib << 20));
    params.put("writes_per_tick", Integer.toString(writesPerTick));
    params.put("state_format", Integer.toString(stateFormat));
    return new Instance(
        ComponentCode.getBuiltIn(),
        new ComponentDefinition(
            "estimator",
            "probe",
            null,
            Long.toString(tick),
            List.of("input"),
            List.of(),
            5L + writesPerTick,
            params,
            ComponentDefinition.FailedInputPolicy.FAIL,
            false));
  }

  State getState() {
    return state;
  }

  void runSteps(int stepCount) {
    for (int i = 0; i < stepCount; i++) {
      instance.step(state, tick++, inputs, output);
      if (output.kind() != ValueKind.PRESENT) {
        throw new IllegalStateException(instance.getLastFailure());
      }
    }
  }

  void switchTo(Instance successor, @Nullable Migration migration) {
    instance = successor;
    if (migration != null) {
      State converted = migration.finish();
      state.close();
      state = converted;
    }
  }

  @Override
  public void close() {
    state.close();
    FreedMemory.release(Long.MAX_VALUE);
  }
}
