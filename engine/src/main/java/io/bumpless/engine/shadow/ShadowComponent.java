package io.bumpless.engine.shadow;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.DueOutputs;
import io.bumpless.engine.HeldInputs;
import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.model.ShadowReport;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A component of a shadow run, with its own copy of the state and the statistics of its steps. */
public final class ShadowComponent implements AutoCloseable {
  private final Instance instance;
  private final HeldInputs heldInputs;
  private final boolean isChanged;
  private final DueOutputs dueOutputs = new DueOutputs();
  private final Value output = new Value();
  private @Nullable State state;
  private @Nullable StateBuilder builder;
  private @Nullable Migration migration;
  private long stepCount;
  private long failureCount;
  private long overrunCount;
  private long totalStepNs;
  private long maxStepNs;

  /** Takes over {@code state}, which may have an older format, or is null for the initial state. */
  public ShadowComponent(
      Instance instance, List<String> heldNames, boolean isChanged, @Nullable State state) {
    this.instance = instance;
    heldInputs = new HeldInputs(instance.getDefinition(), heldNames);
    this.isChanged = isChanged;
    this.state = state;
    builder = state == null ? instance.createState() : null;
    migration =
        state == null || !instance.needsMigration(state) ? null : instance.startMigration(state);
  }

  /**
   * Initializes or migrates about {@code maxBytes} of the state. Returns true once it can step.
   *
   * @throws ComponentException if that fails
   */
  boolean prepareState(long maxBytes) {
    if (builder != null && builder.advance(maxBytes)) {
      state = builder.finish();
      builder = null;
    }
    if (migration != null) {
      migration.advance(maxBytes);
      if (migration.isReady()) {
        State migrated = migration.finish();
        requireNonNull(state).close();
        state = migrated;
        migration = null;
      }
    }
    return builder == null && migration == null;
  }

  void runStep(long tick, Value[] inputs, LongSupplier threadCpuNs) {
    heldInputs.updateInputs(requireNonNull(state), tick, inputs);
    long startNs = threadCpuNs.getAsLong();
    instance.step(requireNonNull(state), tick, inputs, output);
    long durationNs = threadCpuNs.getAsLong() - startNs;
    dueOutputs.recordTick(tick, instance.getDefinition().rate(), output);
    if (output.kind() != ValueKind.ABSENT && !instance.hasFailedInput()) {
      stepCount++;
      failureCount += output.kind() == ValueKind.FAILED ? 1 : 0;
      overrunCount +=
          durationNs > TimeUnit.MICROSECONDS.toNanos(instance.getDefinition().wcetUs()) ? 1 : 0;
      totalStepNs += durationNs;
      maxStepNs = Math.max(maxStepNs, durationNs);
    }
  }

  boolean hasLongPeriod() {
    return instance.getDefinition().rate().hasLongPeriod();
  }

  DueOutputs getDueOutputs() {
    return dueOutputs;
  }

  /** Returns a view of the latest output. */
  Value getOutput() {
    return output;
  }

  String getOutputType() {
    return instance.getProfile().outputType();
  }

  /** Returns nothing for an unchanged component that has not failed. */
  Optional<ShadowReport.Steps> createReport() {
    if (!isChanged && failureCount == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new ShadowReport.Steps(
            instance.getDefinition().name(),
            stepCount,
            failureCount,
            overrunCount,
            totalStepNs / Math.max(stepCount, 1),
            maxStepNs,
            instance.getDefinition().wcetUs(),
            Objects.requireNonNullElse(instance.getLastFailure(), "")));
  }

  @Override
  public void close() {
    Optional.ofNullable(builder).ifPresent(StateBuilder::close);
    Optional.ofNullable(migration).ifPresent(Migration::close);
    Optional.ofNullable(state).ifPresent(State::close);
  }
}
