package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Step;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reusable {@link Step} of one component object. */
final class StepContext implements Step {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.bumpless.component");
  private static final int LOG_WINDOW_TICKS = 256;
  private static final int MAX_LINES_PER_WINDOW = 16;
  private static final int MAX_LINE_LENGTH = 1000;

  private final String componentName;
  private final ByteView[] inputs;
  private final OutputBuffer output = new OutputBuffer();
  private boolean isLogEnabled;
  private long tick;
  private long logWindow;
  private int loggedLineCount;

  StepContext(String componentName, int inputCount) {
    this.componentName = componentName;
    inputs = new ByteView[inputCount];
    for (int i = 0; i < inputCount; i++) {
      inputs[i] = new ByteView();
    }
  }

  void enableLog() {
    isLogEnabled = true;
  }

  void reset(long tick, Value[] values) {
    this.tick = tick;
    for (int i = 0; i < inputs.length; i++) {
      Value value = values[i];
      if (value.kind() == ValueKind.PRESENT) {
        inputs[i].wrap(value.array(), value.offset(), value.length());
      } else {
        inputs[i].setAbsent();
      }
    }
    output.clear();
  }

  @Override
  public long getTick() {
    return tick;
  }

  @Override
  public int getInputCount() {
    return inputs.length;
  }

  @Override
  public Input getInput(int inputIndex) {
    return inputs[inputIndex];
  }

  @Override
  public OutputBuffer getOutput() {
    return output;
  }

  @Override
  public void log(String message) {
    // Whether a line is dropped differs between replicas, so the check must not depend on it.
    requireNonNull(message, "message");
    if (logWindow != tick / LOG_WINDOW_TICKS) {
      logWindow = tick / LOG_WINDOW_TICKS;
      loggedLineCount = 0;
    }
    if (isLogEnabled && loggedLineCount < MAX_LINES_PER_WINDOW) {
      loggedLineCount++;
      String line = message.substring(0, Math.min(message.length(), MAX_LINE_LENGTH));
      LOGGER.info("{} at tick {}: {}", componentName, tick, line.replaceAll("\\p{Cntrl}", " "));
    }
  }

  void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, inputs);
    for (ByteView input : inputs) {
      input.collectWorkingSet(objects);
    }
    output.collectWorkingSet(objects);
  }
}
