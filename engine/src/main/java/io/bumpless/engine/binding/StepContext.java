package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.state.UndoLog;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Step;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable {@link Step}. Components that one thread steps can share one, so that it stays cached.
 */
public final class StepContext implements Step {
  private final OutputBuffer output = new OutputBuffer();
  private final UndoLog undoLog = new UndoLog();
  private ByteView[] inputs = {};
  private Value[] values = {};
  private int inputCount;
  private int sameTickInputCount;
  private long tick;
  private @Nullable ComponentLog log;
  private @Nullable String alarm;

  /**
   * Starts a step on the first {@code inputCount} of {@code values}. Without a log, it is silent.
   */
  void reset(
      long tick,
      Value[] values,
      int inputCount,
      int sameTickInputCount,
      @Nullable ComponentLog log) {
    if (inputCount > inputs.length) {
      // A component that has kept an input must not depend on which others share this context.
      inputs =
          Stream.concat(Stream.of(inputs), Stream.generate(ByteView::new))
              .limit(inputCount)
              .toArray(ByteView[]::new);
    }
    this.tick = tick;
    this.values = values;
    this.inputCount = inputCount;
    this.sameTickInputCount = sameTickInputCount;
    this.log = log;
    alarm = null;
    for (int i = 0; i < inputCount; i++) {
      Value value = values[i];
      if (value.kind() == ValueKind.PRESENT) {
        inputs[i].wrap(value.array(), value.offset(), value.length());
      } else {
        inputs[i].setAbsent();
      }
    }
    output.clear();
  }

  public UndoLog getUndoLog() {
    return undoLog;
  }

  @Override
  public long getTick() {
    return tick;
  }

  @Override
  public int getInputCount() {
    return inputCount;
  }

  @Override
  public Input getInput(int inputIndex) {
    return inputs[Objects.checkIndex(inputIndex, inputCount)];
  }

  @Override
  public long getInputAgeTicks(int inputIndex) {
    if (!getInput(inputIndex).isPresent()) {
      return Long.MAX_VALUE;
    }
    long originTick = values[inputIndex].originTick();
    if (originTick != Value.NOT_HELD) {
      return tick - originTick;
    }
    return inputIndex < sameTickInputCount ? 0 : 1;
  }

  @Override
  public Output getOutput() {
    return output;
  }

  @Override
  public void log(String message) {
    // Whether a line is dropped differs between replicas, so the check must not depend on it.
    requireNonNull(message, "message");
    if (log != null) {
      log.writeLine(tick, message);
    }
  }

  @Override
  public void raiseAlarm(String description) {
    alarm = requireNonNull(description, "description");
  }

  @Nullable String getAlarm() {
    return alarm;
  }

  /** Makes {@code value} a view of the output, until the next step. */
  void exposeOutputAs(Value value) {
    output.exposeAs(value);
  }
}
