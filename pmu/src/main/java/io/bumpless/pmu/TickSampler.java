package io.bumpless.pmu;

import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.DataFrame;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects each tick's input: the frames measured after the start of the previous tick and not
 * after its own start. The configured frame rate identifies the last, so it is sent on arrival.
 */
public final class TickSampler {
  /** Absorbs the rounding of timestamps that coincide with the start of a tick. */
  private static final long TOLERANCE_US = 100;

  /** A receiver whose clock is off by a whole second exceeds this, despite its latency. */
  private static final long MAX_CLOCK_LEAD_US = 500_000;

  private final String substation;
  private final Timing timing;
  private final int delayTicks;
  private final NavigableMap<Long, DataFrame> unsentFramesByUs = new TreeMap<>();
  private @Nullable FramePayload payload;
  private long lastTick = -1;

  /** Creates a sampler without delay, whose payload has the channels of the first frame. */
  public TickSampler(String substation, Timing timing) {
    this(substation, timing, 0);
  }

  /**
   * Each frame becomes the input of the tick {@code delayTicks} after its own, to allow for the
   * device's latency.
   */
  public TickSampler(String substation, Timing timing, int delayTicks) {
    this.substation = substation;
    this.timing = timing;
    this.delayTicks = delayTicks;
  }

  /**
   * Returns true if a live frame must not be sent, because its timestamp is too far after its
   * arrival. It would displace the correct frame of its tick.
   */
  public static boolean isFromFastClock(long frameUnixUs, long arrivalUnixUs) {
    return frameUnixUs - arrivalUnixUs > MAX_CLOCK_LEAD_US;
  }

  /** Sets the payload's channels, such as those of a {@link ChannelFile}. */
  public void setPayload(FramePayload payload) {
    this.payload = payload;
  }

  /**
   * Returns a tick's input if {@code frame} is the last before that tick, and otherwise keeps it
   * for that input. If the last frame is lost, the others go with the next tick.
   */
  public Optional<SensorInput> sampleFrame(DataFrame frame) {
    if (payload == null) {
      payload = new FramePayload(FramePayload.getLayout(frame));
    }
    long frameUs = frame.nominalUnixUs();
    long tick = getNextTick(frameUs);
    // Only a repetition is skipped, so that one timestamp in the future cannot silence the stream.
    if (frame.isInLeapSecond() || tick == lastTick) {
      return Optional.empty();
    }
    long startUs = timing.getStartUs(tick);
    unsentFramesByUs.keySet().removeIf(us -> getNextTick(us) < tick - 1 || getNextTick(us) > tick);
    if (tick == getNextTick(frameUs + frame.intervalUs())) {
      unsentFramesByUs.put(frameUs, frame);
      return Optional.empty();
    }
    List<DataFrame> earlierFrames =
        List.copyOf(unsentFramesByUs.headMap(frameUs, false).descendingMap().values());
    unsentFramesByUs.clear();
    lastTick = tick;
    byte[] bytes = payload.encodeFrames(frame, earlierFrames, startUs);
    return Optional.of(new SensorInput(substation, tick + delayTicks, bytes));
  }

  private long getNextTick(long unixUs) {
    return timing.getTickAt(unixUs - TOLERANCE_US) + 1;
  }
}
