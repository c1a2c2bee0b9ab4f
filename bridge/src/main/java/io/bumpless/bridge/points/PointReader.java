package io.bumpless.bridge.points;

import io.bumpless.model.file.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads the measurements and commands of one station. */
final class PointReader {
  /** A double holds every integer up to this. */
  private static final double MAX_NUMBER = 0x1p53;

  private static final int MAX_WORD_INDEX = (1 << 20) / Long.BYTES - 1;
  private static final int MAX_FEEDBACK_TIMEOUT_MS = 600_000;
  private static final int DEFAULT_FEEDBACK_TIMEOUT_MS = 1000;

  private final Protocol protocol;

  /** The time for which a change of a measurement can go unseen. */
  private final int feedbackDelayMs;

  PointReader(Protocol protocol, int pollMs) {
    this.protocol = protocol;
    feedbackDelayMs = protocol == Protocol.MODBUS ? pollMs : 0;
  }

  MeasurementSpec readMeasurement(Entry entry) {
    Point point = readPoint(entry);
    ModbusTable table = point.table();
    boolean isInRegister = point.type() == PointType.BIT && table != null && !table.hasBits();
    checkKeys(entry, isInRegister ? List.of("bit") : List.of());
    return new MeasurementSpec(
        entry.get("name").getString(""),
        point,
        isInRegister ? entry.get("bit").getInt(0, Short.SIZE - 1) : 0);
  }

  CommandSpec readCommand(Entry entry, List<MeasurementSpec> measurements) {
    Point point = readPoint(entry);
    ModbusTable table = point.table();
    if (table != null && !table.isWritable()) {
      entry.get("table").addError("the table is read-only; expected coil or holding_register");
    } else if (table == ModbusTable.HOLDING_REGISTER && point.type() == PointType.BIT) {
      entry.get("type").addError("a command writes whole registers, not a bit");
    }
    boolean isTrigger = entry.get("when").isPresent() || point.type().isSwitch();
    List<String> keys =
        new ArrayList<>(
            List.of(
                "index", "encoding", "feedback", "tolerance", "feedback_timeout_ms", "catch_up"));
    keys.addAll(isTrigger ? List.of("when", "write", "expect") : List.of("when", "min", "max"));
    keys.addAll(protocol == Protocol.IEC104 ? List.of("select", "qualifier") : List.of());
    checkKeys(entry, keys);
    CommandSpec.Encoding encoding =
        entry
            .get("encoding")
            .getEnum(isTrigger ? CommandSpec.Encoding.LONG : CommandSpec.Encoding.DOUBLE);
    int feedbackIndex = findFeedback(entry.get("feedback"), measurements);
    CommandSpec.Rule rule =
        isTrigger ? readTrigger(entry, point, encoding) : readSetPoint(entry, point);
    if (rule instanceof CommandSpec.Trigger trigger && feedbackIndex >= 0) {
      checkRange(
          entry.get("expect"), trigger.expectedFeedback(), measurements.get(feedbackIndex).point());
    }
    return new CommandSpec(
        entry.get("name").getString(""),
        point,
        entry.get("index").getInt(0, MAX_WORD_INDEX, 0),
        encoding,
        rule,
        feedbackIndex,
        entry.get("tolerance").getDouble(0, MAX_NUMBER, 0),
        entry
            .get("feedback_timeout_ms")
            .getInt(
                2 * feedbackDelayMs + 1,
                2 * feedbackDelayMs + MAX_FEEDBACK_TIMEOUT_MS,
                2 * feedbackDelayMs + DEFAULT_FEEDBACK_TIMEOUT_MS),
        entry.get("select").getBoolean(protocol == Protocol.IEC104),
        entry.get("qualifier").getInt(0, point.type().isSwitch() ? 31 : 127, 0),
        entry.get("catch_up").getBoolean(false));
  }

  private void checkKeys(Entry entry, List<String> ownKeys) {
    entry.checkKeys(
        Stream.of(
                List.of("name", "address", "type", "scale", "offset"),
                protocol == Protocol.MODBUS ? List.of("table") : List.<String>of(),
                ownKeys)
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private Point readPoint(Entry entry) {
    ModbusTable table =
        protocol == Protocol.MODBUS ? entry.get("table").getEnum(ModbusTable.class) : null;
    boolean hasBits = table != null && table.hasBits() && entry.get("table").isWellFormed();
    List<PointType> types =
        Stream.of(PointType.values())
            .filter(type -> hasBits ? type == PointType.BIT : type.belongsTo(protocol))
            .toList();
    PointType type =
        table != null && table.hasBits() && !entry.get("type").isPresent()
            ? PointType.BIT
            : entry.get("type").getChoice(types);
    double scale = entry.get("scale").getDouble(-MAX_NUMBER, MAX_NUMBER, 1);
    if (scale == 0) {
      entry.get("scale").addError("the value is 0; expected another number");
    }
    int maxAddress = protocol.maxPointAddress + 1 - (table == null ? 1 : type.getAddressCount());
    return new Point(
        table,
        entry.get("address").getInt(protocol.getMinAddress(), maxAddress),
        type,
        scale,
        entry.get("offset").getDouble(-MAX_NUMBER, MAX_NUMBER, 0));
  }

  private static CommandSpec.Rule readTrigger(
      Entry entry, Point point, CommandSpec.Encoding encoding) {
    double when =
        encoding == CommandSpec.Encoding.LONG
            ? (double) entry.get("when").getLong(1 - (1L << 53), (1L << 53) - 1)
            : readNumber(entry.get("when"));
    double value = readNumber(entry.get("write"));
    checkRange(entry.get("write"), value, point);
    return new CommandSpec.Trigger(when, value, readNumber(entry.get("expect")));
  }

  private static CommandSpec.Rule readSetPoint(Entry entry, Point point) {
    double min = readNumber(entry.get("min"));
    double max = entry.get("max").getDouble(min, MAX_NUMBER);
    checkRange(entry.get("min"), min, point);
    checkRange(entry.get("max"), max, point);
    return new CommandSpec.SetPoint(min, max);
  }

  private static double readNumber(Entry entry) {
    return entry.getDouble(-MAX_NUMBER, MAX_NUMBER);
  }

  private static void checkRange(Entry entry, double value, Point point) {
    double raw = point.convertToRaw(value);
    boolean isInexactState = point.type().isSwitch() && point.convertFromRaw(raw) != value;
    if (entry.isWellFormed() && (Double.isNaN(raw) || isInexactState)) {
      entry.addError(
          "a point of type %s with scale %s and offset %s cannot have the value %s"
              .formatted(point.type().getKeyword(), point.scale(), point.offset(), value));
    }
  }

  /** Returns -1 after an error. */
  private static int findFeedback(Entry entry, List<MeasurementSpec> measurements) {
    String name = entry.getString();
    int index = measurements.stream().map(MeasurementSpec::name).toList().indexOf(name);
    if (index < 0 && entry.isWellFormed()) {
      entry.addError("the station has no measurement \"" + name + "\"");
    }
    return index;
  }
}
