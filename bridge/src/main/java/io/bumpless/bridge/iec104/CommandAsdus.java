package io.bumpless.bridge.iec104;

import io.bumpless.bridge.control.DeviceRequest;
import io.bumpless.bridge.points.CommandSpec;
import io.bumpless.bridge.points.PointType;
import io.bumpless.bridge.points.StationSpec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Encodes the requests of a controlling station, and recognizes their confirmations. */
final class CommandAsdus {
  private static final int SELECT_FLAG = 0x80;
  private static final int STATION_INTERROGATION = 20;

  /** The type of each command with a time tag is this much above the one without. */
  private static final int TIME_TAG_TYPE_OFFSET = 13;

  private static final int MAX_ELEMENT_BYTES = Float.BYTES + 1 + Asdu.TIME_BYTES;

  private CommandAsdus() {}

  static Asdu createInterrogation(StationSpec station) {
    return Asdu.ofObject(
        Asdu.INTERROGATION_TYPE,
        Asdu.ACTIVATION,
        station.address(),
        0,
        new byte[] {STATION_INTERROGATION});
  }

  static Asdu createCommand(StationSpec station, DeviceRequest request, long unixUs) {
    CommandSpec command = request.command();
    double value = request.rawValue();
    int selectFlag = request.phase() == DeviceRequest.Phase.EXECUTE ? 0 : SELECT_FLAG;
    byte qualifier = (byte) (selectFlag | command.qualifier());
    ByteBuffer element = ByteBuffer.allocate(MAX_ELEMENT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    PointType type = command.point().type();
    switch (type) {
      case SINGLE_POINT ->
          element.put((byte) (selectFlag | command.qualifier() << 2 | (int) value));
      case DOUBLE_POINT ->
          element.put((byte) (selectFlag | command.qualifier() << 2 | (1 + (int) value)));
      case NORMALIZED ->
          element.putShort((short) (value * PointType.NORMALIZED_UNIT)).put(qualifier);
      case SCALED -> element.putShort((short) value).put(qualifier);
      default -> element.putFloat((float) value).put(qualifier);
    }
    if (station.hasTimeTags()) {
      writeTime(element, unixUs);
    }
    return Asdu.ofObject(
        getTypeId(type) + (station.hasTimeTags() ? TIME_TAG_TYPE_OFFSET : 0),
        request.phase() == DeviceRequest.Phase.DESELECT ? Asdu.DEACTIVATION : Asdu.ACTIVATION,
        station.address(),
        command.point().address(),
        Arrays.copyOf(element.array(), element.position()));
  }

  /** A station mirrors a command with another cause. The time tag may be its own. */
  static boolean isResponse(Asdu response, Asdu command, StationSpec station) {
    int mirroredBytes = command.objects().limit() - (station.hasTimeTags() ? Asdu.TIME_BYTES : 0);
    int expectedCause =
        command.getCause() == Asdu.ACTIVATION
            ? Asdu.ACTIVATION_CONFIRMATION
            : Asdu.DEACTIVATION_CONFIRMATION;
    boolean isUnknown =
        response.getCause() > Asdu.ACTIVATION_TERMINATION && response.findRefusal() != null;
    return response.typeId() == command.typeId()
        && (response.getCause() == expectedCause || isUnknown)
        && response.objects().limit() == command.objects().limit()
        && response
            .objects()
            .slice(0, mirroredBytes)
            .equals(command.objects().slice(0, mirroredBytes));
  }

  private static int getTypeId(PointType type) {
    return switch (type) {
      case SINGLE_POINT -> 45;
      case DOUBLE_POINT -> 46;
      case NORMALIZED -> 48;
      case SCALED -> 49;
      case FLOAT -> 50;
      default -> throw new IllegalArgumentException("type=" + type + " has no command");
    };
  }

  /** Writes CP56Time2a, in UTC and without the optional day of the week. */
  private static void writeTime(ByteBuffer element, long unixUs) {
    long unixMs = TimeUnit.MICROSECONDS.toMillis(unixUs);
    LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochMilli(unixMs), ZoneOffset.UTC);
    element
        .putChar((char) (unixMs % TimeUnit.MINUTES.toMillis(1)))
        .put((byte) time.getMinute())
        .put((byte) time.getHour())
        .put((byte) time.getDayOfMonth())
        .put((byte) time.getMonthValue())
        .put((byte) (time.getYear() % 100));
  }
}
