package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;

/** The choices that decide one simulated schedule. Ticks count from 0. */
interface Scenario {
  /**
   * Returns when a substation's input is sealed, from 0 to {@code latestUs} after its tick starts.
   */
  long getSealedUs(SubstationSpec substation, int tick, long latestUs);

  /** Returns the duration of a step or a hop that takes at most {@code worstCaseUs}. */
  long getDurationUs(long worstCaseUs);

  boolean isLost(String worker);
}
