package io.bumpless.bridge.control;

import io.bumpless.bridge.points.CommandSpec;

/** One message that operates, or prepares to operate, the point of {@code command}. */
public record DeviceRequest(CommandSpec command, Phase phase, double rawValue) {

  /** The steps of select-before-operate. Without it, there is only {@link #EXECUTE}. */
  public enum Phase {
    SELECT,
    EXECUTE,
    DESELECT
  }
}
