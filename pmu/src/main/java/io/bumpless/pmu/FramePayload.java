package io.bumpless.pmu;

import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.StationChannels;
import io.bumpless.protocol.SubstationRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Encodes a frame as a sensor payload of little-endian doubles. Each PMU contributes its quality,
 * frequency, rate of change of frequency, the angle and magnitude of each phasor, its analog values
 * and its digital words. The tick's earlier frames follow, and then a {@link QualityMarker} for
 * each range of flagged PMUs.
 *
 * <p>Components address these values by index, so the layout is fixed. If the device's
 * configuration changes, each channel is found by its identity, and one that is gone or ambiguous
 * is NaN.
 */
public final class FramePayload {
  /** Flags of the quality value, which is 0 for good data. */
  static final int DATA_ERROR = 1;

  static final int UNSYNCHRONIZED = 2;
  static final int MODIFIED = 4;

  private static final int STATUS_DATA_ERROR_MASK = 0xC000;

  /** Set if the PMU has lost synchronization, or a concentrator assigned the time on arrival. */
  private static final int STATUS_UNSYNCHRONIZED_MASK = 0x3000;

  private static final int STATUS_MODIFIED_MASK = 0x0200;

  /** The time quality codes for "within 10 µs". 26 µs alone is 1% total vector error at 60 Hz. */
  private static final int MAX_FRAME_TIME_CODE = 5;

  private static final int MAX_STATUS_TIME_CODE = 3;

  private static final DataFrame.Phasor ABSENT_PHASOR =
      new DataFrame.Phasor(Double.NaN, Double.NaN);

  private static final DataFrame.Station ABSENT_STATION =
      new DataFrame.Station(
          new StationChannels(0, "", List.of()),
          STATUS_DATA_ERROR_MASK,
          List.of(),
          Double.NaN,
          Double.NaN,
          List.of(),
          List.of());

  private static final int MAX_WORD_COUNT = SubstationRequest.MAX_INPUT_BYTES / Double.BYTES;

  /** The checksum and the marker of the earlier frames. */
  private static final int TRAILER_WORD_COUNT = 2;

  private final List<StationChannels> layout;
  private long omittedFrameCount;

  public FramePayload(List<StationChannels> layout) {
    this.layout = List.copyOf(layout);
  }

  /** Returns the layout that has every channel of {@code frame}, in the device's order. */
  public static List<StationChannels> getLayout(DataFrame frame) {
    return frame.stations().stream().map(DataFrame.Station::identity).toList();
  }

  /** Returns the names of the layout's channels that {@code frame} does not provide. */
  public List<String> findMissingChannels(DataFrame frame) {
    List<String> names = new ArrayList<>();
    int[] stationIndexes = findStations(frame);
    for (int index = 0; index < layout.size(); index++) {
      StationChannels expected = layout.get(index);
      if (stationIndexes[index] < 0) {
        names.add(expected.name() + "/*");
        continue;
      }
      int[] channelIndexes =
          findIndexes(
              expected.channels(),
              frame.stations().get(stationIndexes[index]).identity().channels());
      IntStream.range(0, channelIndexes.length)
          .filter(channel -> channelIndexes[channel] < 0)
          .forEach(
              channel ->
                  names.add(expected.name() + "/" + expected.channels().get(channel).name()));
    }
    return names;
  }

  /** Returns how many earlier frames exceeded the size limit of an input since the last call. */
  public long takeOmittedFrameCount() {
    long count = omittedFrameCount;
    omittedFrameCount = 0;
    return count;
  }

  public byte[] encodeFrame(DataFrame frame) {
    return encodeFrames(frame, List.of(), frame.unixUs());
  }

