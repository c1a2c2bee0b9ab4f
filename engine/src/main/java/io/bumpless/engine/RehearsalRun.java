package io.bumpless.engine;

import io.bumpless.engine.binding.BoundComponent;
import io.bumpless.engine.binding.Failures;
import io.bumpless.engine.rehearsal.DigestRun;
import io.bumpless.engine.rehearsal.Fork;
import io.bumpless.engine.rehearsal.StepChecker;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the inputs of each rehearsed step, and compares its output with the running version's.
 */
final class RehearsalRun {
  private final ComponentDefinition definition;
  private final BoundComponent sampler;
  private final StepChecker checker;
  private final @Nullable Fork running;

  /** True if the candidate is the running version, whose outputs then need no fork of their own. */
  private final boolean isUnchanged;

  private final List<Value> runningOutputs = new ArrayList<>();
  private int stepCount;
  private int differingStepCount;

  private RehearsalRun(
      Fork first,
      Fork second,
      @Nullable Fork running,
      boolean isUnchanged,
      LongSupplier threadCpuNs) {
    this.isUnchanged = isUnchanged;
    this.running = running;

    sampler = first.getComponent();
    definition = sampler.getDefinition();
    checker = new StepChecker(first, second, definition.wcetUs(), threadCpuNs);
  }

  /**
   * Returns the result of a rehearsal that passes.
   *
   * @throws ComponentException if it fails
   */
  static Rehearsal.Result rehearse(
      Instance candidate,
      @Nullable Instance running,
      @Nullable FrozenTables base,
      List<Rehearsal.TickInputs> ticks,
      LongSupplier threadCpuNs) {
    try (Fork first = new Fork(candidate::createComponent, base);
        Fork second = new Fork(candidate::createComponent, base);
        Fork old = running == null ? null : new Fork(running::createComponent, base)) {
      return new RehearsalRun(first, second, old, false, threadCpuNs)
          .runTicks(
              ticks,
              () ->
                  DigestRun.computeDigest(
                      candidate::createComponent, Rehearsal.countSteps(candidate.getDefinition())));
    }
  }

  /** Like {@link #rehearse}, for the running version on new inputs. Its digest is 0. */
  static Rehearsal.Result rehearseUnchanged(
      Instance running,
      @Nullable FrozenTables base,
      List<Rehearsal.TickInputs> ticks,
      LongSupplier threadCpuNs) {
    try (Fork first = new Fork(running::createComponent, base);
        Fork second = new Fork(running::createComponent, base)) {
      return new RehearsalRun(first, second, null, true, threadCpuNs).runTicks(ticks, () -> 0);
    }
  }

  private Rehearsal.Result runTicks(List<Rehearsal.TickInputs> ticks, LongSupplier digest) {
    List<Value> outputs = new ArrayList<>();
    for (Rehearsal.TickInputs given : ticks) {
      boolean isStepping = sampler.classifyInputs(given.inputs()) == ValueKind.PRESENT;
      outputs.add(
          isStepping ? runStep(given.tick(), given.inputs(), false) : runSampleStep(given.tick()));
    }
    long tick = ticks.isEmpty() ? 0 : ticks.getLast().tick();
    while (stepCount < Rehearsal.countSteps(definition)) {
      runSampleStep(++tick);
    }
    return new Rehearsal.Result(
        outputs,
        runningOutputs.stream().limit(ticks.size()).toList(),
        stepCount,
        differingStepCount,
        checker.getSlowestStepNs(),
        digest.getAsLong(),
        false,
        null);
  }

  private Value runSampleStep(long tick) {
    return runStep(tick, sampler.createSampleInputs(tick), true);
  }

  private Value runStep(long tick, Value[] inputs, boolean isSample) {
    Fork.Outcome outcome = checker.checkStep(tick, inputs);
    Value runningOutput =
        isUnchanged
            ? outcome.output()
            : running == null ? null : stepRunningVersion(running, tick, inputs);
    if (runningOutput != null) {
      runningOutputs.add(runningOutput);
    }
    Throwable failure = outcome.failure();
    if (failure == null) {
      stepCount++;
      if (runningOutput != null && !runningOutput.hasSameContent(outcome.output())) {
        differingStepCount++;
      }
      return outcome.output();
    }
    // A live input that the running version rejects too is no evidence against the new version.
    boolean isBadInput =
        !isSample && runningOutput != null && runningOutput.kind() == ValueKind.FAILED;
    if (!isBadInput || Failures.isAbort(failure)) {
      throw new ComponentException(
          "the step at tick %d failed on %s: %s"
              .formatted(
                  tick,
                  isSample ? "the inputs from writeSampleInput" : "live inputs",
                  Failures.describe(failure)));
    }
    return outcome.output();
  }

  /** An input that only the running version reads is absent. */
  private Value stepRunningVersion(Fork fork, long tick, Value[] inputs) {
    ComponentDefinition old = fork.getComponent().getDefinition();
    List<Value> rewired = new ArrayList<>();
    for (String name : old.inputs()) {
      int index = definition.inputs().indexOf(name);
      rewired.add(index < 0 ? new Value() : inputs[index]);
    }
    for (String name : old.delayedInputs()) {
      int index = definition.delayedInputs().indexOf(name);
      rewired.add(index < 0 ? new Value() : inputs[definition.inputs().size() + index]);
    }
    Value[] oldInputs = rewired.toArray(new Value[0]);
    return fork.getComponent().classifyInputs(oldInputs) == ValueKind.PRESENT
        ? fork.stepRunningCode(tick, oldInputs).output()
        : new Value();
  }
}
