package io.bumpless.pmu.frame;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A CFG-2 frame: the layout of a stream's data frames.
 *
 * @param timeBase the count of fractions in a second
 * @param dataRate frames per second, or if negative, seconds per frame
 */
record Configuration(int timeBase, List<StationLayout> stations, int dataRate) {
  static Configuration decodeFrame(ByteBuffer frame) throws MalformedFrameException {
    try {
      int timeBase = frame.getInt() & Frames.LOW_24_BITS;
      List<StationLayout> stations = new ArrayList<>();
      for (int count = frame.getChar(); count > 0; count--) {
        stations.add(StationLayout.decodeLayout(frame));
      }
      int dataRate = frame.getShort();
      if (timeBase == 0 || dataRate == 0 || frame.hasRemaining()) {
        throw new MalformedFrameException(
            "CFG-2 has TIME_BASE=%d, DATA_RATE=%d and %d extra bytes"
                .formatted(timeBase, dataRate, frame.remaining()));
      }
      return new Configuration(timeBase, stations, dataRate);
    } catch (BufferUnderflowException _) {
      throw new MalformedFrameException("CFG-2 is shorter than its channel counts require");
    }
  }

  int getDataFrameBytes() {
    return Frames.HEADER_BYTES
        + stations.stream().mapToInt(StationLayout::getDataBytes).sum()
        + Frames.CHECKSUM_BYTES;
  }

  /** Decodes a data frame of {@link #getDataFrameBytes}, positioned after its header. */
  DataFrame decodeData(ByteBuffer frame) throws MalformedFrameException {
    int fractionField = frame.getInt(Frames.FRACTION_OFFSET);
    int fraction = fractionField & Frames.LOW_24_BITS;
    if (fraction > timeBase) {
      throw new MalformedFrameException("FRACSEC=" + fraction + " exceeds TIME_BASE=" + timeBase);
    }
    long seconds = Integer.toUnsignedLong(frame.getInt(Frames.SECONDS_OFFSET));
    return new DataFrame(
        frame.getChar(Frames.ID_CODE_OFFSET),
        TimeUnit.SECONDS.toMicros(seconds) + Math.round(fraction * 1e6 / timeBase),
        Math.round(dataRate > 0 ? 1e6 / dataRate : -1e6 * dataRate),
        TimeUnit.SECONDS.toMicros(seconds) + computeNominalUs(fraction),
        fractionField >>> 24,
        stations.stream().map(station -> station.decodeData(frame)).toList());
  }

  /**
   * Undoes the device's rounding of {@code fraction}, in any direction: frames divide the second
   * evenly. A timestamp that is a whole fraction or more from such an instant is kept.
   */
  private long computeNominalUs(int fraction) {
    long framesPerSecond = Math.max(dataRate, 1);
    long frameIndex = Math.round((double) fraction * framesPerSecond / timeBase);
    boolean isRounded =
        Math.abs(fraction * framesPerSecond - frameIndex * timeBase) < framesPerSecond;
    return Math.round(isRounded ? frameIndex * 1e6 / framesPerSecond : fraction * 1e6 / timeBase);
  }
}