  /**
   * Encodes {@code frame}, and as many of the first {@code earlierFrames} as fit into an input.
   * Each of those starts with its age at {@code tickStartUs}.
   */
  byte[] encodeFrames(DataFrame frame, List<DataFrame> earlierFrames, long tickStartUs) {
    List<Number> values = new ArrayList<>();
    List<QualityMarker> markers = new ArrayList<>();
    addFrame(frame, values, markers);
    int columnCount = values.size();
    // Each station can need a marker.
    int maxFrameWordCount = 1 + columnCount + layout.size();
    for (DataFrame earlier : earlierFrames) {
      if (values.size() + markers.size() + maxFrameWordCount + TRAILER_WORD_COUNT
          > MAX_WORD_COUNT) {
        omittedFrameCount++;
      } else {
        values.add(tickStartUs - earlier.nominalUnixUs());
        addFrame(earlier, values, markers);
      }
    }
    boolean hasEarlierFrames = values.size() > columnCount;
    int wordCount = values.size() + (hasEarlierFrames ? TRAILER_WORD_COUNT : 0) + markers.size();
    ByteBuffer buffer =
        ByteBuffer.allocate(wordCount * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    // The canonical NaN keeps the checksum valid when a component copies the values as doubles.
    values.forEach(value -> buffer.putLong(Double.doubleToLongBits(value.doubleValue())));
    if (hasEarlierFrames) {
      CRC32 checksum = new CRC32();
      checksum.update(buffer.array(), 0, buffer.position());
      buffer.putDouble((double) checksum.getValue());
      buffer.putLong(
          new QualityMarker(QualityMarker.EARLIER_FRAMES, columnCount, values.size()).encodeBits());
    }
    markers.forEach(marker -> buffer.putLong(marker.encodeBits()));
    return buffer.array();
  }

  private void addFrame(DataFrame frame, List<Number> values, List<QualityMarker> markers) {
    int[] stationIndexes = findStations(frame);
    for (int index = 0; index < layout.size(); index++) {
      DataFrame.Station station =
          stationIndexes[index] < 0 ? ABSENT_STATION : frame.stations().get(stationIndexes[index]);
      int quality = getQuality(frame.timeQuality(), station.status());
      int startIndex = values.size();
      values.add(quality);
      addValues(layout.get(index), station, values);
      if (quality != 0) {
        new QualityMarker(quality, startIndex, values.size()).appendTo(markers);
      }
    }
  }

  private static void addValues(
      StationChannels expected, DataFrame.Station station, List<Number> values) {
    values.add(station.frequencyHz());
    values.add(station.rocofHzPerSecond());
    int firstAnalogIndex = station.phasors().size();
    int firstDigitalIndex = firstAnalogIndex + station.analogs().size();
    int[] channelIndexes = findIndexes(expected.channels(), station.identity().channels());
    for (int channel = 0; channel < channelIndexes.length; channel++) {
      int index = channelIndexes[channel];
      switch (expected.channels().get(channel).kind()) {
        case VOLTAGE, CURRENT -> {
          DataFrame.Phasor phasor = index < 0 ? ABSENT_PHASOR : station.phasors().get(index);
          values.add(phasor.angleDegrees());
          values.add(phasor.magnitude());
        }
        case ANALOG ->
            values.add(index < 0 ? Double.NaN : station.analogs().get(index - firstAnalogIndex));
        case DIGITAL ->
            values.add(
                index < 0
                    ? Double.NaN
                    : station.digitalWords().get(index - firstDigitalIndex).doubleValue());
      }
    }
  }

  private int[] findStations(DataFrame frame) {
    List<StationChannels> actual = getLayout(frame);
    return actual.equals(layout)
        ? IntStream.range(0, layout.size()).toArray()
        : findUniqueIndexes(getStationKeys(layout), getStationKeys(actual));
  }

  private static List<String> getStationKeys(List<StationChannels> stations) {
    return stations.stream().map(station -> station.idCode() + " " + station.name()).toList();
  }

  /**
   * Channels with equal or blank names keep their indexes only while the whole list is unchanged.
   */
  private static int[] findIndexes(
      List<StationChannels.Channel> expected, List<StationChannels.Channel> actual) {
    return actual.equals(expected)
        ? IntStream.range(0, expected.size()).toArray()
        : findUniqueIndexes(expected, actual);
  }

  /**
   * Returns the index in {@code actual} of each expected key, or -1 unless both lists have it once.
   */
  private static <T> int[] findUniqueIndexes(List<T> expected, List<T> actual) {
    return expected.stream()
        .mapToInt(
            key ->
                Collections.frequency(expected, key) == 1 && Collections.frequency(actual, key) == 1
                    ? actual.indexOf(key)
                    : -1)
        .toArray();
  }

  private static int getQuality(int timeQuality, int status) {
    boolean isUnsynchronized =
        (status & STATUS_UNSYNCHRONIZED_MASK) != 0
            || (timeQuality & 0xF) > MAX_FRAME_TIME_CODE
            || ((status >> 6) & 7) > MAX_STATUS_TIME_CODE;
    return ((status & STATUS_DATA_ERROR_MASK) != 0 ? DATA_ERROR : 0)
        | (isUnsynchronized ? UNSYNCHRONIZED : 0)
        | ((status & STATUS_MODIFIED_MASK) != 0 ? MODIFIED : 0);
  }
}
