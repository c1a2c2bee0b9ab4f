package io.bumpless.components.protection;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns protection stages into a breaker command. An interlock must be known to be normal before
 * the breaker opens. The open command is latched, so one lost cycle cannot lose it; an operator
 * clears it with the signal {@code reset_signal}, or by increasing {@code reset_count}.
 */
final class Dispatcher implements Component {
  static final String OUTPUT_TYPE = "breaker-command/1";

  /** The output is the ordinal, as one long. */
  enum Action {
    NONE,
    ALARM,
    OPEN,
    BLOCKED,
    /** A stage has no good measurement, so it would not detect a fault. */
    UNPROTECTED
  }

  private final int inputCount;
  private final int stageCount;
  private final List<String> unprotectedAlarms;
  private final long latchToken;
  private final Table latch;
  private final @Nullable ResetSignal resetSignal;

  Dispatcher(Setup setup) {
    latch = setup.declareTable("latch", Long.BYTES, 1);
    resetSignal = ResetSignal.declareIfNamed(setup);
    inputCount = setup.getInputNames().size() - (resetSignal == null ? 0 : 1);
    stageCount = inputCount - setup.getParameters().getInt("interlock_count", 0, inputCount - 1, 0);
    unprotectedAlarms =
        setup.getInputNames().stream()
            .map(name -> "the breaker is unprotected, because " + name + " has no good measurement")
            .toList();
    latchToken = 1 + setup.getParameters().getLong("reset_count", 0, Integer.MAX_VALUE, 0);
    setup.setStateFormat("dispatcher/1");
    setup.setSkippedStepAction(() -> setLatched(isLatched()));
    setup.setOutputType(OUTPUT_TYPE);
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      setup.setInputType(inputIndex, RelayState.TYPE);
    }
  }

  @Override
  public void step(Step step) {
    boolean staysLatched = isLatched() && (resetSignal == null || !resetSignal.followsTrip(step));
    Action action = staysLatched ? Action.OPEN : chooseAction(step);
    if (resetSignal != null && action == Action.OPEN && !staysLatched) {
      resetSignal.recordTrip(step);
    }
    setLatched(action == Action.OPEN);
    step.getOutput().allocate(Long.BYTES).setLong(0, action.ordinal());
  }

  @Override
  public void writeSampleInput(int inputIndex, long tick, Output sample) {
    RelayState.NORMAL.writeTo(sample);
  }

  private boolean isLatched() {
    return latch.getLong(0, 0) >= latchToken;
  }

  /** The latch follows a decrease of reset_count, so that any later increase clears it. */
  private void setLatched(boolean isLatched) {
    latch.setLong(0, 0, isLatched ? latchToken : 0);
  }

  private Action chooseAction(Step step) {
    boolean isTripped = false;
    boolean isPickedUp = false;
    boolean isUnknown = false;
    boolean isBlocked = false;
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      RelayState state = RelayState.readState(step.getInput(inputIndex));
      // An unknown interlock would block a trip.
      if (state == RelayState.UNKNOWN) {
        step.raiseAlarm(unprotectedAlarms.get(inputIndex));
      }
      if (inputIndex < stageCount) {
        isTripped |= state == RelayState.TRIPPED;
        isPickedUp |= state == RelayState.PICKED_UP;
        isUnknown |= state == RelayState.UNKNOWN;
      } else {
        isBlocked |= state != RelayState.NORMAL;
      }
    }
    if (isTripped) {
      return isBlocked ? Action.BLOCKED : Action.OPEN;
    }
    if (isPickedUp) {
      return Action.ALARM;
    }
    return isUnknown ? Action.UNPROTECTED : Action.NONE;
  }
}
