package io.bumpless.pmu.frame;

import io.bumpless.pmu.frame.StationChannels.Channel;
import io.bumpless.pmu.frame.StationChannels.Kind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One PMU's part of a {@link Configuration}.
 *
 * @param format the FORMAT field
 * @param phasorScales volts or amperes per unit of an integer phasor; NaN if the PMU states none
 */
record StationLayout(
    StationChannels identity,
    int format,
    List<Double> phasorScales,
    int analogCount,
    int digitalWordCount,
    int nominalHz) {
  private static final int POLAR = 1;
  private static final int FLOAT_PHASORS = 2;
  private static final int FLOAT_ANALOGS = 4;
  private static final int FLOAT_FREQUENCY = 8;
  private static final int NAME_BYTES = 16;

  static StationLayout decodeLayout(ByteBuffer frame) {
    String name = readName(frame);
    int idCode = frame.getChar();
    int format = frame.getChar();
    int phasorCount = frame.getChar();
    int analogCount = frame.getChar();
    int digitalWordCount = frame.getChar();
    List<String> phasorNames = readList(phasorCount, () -> readName(frame));
    List<String> analogNames = readList(analogCount, () -> readName(frame));
    List<String> digitalNames =
        readList(
            digitalWordCount, () -> String.join(",", readList(Short.SIZE, () -> readName(frame))));
    List<Channel> channels = new ArrayList<>();
    List<Double> phasorScales = new ArrayList<>();
    for (String phasorName : phasorNames) {
      int unit = frame.getInt();
      channels.add(new Channel(unit >>> 24 == 0 ? Kind.VOLTAGE : Kind.CURRENT, phasorName, 0));
      phasorScales.add(
          (unit & Frames.LOW_24_BITS) == 0 ? Double.NaN : (unit & Frames.LOW_24_BITS) / 1e5);
    }
    analogNames.forEach(
        analogName -> channels.add(new Channel(Kind.ANALOG, analogName, frame.getInt())));
    digitalNames.forEach(
        bitNames -> channels.add(new Channel(Kind.DIGITAL, bitNames, frame.getInt())));
    int nominalHz = (frame.getChar() & 1) == 1 ? 50 : 60;
    frame.getChar(); // CFGCNT
    return new StationLayout(
        new StationChannels(idCode, name, List.copyOf(channels)),
        format,
        phasorScales,
        analogCount,
        digitalWordCount,
        nominalHz);
  }

  int getDataBytes() {
    return Short.BYTES * (1 + digitalWordCount)
        + 2 * phasorScales.size() * getNumberBytes(FLOAT_PHASORS)
        + 2 * getNumberBytes(FLOAT_FREQUENCY)
        + analogCount * getNumberBytes(FLOAT_ANALOGS);
  }

  DataFrame.Station decodeData(ByteBuffer frame) {
    int status = frame.getChar();
    List<DataFrame.Phasor> phasors =
        phasorScales.stream().map(scale -> decodePhasor(frame, scale)).toList();
    double frequencyHz = decodeFrequencyHz(frame);
    double rocofHzPerSecond =
        hasFormat(FLOAT_FREQUENCY) ? frame.getFloat() : readInteger(frame) / 1e2;
    List<Double> analogs =
        readList(
            analogCount,
            () -> hasFormat(FLOAT_ANALOGS) ? (double) frame.getFloat() : readInteger(frame));
    List<Integer> digitalWords = readList(digitalWordCount, () -> (int) frame.getChar());
    return new DataFrame.Station(
        identity, status, phasors, frequencyHz, rocofHzPerSecond, analogs, digitalWords);
  }

  /** Returns NaN for a value that is no grid frequency, such as 0 or a deviation from nominalHz. */
  private double decodeFrequencyHz(ByteBuffer frame) {
    double frequencyHz =
        hasFormat(FLOAT_FREQUENCY) ? frame.getFloat() : nominalHz + readInteger(frame) / 1e3;
    return Math.abs(frequencyHz - nominalHz) < nominalHz / 2.0 ? frequencyHz : Double.NaN;
  }

  private DataFrame.Phasor decodePhasor(ByteBuffer frame, double scale) {
    boolean isFloat = hasFormat(FLOAT_PHASORS);
    if (hasFormat(POLAR)) {
      double magnitude = isFloat ? frame.getFloat() : frame.getChar() * scale;
      double angleRadians = isFloat ? frame.getFloat() : readInteger(frame) / 1e4;
      return new DataFrame.Phasor(
          Double.isNaN(angleRadians) ? Double.NaN : magnitude, Math.toDegrees(angleRadians));
    }
    double real = isFloat ? frame.getFloat() : readInteger(frame) * scale;
    double imaginary = isFloat ? frame.getFloat() : readInteger(frame) * scale;
    // Redundant adapters on different machines must produce equal payloads.
    return new DataFrame.Phasor(
        StrictMath.hypot(real, imaginary), Math.toDegrees(StrictMath.atan2(imaginary, real)));
  }

  private boolean hasFormat(int flag) {
    return (format & flag) != 0;
  }

  private int getNumberBytes(int floatFlag) {
    return hasFormat(floatFlag) ? Float.BYTES : Short.BYTES;
  }

  /** Reads a signed 16-bit value, of which 0x8000 means absent. */
  private static double readInteger(ByteBuffer frame) {
    short value = frame.getShort();
    return value == Short.MIN_VALUE ? Double.NaN : value;
  }

  private static String readName(ByteBuffer frame) {
    byte[] name = new byte[NAME_BYTES];
    frame.get(name);
    // The standard asks for ASCII. This keeps names with other bytes distinct.
    return new String(name, StandardCharsets.ISO_8859_1).trim();
  }

  private static <T> List<T> readList(int count, Supplier<T> reader) {
    return IntStream.range(0, count).mapToObj(_ -> reader.get()).toList();
  }
}
