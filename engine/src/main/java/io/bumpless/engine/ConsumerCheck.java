package io.bumpless.engine;

import io.bumpless.engine.binding.Failures;
import io.bumpless.engine.rehearsal.Fork;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds changed producers whose outputs an unchanged consumer cannot process. */
final class ConsumerCheck {
  private ConsumerCheck() {}

  /**
   * Returns the output of {@code consumer} for each of {@code ticks}.
   *
   * @throws ComponentException if it fails at every tick whose live inputs it accepts
   */
  static List<Value> checkInputs(
      Instance consumer,
      @Nullable FrozenTables base,
      List<Rehearsal.TickInputs> ticks,
      List<Rehearsal.TickInputs> liveTicks,
      LongSupplier threadCpuNs) {
    List<Value> outputs = new ArrayList<>();
    Throwable failure = null;
    boolean hasSucceeded = false;
    try (Fork changed = new Fork(consumer::createComponent, base);
        Fork live = new Fork(consumer::createComponent, base)) {
      for (int index = 0; index < ticks.size(); index++) {
        long tick = ticks.get(index).tick();
        Value[] inputs = ticks.get(index).inputs();
        Value[] liveInputs = liveTicks.get(index).inputs();
        if (changed.getComponent().classifyInputs(inputs) != ValueKind.PRESENT) {
          outputs.add(new Value());
          continue;
        }
        Fork.Outcome outcome = changed.step(tick, inputs, threadCpuNs, true);
        outputs.add(outcome.output());
        // An output without a live counterpart was computed from samples.
        if (IntStream.range(0, inputs.length)
                .allMatch(input -> inputs[input].kind() == liveInputs[input].kind())
            && live.step(tick, liveInputs, threadCpuNs, true).failure() == null) {
          failure = outcome.failure();
          hasSucceeded |= failure == null;
        }
      }
    }
    if (failure != null && !hasSucceeded) {
      throw new ComponentException(
          "its steps fail on the outputs of its changed producers: " + Failures.describe(failure));
    }
    return outputs;
  }
}
