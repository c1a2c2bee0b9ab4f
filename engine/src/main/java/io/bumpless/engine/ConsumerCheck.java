package io.bumpless.engine;

import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.binding.Failures;
import io.bumpless.engine.rehearsal.Fork;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds changed producers whose outputs an unchanged consumer cannot process. */
final class ConsumerCheck {
  /** The last failure of the steps whose control inputs were accepted, and whether any passed. */
  private static final class Verdict {
    @Nullable Throwable failure;
    boolean hasSucceeded;
  }

  private ConsumerCheck() {}

  /**
   * Returns the output of {@code consumer} for each of {@code ticks} and {@code controlTicks}.
   * Rehearsed inputs are of later ticks than live ones, and a consumer may reject that mixture. The
   * control has the same mixture, so only the change can make a difference.
   *
   * @throws ComponentException if it fails at every tick whose control inputs it accepts. Ticks
   *     without live inputs count only if no other does
   */
  static Rehearsal.Result checkInputs(
      Instance consumer,
      @Nullable FrozenTables base,
      List<Rehearsal.TickInputs> ticks,
      List<Rehearsal.TickInputs> liveTicks,
      List<Rehearsal.TickInputs> controlTicks,
      LongSupplier threadCpuNs) {
    List<Value> outputs = new ArrayList<>();
    List<Value> controlOutputs = new ArrayList<>();
    Verdict liveVerdict = new Verdict();
    Verdict sampleVerdict = new Verdict();
    try (Fork changed = new Fork(consumer::createComponent, base);
        Fork live = new Fork(consumer::createComponent, base);
        Fork control = new Fork(consumer::createComponent, base)) {
      for (int index = 0; index < ticks.size(); index++) {
        Rehearsal.TickInputs given = ticks.get(index);
        Rehearsal.TickInputs controlTick = controlTicks.get(index);
        Value[] samples = findSamples(changed.getComponent(), given, controlTick);
        given = replaceInputs(given, samples);
        controlTick = replaceInputs(controlTick, samples);
        if (changed.getComponent().classifyInputs(given.inputs()) != ValueKind.PRESENT) {
          outputs.add(new Value());
          continue;
        }
        Fork.Outcome outcome = changed.stepRunningCode(given.tick(), given.inputs(), threadCpuNs);
        outputs.add(outcome.output());
        Value controlOutput = stepCounterpart(control, given, controlTick, threadCpuNs);
        controlOutputs.add(controlOutput == null ? new Value() : controlOutput);
        // An output without a live counterpart was computed from samples.
        Verdict verdict = hasSameKinds(given, liveTicks.get(index)) ? liveVerdict : sampleVerdict;
        boolean acceptsLive =
            stepCounterpart(live, given, liveTicks.get(index), threadCpuNs) != null;
        if (controlOutput != null) {
          verdict.failure = outcome.failure();
          // A consumer that rejects live inputs may compare their tick with its own. The new
          // outputs may carry that earlier tick too.
          verdict.hasSucceeded |=
              verdict.failure == null
                  || (!acceptsLive
                      && acceptsInputs(
                          consumer,
                          base,
                          given.tick() - ticks.size(),
                          given.inputs(),
                          threadCpuNs));
        }
      }
    }
    boolean hasLiveVerdict = liveVerdict.hasSucceeded || liveVerdict.failure != null;
    Verdict verdict = hasLiveVerdict ? liveVerdict : sampleVerdict;
    if (verdict.failure != null && !verdict.hasSucceeded) {
      throw new ComponentException(
          "its steps fail on the outputs of its changed producers%s: %s"
              .formatted(
                  hasLiveVerdict ? "" : ", computed from writeSampleInput",
                  Failures.describe(verdict.failure)));
    }
    return new Rehearsal.Result(outputs, controlOutputs, 0, 0, 0, 0, null);
  }

  /**
   * Returns samples of the same-tick inputs if a delayed input changes, but would cause no step.
   * Otherwise, or if {@code consumer} has none, the result is empty.
   */
  private static Value[] findSamples(
      BoundComponent consumer, Rehearsal.TickInputs given, Rehearsal.TickInputs control) {
    int sameTickCount = consumer.getDefinition().inputs().size();
    if (consumer.classifyInputs(given.inputs()) == ValueKind.PRESENT
        || IntStream.range(sameTickCount, given.inputs().length)
            .allMatch(input -> given.inputs()[input].hasSameContent(control.inputs()[input]))) {
      return new Value[0];
    }
    try {
      return Arrays.copyOf(consumer.createSampleInputs(given.tick()), sameTickCount);
    } catch (ComponentException _) {
      return new Value[0];
    }
  }

  private static Rehearsal.TickInputs replaceInputs(
      Rehearsal.TickInputs tick, Value[] firstInputs) {
    Value[] inputs = tick.inputs().clone();
    System.arraycopy(firstInputs, 0, inputs, 0, firstInputs.length);
    return new Rehearsal.TickInputs(tick.tick(), inputs);
  }

  /** Returns null if {@code counterpart} lacks an input of {@code given}, or its step fails. */
  private static @Nullable Value stepCounterpart(
      Fork fork,
      Rehearsal.TickInputs given,
      Rehearsal.TickInputs counterpart,
      LongSupplier threadCpuNs) {
    if (!hasSameKinds(given, counterpart)) {
      return null;
    }
    Fork.Outcome outcome = fork.stepRunningCode(given.tick(), counterpart.inputs(), threadCpuNs);
    return outcome.failure() == null ? outcome.output() : null;
  }

  private static boolean hasSameKinds(Rehearsal.TickInputs first, Rehearsal.TickInputs second) {
    return IntStream.range(0, first.inputs().length)
        .allMatch(input -> first.inputs()[input].kind() == second.inputs()[input].kind());
  }

  private static boolean acceptsInputs(
      Instance consumer,
      @Nullable FrozenTables base,
      long tick,
      Value[] inputs,
      LongSupplier threadCpuNs) {
    try (Fork fork = new Fork(consumer::createComponent, base)) {
      return fork.stepRunningCode(tick, inputs, threadCpuNs).failure() == null;
    }
  }
}
