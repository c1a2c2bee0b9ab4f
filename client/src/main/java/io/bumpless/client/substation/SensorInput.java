package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;

/** A substation's input for one tick. The payload must not be modified afterwards. */
public record SensorInput(String substation, long tick, byte[] payload) {

  /** Beyond this, the start time of a tick overflows. */
  private static final long MAX_TICK = Long.MAX_VALUE / 2_000_000;

  public SensorInput {
    if (tick < 0 || tick > MAX_TICK) {
      throw new IllegalArgumentException("tick=" + tick + " is outside [0, " + MAX_TICK + "]");
    }
    if (payload.length > SubstationRequest.MAX_INPUT_BYTES) {
      throw new IllegalArgumentException(
          "payload of substation=%s has %d bytes; the limit is %d"
              .formatted(substation, payload.length, SubstationRequest.MAX_INPUT_BYTES));
    }
  }
}
