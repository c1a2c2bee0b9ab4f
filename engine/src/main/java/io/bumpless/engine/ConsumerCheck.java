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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds changed producers whose outputs an unchanged consumer cannot process. */
final class ConsumerCheck {
  /** The last failure of the steps whose control inputs were accepted, and whether any passed. */
  private static final class Verdict {
    @Nullable Throwable failure;
    boolean hasSucceeded;
  }

  /** A step on the changed inputs, and whether its counterpart on the control inputs passed. */
  private record Step(
      int index, Rehearsal.TickInputs given, @Nullable Throwable failure, boolean acceptsControl) {}

  private final Instance consumer;
  private final @Nullable FrozenTables base;
  private final List<Step> steps = new ArrayList<>();
  private final List<Value> outputs = new ArrayList<>();
  private final List<Value> controlOutputs = new ArrayList<>();

  private ConsumerCheck(Instance consumer, @Nullable FrozenTables base) {
    this.consumer = consumer;
    this.base = base;
  }

  /** Returns the output of {@code consumer} for each of {@code ticks}, and no verdict. */
  static Rehearsal.Result computeOutputs(
      Instance consumer, @Nullable FrozenTables base, List<Rehearsal.TickInputs> ticks) {
    ConsumerCheck check = new ConsumerCheck(consumer, base);
    check.runSteps(ticks, null);
    return new Rehearsal.Result(check.outputs, List.of(), 0, 0, 0, 0, false, null);
  }

  /**
   * Returns the output of {@code consumer} for each of {@code ticks} and {@code controlTicks}.
   * Rehearsed inputs are of later ticks than live ones, and a consumer may reject that mixture. The
   * control has the same mixture, so only the change can make a difference.
   *
   * @param liveTicks null to get no verdict on a consumer that rejects a changed input
   * @throws ComponentException if it fails at every tick whose control inputs it accepts. Ticks
   *     without live inputs count only if no other does
   */
  static Rehearsal.Result checkInputs(
      Instance consumer,
      @Nullable FrozenTables base,
      List<Rehearsal.TickInputs> ticks,
      @Nullable List<Rehearsal.TickInputs> liveTicks,
      List<Rehearsal.TickInputs> controlTicks) {
    ConsumerCheck check = new ConsumerCheck(consumer, base);
    check.runSteps(ticks, controlTicks);
    boolean hasRejected =
        check.steps.stream().anyMatch(step -> step.acceptsControl() && step.failure() != null);
    if (hasRejected && liveTicks != null) {
      check.judgeRejections(liveTicks);
    }
    return new Rehearsal.Result(
        check.outputs, check.controlOutputs, 0, 0, 0, 0, hasRejected && liveTicks == null, null);
  }

  private void runSteps(
      List<Rehearsal.TickInputs> ticks, @Nullable List<Rehearsal.TickInputs> controlTicks) {
    try (Fork changed = new Fork(consumer::createComponent, base);
        Fork control = controlTicks == null ? null : new Fork(consumer::createComponent, base)) {
      for (int index = 0; index < ticks.size(); index++) {
        Rehearsal.TickInputs controlTick = controlTicks == null ? null : controlTicks.get(index);
        Value[] samples = findSamples(changed.getComponent(), ticks.get(index), controlTick);
        Rehearsal.TickInputs given = replaceInputs(ticks.get(index), samples);
        if (changed.getComponent().classifyInputs(given.inputs()) != ValueKind.PRESENT) {
          outputs.add(new Value());
          continue;
        }
        Fork.Outcome outcome = changed.stepRunningCode(given.tick(), given.inputs());
        outputs.add(outcome.output());
        if (control != null && controlTick != null) {
          Value controlOutput =
              stepCounterpart(control, given, replaceInputs(controlTick, samples));
          controlOutputs.add(controlOutput == null ? new Value() : controlOutput);
          steps.add(new Step(index, given, outcome.failure(), controlOutput != null));
        }
      }
    }
  }

  private void judgeRejections(List<Rehearsal.TickInputs> liveTicks) {
    Verdict liveVerdict = new Verdict();
    Verdict sampleVerdict = new Verdict();
    try (Fork live = new Fork(consumer::createComponent, base)) {
      for (Step step : steps) {
        Rehearsal.TickInputs given = step.given();
        Rehearsal.TickInputs liveTick = liveTicks.get(step.index());
        // An output without a live counterpart was computed from samples.
        Verdict verdict = hasSameKinds(given, liveTick) ? liveVerdict : sampleVerdict;
        boolean acceptsLive = stepCounterpart(live, given, liveTick) != null;
        if (step.acceptsControl()) {
          verdict.failure = step.failure();
          // A consumer that rejects live inputs may compare their tick with its own. The new
          // outputs may carry that earlier tick too.
          verdict.hasSucceeded |=
              verdict.failure == null
                  || (!acceptsLive
                      && acceptsInputs(given.tick() - liveTicks.size(), given.inputs()));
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
  }

  /**
   * Returns samples of the same-tick inputs if a delayed input changes, but would cause no step.
   * Otherwise, or if {@code consumer} has none, the result is empty. Without {@code control}, any
   * present delayed input may have changed.
   */
  private static Value[] findSamples(
      BoundComponent consumer, Rehearsal.TickInputs given, Rehearsal.@Nullable TickInputs control) {
    int sameTickCount = consumer.getDefinition().inputs().size();
    if (consumer.classifyInputs(given.inputs()) == ValueKind.PRESENT
        || IntStream.range(sameTickCount, given.inputs().length)
            .allMatch(
                input ->
                    given.inputs()[input].hasSameContent(
                        control == null ? new Value() : control.inputs()[input]))) {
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
      Fork fork, Rehearsal.TickInputs given, Rehearsal.TickInputs counterpart) {
    if (!hasSameKinds(given, counterpart)) {
      return null;
    }
    Fork.Outcome outcome = fork.stepRunningCode(given.tick(), counterpart.inputs());
    return outcome.failure() == null ? outcome.output() : null;
  }

  private static boolean hasSameKinds(Rehearsal.TickInputs first, Rehearsal.TickInputs second) {
    return IntStream.range(0, first.inputs().length)
        .allMatch(input -> first.inputs()[input].kind() == second.inputs()[input].kind());
  }

  private boolean acceptsInputs(long tick, Value[] inputs) {
    try (Fork fork = new Fork(consumer::createComponent, base)) {
      return fork.stepRunningCode(tick, inputs).failure() == null;
    }
  }
}
