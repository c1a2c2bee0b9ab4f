package io.bumpless.model.file;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.representer.StandardRepresenter;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/**
 * Writes a network as YAML that reads back as an equal network. Values that equal their default are
 * left out.
 */
public final class NetworkWriter {
  private static final String FILE_NAME = "network.yaml";

  private NetworkWriter() {}

  /**
   * Writes the network file and its JARs to {@code directory}, and returns the file. It overwrites
   * nothing.
   */
  public static Path writeDirectory(NetworkFile content, Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    for (Map.Entry<String, byte[]> jar : content.artifacts().entrySet()) {
      DurableFiles.syncPath(
          Files.write(
              directory.resolve(getJarName(jar.getKey())),
              jar.getValue(),
              StandardOpenOption.CREATE_NEW));
    }
    DumpSettings settings =
        DumpSettings.builder()
            .setSchema(new CoreSchema())
            .setSplitLines(false)
            .setDereferenceAliases(true)
            .build();
    Path file =
        Files.writeString(
            directory.resolve(FILE_NAME),
            new Dump(settings, new QuotingRepresenter(settings))
                .dumpToString(convertNetwork(content.network())),
            StandardOpenOption.CREATE_NEW);
    DurableFiles.syncPath(file);
    DurableFiles.syncPath(directory);
    return file;
  }

  private static Map<String, Object> convertNetwork(Network network) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("rate_hz", network.timing().rateHz());
    fields.put("deadline_ms", network.timing().deadlineUs() / 1000.0);
    fields.put("input_wait_ms", network.timing().inputWaitUs() / 1000.0);
    putUnlessDefault(
        fields,
        "recovery_time_s",
        network.timing().recoveryTimeS(),
        Timing.DEFAULT_RECOVERY_TIME_S);
    fields.put(
        "substations",
        network.substations().stream().map(NetworkWriter::convertSubstation).toList());
    putUnlessDefault(
        fields,
        "signals",
        network.signals().stream().map(NetworkWriter::convertSignal).toList(),
        List.of());
    fields.put(
        "components", network.components().stream().map(NetworkWriter::convertComponent).toList());
    return fields;
  }

  private static Map<String, Object> convertSubstation(SubstationSpec substation) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", substation.name());
    fields.put("command_from", substation.commandFrom());
    if (substation.group() != null) {
      fields.put("group", substation.group());
    }
    return fields;
  }

  private static Map<String, Object> convertSignal(SignalSpec signal) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", signal.name());
    fields.put("type", signal.type().name().toLowerCase(Locale.ROOT));
    putUnlessDefault(fields, "length", signal.length(), 1);
    fields.compute("min", (_, _) -> signal.min());
    fields.compute("max", (_, _) -> signal.max());
    putUnlessDefault(fields, "senders", signal.senders(), List.of());
    return fields;
  }

  private static Map<String, Object> convertComponent(ComponentSpec component) {
    ComponentDefinition definition = component.definition();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", definition.name());
    fields.put("type", definition.type());
    if (definition.artifactSha256() != null) {
      fields.put("artifact", getJarName(definition.artifactSha256()));
    }
    fields.put("version", definition.version());
    fields.put("inputs", definition.inputs());
    putUnlessDefault(fields, "delayed_inputs", definition.delayedInputs(), List.of());
    fields.put("wcet_us", definition.wcetUs());
    StepRate rate = definition.rate();
    putUnlessDefault(fields, "period_ticks", rate.periodTicks(), 1);
    putUnlessDefault(fields, "phase_ticks", rate.phaseTicks(), 0);
    putUnlessDefault(fields, "latency_ticks", rate.latencyTicks(), rate.periodTicks());
    putUnlessDefault(fields, "replicas", component.replicas(), NetworkReader.DEFAULT_REPLICAS);
    putUnlessDefault(fields, "nodes", component.nodes(), List.of());
    putUnlessDefault(fields, "params", definition.params(), Map.of());
    putUnlessDefault(
        fields,
        "on_failed_input",
        definition.onFailedInput().name().toLowerCase(Locale.ROOT),
        "fail");
    putUnlessDefault(fields, "step_when_absent", definition.stepWhenAbsent(), false);
    return fields;
  }

  private static void putUnlessDefault(
      Map<String, Object> fields, String key, Object value, Object defaultValue) {
    if (!value.equals(defaultValue)) {
      fields.put(key, value);
    }
  }

  private static String getJarName(String sha256) {
    return sha256 + ".jar";
  }

  /** Quotes the texts that would read back as a merge key, or with other line breaks. */
  private static final class QuotingRepresenter extends StandardRepresenter {
    QuotingRepresenter(DumpSettings settings) {
      super(settings);
    }

    @Override
    protected Node representScalar(Tag tag, String value, ScalarStyle style) {
      boolean needsQuotes =
          value.equals("<<")
              || value
                  .chars()
                  .anyMatch(character -> "\u0085\u2028\u2029\r".indexOf(character) >= 0);
      return super.representScalar(tag, value, needsQuotes ? ScalarStyle.DOUBLE_QUOTED : style);
    }
  }
}
