package io.bumpless.sdk;

/** The inputs and the output of one tick. Valid only in {@link Component#step}. */
public interface Step {

  long getTick();

  /** Returns the count of {@code inputs} plus {@code delayed_inputs}. */
  int getInputCount();

  /** Returns one input, in the order of {@link Setup#getInputNames}. */
  Input getInput(int inputIndex);

  /**
   * Returns how many ticks ago an input was produced: 0 for one of {@code inputs}, 1 for an
   * ordinary delayed input, and for a held value the ticks since the tick whose inputs produced it.
   * For an absent input it is {@link Long#MAX_VALUE}, so that it exceeds every limit.
   */
  default long getInputAgeTicks(int inputIndex) {
    return getInput(inputIndex).isPresent() ? 0 : Long.MAX_VALUE;
  }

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
