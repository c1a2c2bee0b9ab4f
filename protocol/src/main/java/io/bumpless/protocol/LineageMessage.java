package io.bumpless.protocol;

import io.bumpless.model.Since;

/** How nodes find out whether the data of an earlier release is this cluster's, and replayable. */
@Since(3)
public sealed interface LineageMessage extends Message {
  /** Asks the leader whether one of the cluster's changes has activated at {@code tick}. */
  record QueryActivation(long tick) implements LineageMessage {}

  /** The leader's answer. */
  record Activation(boolean isKnown) implements LineageMessage {}

  /** Asks a gateway what a release of format 2 or earlier has logged after {@code cutTick}. */
  @Since(4)
  record QueryLastInput(long cutTick) implements LineageMessage {}

  /**
   * The gateway's answer. Both ticks are 0 once a leader has accepted the upgrade.
   *
   * @param failedTick that of the last failed command, or 0
   */
  @Since(4)
  record LastInput(long tick, long failedTick) implements LineageMessage {}
}
