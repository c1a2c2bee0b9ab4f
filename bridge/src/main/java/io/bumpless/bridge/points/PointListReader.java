package io.bumpless.bridge.points;

import io.bumpless.model.file.Document;
import io.bumpless.model.file.Entry;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.SubstationRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a point list, which docs/bridge.md describes. */
public final class PointListReader {
  /** The last value of an input identifies the bridge. */
  private static final int MAX_MEASUREMENT_COUNT =
      SubstationRequest.MAX_INPUT_BYTES / Double.BYTES - 1;

  private static final int MAX_COMMAND_COUNT = 1000;
  private static final int MAX_TIMEOUT_MS = 60_000;
  private static final int MAX_POLL_MS = 3_600_000;

  /** An address of a device, which several stations may share. */
  private record Target(
      String host, int port, int stationAddress, @Nullable ModbusTable table, int address) {}

  private record Writer(String station, CommandSpec command) {}

  private final Map<Target, List<Writer>> writersByTarget = new HashMap<>();

  private PointListReader() {}

  /** Reads {@code file}, or throws an {@code InvalidFileException} that names each wrong entry. */
  public static PointList readFile(Path file) {
    Document document = Document.read(file);
    Entry root = document.getRoot();
    root.checkKeys("rate_hz", "stations");
    int rateHz = root.get("rate_hz").getInt(1, NetworkLimits.MAX_RATE_HZ);
    List<Entry> entries =
        readNamedEntries(root.get("stations"), 1, SubstationRequest.MAX_SUBSTATION_COUNT);
    List<StationSpec> stations =
        entries.stream().flatMap(entry -> readStation(entry).stream()).toList();
    // The next check would report the placeholders of wrong values.
    document.throwIfInvalid();
    PointListReader reader = new PointListReader();
    for (int index = 0; index < stations.size(); index++) {
      reader.checkWriters(stations.get(index), entries.get(index).get("commands").getElements());
    }
    document.throwIfInvalid();
    return new PointList(rateHz, stations);
  }

  /** Returns nothing if the protocol is wrong, because the other keys depend on it. */
  private static Optional<StationSpec> readStation(Entry entry) {
    Protocol protocol = entry.get("protocol").getEnum(Protocol.class);
    if (!entry.get("protocol").isWellFormed()) {
      return Optional.empty();
    }
    entry.checkKeys(
        "name",
        "protocol",
        "host",
        "port",
        "address",
        "timeout_ms",
        "poll_ms",
        protocol == Protocol.MODBUS ? "low_word_first" : "time_tags",
        "measurements",
        "commands");
    int pollMs = entry.get("poll_ms").getInt(1, MAX_POLL_MS, protocol.defaultPollMs);
    PointReader points = new PointReader(protocol, pollMs);
    List<MeasurementSpec> measurements =
        readNamedEntries(entry.get("measurements"), 1, MAX_MEASUREMENT_COUNT).stream()
            .map(points::readMeasurement)
            .toList();
    return Optional.of(
        new StationSpec(
            entry.get("name").getString(""),
            protocol,
            readText(entry.get("host"), "[\\w.:%-]{1,253}", "a host name or an IP address"),
            entry.get("port").getInt(1, 0xFFFF, protocol.defaultPort),
            entry.get("address").getInt(protocol.getMinAddress(), protocol.maxStationAddress),
            entry.get("timeout_ms").getInt(10, MAX_TIMEOUT_MS, 1000),
            pollMs,
            entry.get("low_word_first").getBoolean(false),
            entry.get("time_tags").getBoolean(false),
            measurements,
            readNamedEntries(entry.get("commands"), 0, MAX_COMMAND_COUNT).stream()
                .map(command -> points.readCommand(command, measurements))
                .toList()));
  }

  private static List<Entry> readNamedEntries(Entry list, int minCount, int maxCount) {
    List<Entry> entries = list.getElements();
    if (list.isWellFormed() && (entries.size() < minCount || entries.size() > maxCount)) {
      list.addError(
          "the list has %d entries; expected %d to %d"
              .formatted(entries.size(), minCount, maxCount));
    }
    Set<String> names = new HashSet<>();
    for (Entry entry : entries) {
      String name =
          readText(
              entry.get("name"),
              "\\P{Cc}{1," + NetworkLimits.MAX_NAME_LENGTH + "}",
              "1 to " + NetworkLimits.MAX_NAME_LENGTH + " printable characters");
      if (!name.isEmpty() && !names.add(name)) {
        entry.get("name").addError("an earlier entry has this name");
      }
    }
    return entries;
  }

  private static String readText(Entry entry, String pattern, String expected) {
    String text = entry.getString();
    if (entry.isWellFormed() && !text.matches(pattern)) {
      entry.addError("expected " + expected);
    }
    return text;
  }

  private void checkWriters(StationSpec station, List<Entry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      Writer writer = new Writer(station.name(), station.commands().get(index));
      Point point = writer.command.point();
      for (int address = point.address(); address < point.getEndAddress(); address++) {
        List<Writer> others =
            writersByTarget.computeIfAbsent(
                new Target(
                    station.host(), station.port(), station.address(), point.table(), address),
                _ -> new ArrayList<>());
        others.stream()
            .filter(other -> !areExclusive(writer, other))
            .findFirst()
            .ifPresent(
                other ->
                    entry.addError(
                        "command %s of %s writes this address too; commands may share one only if they have the same station and index, and another when"
                            .formatted(other.command.name(), other.station)));
        others.add(writer);
      }
    }
  }

  private static boolean areExclusive(Writer first, Writer second) {
    return first.station.equals(second.station)
        && first.command.wordIndex() == second.command.wordIndex()
        && first.command.encoding() == second.command.encoding()
        && first.command.rule() instanceof CommandSpec.Trigger firstTrigger
        && second.command.rule() instanceof CommandSpec.Trigger secondTrigger
        && firstTrigger.when() != secondTrigger.when();
  }
}
