package io.bumpless.sdk;

/** The inputs and the output of one tick. Valid only in {@link Component#step}. */
public interface Step {

  long getTick();

  /** Returns the count of {@code inputs} plus {@code delayed_inputs}. */
  int getInputCount();

  /** Returns one input, in the order of {@link Setup#getInputNames}. */
  Input getInput(int inputIndex);

  /** Returns the output, which is an empty payload unless the step allocates it. */
  Output getOutput();

  /** Writes a line to the worker's log. Lines above a fixed rate are dropped. */
  void log(String message);

  /**
   * Shows {@code description} to operators as a problem of this component, until no step has raised
   * an alarm for three seconds. A step's last alarm counts. It affects no output and is not state.
   */
  default void raiseAlarm(String description) {}
}
