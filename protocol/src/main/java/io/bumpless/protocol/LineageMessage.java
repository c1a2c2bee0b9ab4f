package io.bumpless.protocol;

import io.bumpless.model.Since;

/** How a gateway or worker finds out whether the data of an earlier release is this cluster's. */
@Since(3)
public sealed interface LineageMessage extends Message {
  /** Asks the leader whether one of the cluster's changes has activated at {@code tick}. */
  record QueryActivation(long tick) implements LineageMessage {}

  /** The leader's answer. */
  record Activation(boolean isKnown) implements LineageMessage {}
}
