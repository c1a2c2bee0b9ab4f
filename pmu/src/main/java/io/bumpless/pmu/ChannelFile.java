package io.bumpless.pmu;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.model.file.Document;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.model.file.Entry;
import io.bumpless.pmu.frame.StationChannels;
import io.bumpless.pmu.frame.StationChannels.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Stores a payload's layout, because a device can be reconfigured while its adapter is stopped. */
public final class ChannelFile {
  private ChannelFile() {}

  /**
   * Reads a layout, or throws an {@code InvalidFileException} that names the line and the cause.
   */
  public static List<StationChannels> readLayout(Path file) {
    Document document = Document.read(file);
    document.getRoot().checkKeys("stations");
    List<StationChannels> layout =
        document.getRoot().get("stations").getElements().stream()
            .map(ChannelFile::readStation)
            .toList();
    if (layout.isEmpty()) {
      document.getRoot().get("stations").addError("expected at least one station");
    }
    document.throwIfInvalid();
    return layout;
  }

  /** Writes {@code layout} as JSON, atomically. */
  public static void writeLayout(Path file, List<StationChannels> layout) throws IOException {
    byte[] json =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .build()
            .writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(Map.of("stations", layout));
    DurableFiles.writeFile(file, json);
  }

  private static StationChannels readStation(Entry entry) {
    entry.checkKeys("id_code", "name", "channels");
    return new StationChannels(
        entry.get("id_code").getInt(0, 0xFFFF),
        entry.get("name").getString(),
        entry.get("channels").getElements().stream().map(ChannelFile::readChannel).toList());
  }

  private static Channel readChannel(Entry entry) {
    entry.checkKeys("kind", "name", "unit");
    return new Channel(
        entry.get("kind").getEnum(StationChannels.Kind.class),
        entry.get("name").getString(),
        entry.get("unit").getInt(Integer.MIN_VALUE, Integer.MAX_VALUE, 0));
  }
}
