package io.bumpless.components.protection;

import io.bumpless.sdk.Input;
import io.bumpless.sdk.Output;
import java.util.List;

/** The output of a protection stage: its ordinal as one long. */
enum RelayState {
  NORMAL,
  PICKED_UP,
  TRIPPED,
  /** The stage has no good measurement at this tick. */
  UNKNOWN;

  static final String TYPE = "relay-state/1";

  private static final List<RelayState> VALUES = List.of(values());

  static RelayState readState(Input input) {
    return input.isPresent() ? VALUES.get((int) input.getLong(0)) : UNKNOWN;
  }

  void writeTo(Output output) {
    output.allocate(Long.BYTES).setLong(0, ordinal());
  }
}
