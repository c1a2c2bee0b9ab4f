package io.bumpless.engine;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.engine.rehearsal.Fork;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.engine.state.SnapshotPolicy;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries a new definition on forks of the running state, with no effect on any output. Open it
 * between steps on the stepping thread, and {@link #run} it once on any other.
 */
public final class Rehearsal extends ReferenceCounted {
  /** A rehearsal adds steps on sample inputs until {@link #countSteps} have succeeded. */
  public static final int MIN_STEP_COUNT = 4;

  /** A slow component gets fewer steps, so that a pass over them is declared to take this long. */
  private static final long MAX_SLOW_PASS_US = 100_000;

  /** The inputs, then the delayed inputs, of the new definition. Nothing may overwrite them. */
  public record TickInputs(long tick, Value[] inputs) {}

  /**
   * The verdict.
   *
   * @param outputs one for each given tick, unless the rehearsal failed
   * @param controlOutputs what the running network computes in those steps, as far as known
   * @param differingStepCount steps whose output differs from the running version's
   * @param stepTimeNs CPU time of the slowest step
   * @param digest equal on all workers, unless the code depends on its process or machine
   * @param isInconclusive true if a consumer has rejected an input, and its verdict needs more
   *     evidence
   * @param failure why the definition must not be committed, or null
   */
  public record Result(
      List<Value> outputs,
      List<Value> controlOutputs,
      int stepCount,
      int differingStepCount,
      long stepTimeNs,
      long digest,
      boolean isInconclusive,
      @Nullable String failure) {

    /** The result of a screening that cannot take place. */
    public static final Result INCONCLUSIVE =
        new Result(List.of(), List.of(), 0, 0, 0, 0, true, null);

    /** Returns the result of a rehearsal that has stepped nothing. */
    public static Result createEmpty(@Nullable String failure) {
      return new Result(List.of(), List.of(), 0, 0, 0, 0, false, failure);
    }

    /** Returns this result of a screening, which has no control outputs. */
    Result asScreening() {
      boolean hasRejected = outputs.stream().anyMatch(output -> output.kind() == ValueKind.FAILED);
      return new Result(
          outputs,
          List.of(),
          stepCount,
          differingStepCount,
          stepTimeNs,
          digest,
          hasRejected,
          failure);
    }

    /** Returns this result with the control outputs and the open verdict of {@code check}. */
    Result withCheck(Result check) {
      return new Result(
          outputs,
          check.controlOutputs,
          stepCount,
          differingStepCount,
          stepTimeNs,
          digest,
          check.isInconclusive,
          failure);
    }
  }

  /** Not a lambda, whose first use would link it on the event loop. */
  private record Loader(ComponentCode code, ComponentDefinition definition)
      implements Supplier<Instance> {
    @Override
    public Instance get() {
      return new Instance(code, definition);
    }
  }

  private final Supplier<Instance> candidate;
  private final @Nullable Instance running;
  private final @Nullable FrozenTables base;

  /** Returns the count of steps that a rehearsal of {@code definition} needs. */
  public static int countSteps(ComponentDefinition definition) {
    return definition.rate().hasLongPeriod()
        ? Math.clamp(MAX_SLOW_PASS_US / definition.wcetUs(), 1, MIN_STEP_COUNT)
        : MIN_STEP_COUNT;
  }

  /**
   * Captures the current content of {@code state}.
   *
   * @param running the instance that steps {@code state}, to compare outputs with; null for none
   * @param state null to rehearse on the initial state
   */
  public Rehearsal(
      ComponentCode code,
      ComponentDefinition definition,
      @Nullable Instance running,
      @Nullable State state) {
    this(new Loader(code, definition), running, state);
  }

  /** Like the other constructor, for an instance that {@link #run} gets from {@code candidate}. */
  public Rehearsal(
      Supplier<Instance> candidate, @Nullable Instance running, @Nullable State state) {
    this.candidate = candidate;
    this.running = running != null && state != null && running.canRunOn(state) ? running : null;
    base = state == null ? null : state.getTables().freeze(SnapshotPolicy.OVERWRITE_LOG);
  }

  /**
   * Steps through {@code ticks}, in ascending order, and closes this rehearsal. A tick at which the
   * component would not step runs on the author's samples.
   *
   * @param threadCpuNs the CPU time of the calling thread
   */
  public Result run(List<TickInputs> ticks, LongSupplier threadCpuNs) {
    return runAndClose(
        () -> RehearsalRun.rehearse(candidate.get(), running, base, ticks, threadCpuNs));
  }

  /**
   * Like {@link #run}, for an unchanged component whose producers change. If it rejects one of
   * {@code ticks}, the result is inconclusive, and {@link #runConsumer} decides.
   *
   * @param isDownstream true to omit the checks of {@link #run}; the result then counts no steps.
   *     Only the first tick is stepped, because one accepted input lets a consumer pass
   */
  public Result screenConsumer(
      List<TickInputs> ticks, boolean isDownstream, LongSupplier threadCpuNs) {
    return runAndClose(
        () ->
            (isDownstream
                    ? ConsumerCheck.computeOutputs(candidate.get(), base, ticks.subList(0, 1))
                    : RehearsalRun.rehearseUnchanged(candidate.get(), base, ticks, threadCpuNs))
                .asScreening());
  }

  /**
   * Like {@link #screenConsumer}, with a control. It fails if the component accepts {@code
   * controlTicks}, but none of {@code ticks}.
   *
   * @param liveTicks the same ticks with the recent outputs of the running producers. They matter
   *     only if the component rejects an input, so they may be null at first; the result then says
   *     whether to repeat the rehearsal with them
   * @param controlTicks {@code ticks}, with what the running producers compute in those steps
   * @param isDownstream true to omit the checks of {@link #run}; the result then counts no steps
   */
  public Result runConsumer(
      List<TickInputs> ticks,
      @Nullable List<TickInputs> liveTicks,
      List<TickInputs> controlTicks,
      boolean isDownstream,
      LongSupplier threadCpuNs) {
    return runAndClose(
        () -> {
          Instance consumer = candidate.get();
          Result checked =
              ConsumerCheck.checkInputs(consumer, base, ticks, liveTicks, controlTicks);
          return isDownstream
              ? checked
              : RehearsalRun.rehearseUnchanged(consumer, base, ticks, threadCpuNs)
                  .withCheck(checked);
        });
  }

  /**
   * Steps through {@code ticks} once, without any check, and leaves this rehearsal open. Returns
   * the outputs that a rehearsal would have if it passed, or null unless every step has one.
   */
  public @Nullable List<Value> previewOutputs(List<TickInputs> ticks) {
    if (!tryAddReference()) {
      return null;
    }
    try (Fork fork = new Fork(candidate.get()::createComponent, base)) {
      List<Value> outputs = new ArrayList<>();
      for (TickInputs given : ticks) {
        if (fork.getComponent().classifyInputs(given.inputs()) != ValueKind.PRESENT) {
          return null;
        }
        Fork.Outcome outcome = fork.stepRunningCode(given.tick(), given.inputs());
        if (outcome.failure() != null) {
          return null;
        }
        outputs.add(outcome.output());
      }
      return outputs;
    } catch (ComponentException | VirtualMachineError _) {
      // The rehearsal itself names the cause.
      return null;
    } finally {
      dropReference();
    }
  }

  private Result runAndClose(Supplier<Result> run) {
    if (!tryAddReference()) {
      return Result.createEmpty("the rehearsal was cancelled");
    }
    try {
      return run.get();
    } catch (ComponentException e) {
      return Result.createEmpty(e.getMessage());
    } catch (VirtualMachineError e) {
      // Every host rehearses, so an error that escaped would stop all replicas at once.
      return Result.createEmpty("the worker could not run the rehearsal: " + e);
    } finally {
      close();
      dropReference();
    }
  }

  @Override
  protected void deallocate() {
    if (base != null) {
      base.close();
    }
  }
}
