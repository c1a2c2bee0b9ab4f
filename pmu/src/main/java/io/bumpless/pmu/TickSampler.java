package io.bumpless.pmu;

import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.DataFrame;
import java.util.Optional;

/**
 * Picks each tick's input: the last frame measured after the start of the previous tick and not
 * after its own start. The configured frame rate identifies that frame, so it is sent on arrival.
 */
public final class TickSampler {
  /** Absorbs the rounding of timestamps that coincide with the start of a tick. */
  private static final long TOLERANCE_US = 100;

  private final String substation;
  private final Timing timing;
  private long lastTick = -1;

  public TickSampler(String substation, Timing timing) {
    this.substation = substation;
    this.timing = timing;
  }

  /** Returns the input for which {@code frame} stands, if it is the last before a tick. */
  public Optional<SensorInput> sampleFrame(DataFrame frame) {
    long tick = getNextTick(frame.unixUs());
    // Only a repetition is skipped, so that one timestamp in the future cannot silence the stream.
    if (tick == lastTick || tick == getNextTick(frame.unixUs() + frame.intervalUs())) {
      return Optional.empty();
    }
    lastTick = tick;
    return Optional.of(new SensorInput(substation, tick, FramePayload.encodeFrame(frame)));
  }

  private long getNextTick(long unixUs) {
    return timing.getTickAt(unixUs - TOLERANCE_US) + 1;
  }
}
