package io.bumpless.testkit;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Rehearsal;
import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs one component in a unit test, on the engine of a worker. A failed check throws {@link
 * AssertionError}, and a refused definition throws {@link ComponentException}.
 *
 * <p>Each step also runs on a new component object with state restored from a snapshot, as on a
 * replica that has just restarted. The two must agree in their output and state. So a step costs
 * time in proportion to the state size: test with small tables.
 */
public final class ComponentHarness implements AutoCloseable {
  private static final int MAX_RETAINED_TICKS = 16;

  private final Deque<Rehearsal.TickInputs> recentTicks = new ArrayDeque<>();
  private final Map<String, HeldValue> heldValues = new HashMap<>();
  private Instance instance;
  private State state;
  private long nextTick;

  /** Creates the component with its initial state. The first tick is 0. */
  public ComponentHarness(TestDefinition definition) {
    instance = definition.loadInstance();
    state = instance.createState().runToCompletion();
  }

  public void setNextTick(long tick) {
    nextTick = tick;
  }

  /**
   * Gives the delayed input {@code name} a held value, which is {@code ageTicks} old at the next
   * tick. Each step whose payload for that input is null reads it.
   */
  public void setHeldInput(String name, byte[] payload, long ageTicks) {
    List<String> delayedInputs = instance.getDefinition().delayedInputs();
    if (!delayedInputs.contains(name)) {
      throw new IllegalArgumentException(
          "name=" + name + " is not among delayed_inputs=" + delayedInputs);
    }
    heldValues.put(name, new HeldValue(nextTick - ageTicks, payload.clone()));
  }

  /** Returns the alarm that the last step raised, or null. */
  public @Nullable String getAlarm() {
    return instance.getAlarm();
  }

  public SortedMap<String, Double> getMetrics() {
    return instance.getMetrics();
  }

  /**
   * Runs the next tick, which must not fail.
   *
   * @param payloads each input, then each delayed input; null for an absent one
   * @return the output, or null if the component did not step because its inputs were absent, or
   *     because the tick is not at the phase of its period
   */
  public byte @Nullable [] step(byte[] @Nullable ... payloads) {
    Value[] inputs = toValues(payloads == null ? new byte[1][] : payloads);
    long tick = nextTick++;
    Value output = new Value();
    try (State restored = StateCopies.restoreState(StateCopies.copyToBytes(state))) {
      Value restoredOutput = new Value();
      instance.step(state, tick, inputs, output);
      instance.createSibling().step(restored, tick, inputs, restoredOutput);
      if (!output.hasSameContent(restoredOutput)
          || !Arrays.equals(StateCopies.copyToBytes(state), StateCopies.copyToBytes(restored))) {
        throw new AssertionError(
            "a restarted replica diverges at tick "
                + tick
                + ": the step depends on something other than its tick, inputs and tables");
      }
    }
    if (output.kind() == ValueKind.FAILED) {
      throw new AssertionError(
          "the step at tick " + tick + " failed: " + instance.getLastFailure());
    }
    if (instance.getDefinition().rate().isReleaseTick(tick)) {
      recentTicks.addLast(new Rehearsal.TickInputs(tick, inputs));
    }
    if (recentTicks.size() > MAX_RETAINED_TICKS) {
      recentTicks.removeFirst();
    }
    return output.kind() == ValueKind.PRESENT ? output.copyPayload() : null;
  }

  /** Hands the state to {@code definition}, and migrates it if the format differs. */
  public void swapTo(TestDefinition definition) {
    Instance successor = definition.loadInstance();
    successor.checkSuccessorOf(instance.getDefinition());
    if (successor.needsMigration(state)) {
      State converted = successor.startMigration(state).runToCompletion();
      try (State repeated = successor.startMigration(state).runToCompletion()) {
        if (!Arrays.equals(StateCopies.copyToBytes(converted), StateCopies.copyToBytes(repeated))) {
          converted.close();
          throw new AssertionError("two migrations of one state have different results");
        }
      }
      state.close();
      state = converted;
    }
    instance = successor;
    recentTicks.clear();
    heldValues.keySet().retainAll(successor.getDefinition().delayedInputs());
  }

  /**
   * Checks the component as a worker does before a commit, including its execution time against
   * {@code wcet_us}: on the inputs of the last steps, or else on its samples.
   *
   * @return the CPU time of the slowest step
   */
  public Duration assertRehearsalPasses() {
    Rehearsal.Result result =
        new Rehearsal(() -> instance, null, state)
            .run(
                List.copyOf(recentTicks),
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    if (result.failure() != null) {
      throw new AssertionError(result.failure());
    }
    return Duration.ofNanos(result.stepTimeNs());
  }

  @Override
  public void close() {
    state.close();
    FreedMemory.release(Long.MAX_VALUE);
  }

  private Value[] toValues(byte[][] payloads) {
    int inputCount = instance.getProfile().inputTypes().size();
    if (payloads.length != inputCount) {
      throw new IllegalArgumentException(
          payloads.length + " payloads are given for " + inputCount + " inputs");
    }
    Value[] inputs = new Value[inputCount];
    for (int i = 0; i < inputCount; i++) {
      inputs[i] = new Value();
      if (payloads[i] != null) {
        inputs[i].wrap(ValueKind.PRESENT, payloads[i].clone(), 0, payloads[i].length);
      }
    }
    ComponentDefinition definition = instance.getDefinition();
    heldValues.forEach(
        (name, held) -> {
          int index = definition.inputs().size() + definition.delayedInputs().indexOf(name);
          if (payloads[index] == null) {
            held.exposeAs(inputs[index]);
          }
        });
    return inputs;
  }
}
