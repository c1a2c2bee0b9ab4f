package io.bumpless.rig.scenario;

import io.bumpless.protocol.api.ChangeState;

/** When an event fires. */
public sealed interface Trigger {
  /** Returns the time from the trigger's condition to the event. */
  long delayUs();

  /** Counts from the end of the warm-up. */
  record AtTime(long delayUs) implements Trigger {}

  /** Counts from when the rig sees that a change has reached or passed {@code state}. */
  record OnChange(String changeId, ChangeState state, long delayUs) implements Trigger {}
}
