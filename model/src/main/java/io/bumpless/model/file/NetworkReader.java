package io.bumpless.model.file;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentDefinition.FailedInputPolicy;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.validation.NetworkError;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.model.validation.NetworkValidator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps the entries of a network's files to a {@link Network}. */
final class NetworkReader {
  static final int DEFAULT_REPLICAS = 3;
  private static final double MICROSECONDS_PER_MILLISECOND = 1000;

  private static final List<String> SETTING_KEYS =
      List.of("rate_hz", "deadline_ms", "input_wait_ms", "recovery_time_s", "replicas");

  private final List<Document> documents;
  private final Map<Path, String> hashesByPath = new HashMap<>();
  private final Map<String, byte[]> artifacts = new TreeMap<>();

  NetworkReader(Path path) {
    documents = NetworkDirectory.readDocuments(path);
  }

  NetworkFile readNetwork(boolean isValidated) {
    Document settings =
        documents.stream()
            .filter(document -> document.getRoot().get("rate_hz").isPresent())
            .findFirst()
            .orElse(documents.getFirst());
    documents.forEach(document -> checkRootKeys(document, settings));
    Entry root = settings.getRoot();
    Timing timing =
        new Timing(
            root.get("rate_hz").getInt(1, NetworkLimits.MAX_RATE_HZ),
            readDurationUs(root.get("deadline_ms"), 1),
            readDurationUs(root.get("input_wait_ms"), 0),
            root.get("recovery_time_s")
                .getInt(1, NetworkLimits.MAX_RECOVERY_TIME_S, Timing.DEFAULT_RECOVERY_TIME_S));
    int replicas = root.get("replicas").getInt(1, NetworkLimits.MAX_REPLICAS, DEFAULT_REPLICAS);
    List<Entry> substations = readRequiredList(root, "substations");
    List<Entry> components = readRequiredList(root, "components");
    List<Entry> signals =
        documents.stream()
            .flatMap(document -> document.getRoot().get("signals").getElements().stream())
            .toList();
    Network network =
        new Network(
            timing,
            substations.stream().map(NetworkReader::readSubstation).toList(),
            components.stream().map(entry -> readComponent(entry, replicas)).toList(),
            signals.stream().map(NetworkReader::readSignal).toList());
    if (isValidated) {
      for (NetworkError error : NetworkValidator.findErrors(network)) {
        Entry entry =
            switch (error.section()) {
              case NETWORK -> root;
              case SUBSTATIONS -> substations.get(error.index());
              case COMPONENTS -> components.get(error.index());
              case SIGNALS -> signals.get(error.index());
            };
        entry.get(error.key()).addErrorIfWellFormed(error.cause());
      }
    }
    documents.stream()
        .filter(document -> document != settings)
        .forEach(document -> settings.addErrors(document.getErrors()));
    settings.throwIfInvalid();
    return new NetworkFile(network, artifacts);
  }

  private static void checkRootKeys(Document document, Document settings) {
    Entry root = document.getRoot();
    root.checkKeys(
        Stream.concat(SETTING_KEYS.stream(), Stream.of("substations", "components", "signals"))
            .toArray(String[]::new));
    for (String key : SETTING_KEYS) {
      if (document != settings && root.get(key).isPresent()) {
        root.get(key)
            .addError("this applies to the whole network; set it only in " + settings.getFile());
      }
    }
  }

  /** A forgotten list must not read as a request to remove everything. */
  private List<Entry> readRequiredList(Entry settings, String key) {
    List<Entry> lists =
        documents.stream()
            .map(Document::getRoot)
            .filter(root -> root.getKeys().contains(key))
            .map(root -> root.get(key))
            .toList();
    for (Entry list : lists.isEmpty() ? List.of(settings.get(key)) : lists) {
      if (!list.isPresent()) {
        list.addError("the value is missing; expected a list, or [] for none");
      }
    }
    return lists.stream().flatMap(list -> list.getElements().stream()).toList();
  }

  private static long readDurationUs(Entry entry, double minMs) {
    double maxMs = NetworkLimits.MAX_DURATION_US / MICROSECONDS_PER_MILLISECOND;
    return Math.round(entry.getDouble(minMs, maxMs) * MICROSECONDS_PER_MILLISECOND);
  }

  private static SubstationSpec readSubstation(Entry entry) {
    entry.checkKeys("name", "command_from", "group");
    Entry group = entry.get("group");
    return new SubstationSpec(
        entry.get("name").getString(),
        entry.get("command_from").getString(),
        group.isPresent() ? group.getString() : null);
  }

  private static SignalSpec readSignal(Entry entry) {
    entry.checkKeys("name", "type", "length", "min", "max", "senders");
    return new SignalSpec(
        entry.get("name").getString(),
        entry.get("type").getEnum(SignalSpec.Type.NUMBER),
        entry.get("length").getInt(1, NetworkLimits.MAX_SIGNAL_LENGTH, 1),
        readBound(entry.get("min")),
        readBound(entry.get("max")),
        entry.get("senders").getStrings());
  }

  private static @Nullable Double readBound(Entry entry) {
    return entry.isPresent() ? entry.getDouble(-Double.MAX_VALUE, Double.MAX_VALUE) : null;
  }

  private ComponentSpec readComponent(Entry entry, int defaultReplicas) {
    entry.checkKeys(
        "name",
        "type",
        "artifact",
        "version",
        "inputs",
        "delayed_inputs",
        "wcet_us",
        "replicas",
        "nodes",
        "params",
        "on_failed_input",
        "step_when_absent",
        "period_ticks",
        "phase_ticks",
        "latency_ticks");
    SortedMap<String, String> params = new TreeMap<>();
    for (String key : entry.get("params").getKeys()) {
      params.put(key, entry.get("params").get(key).getTextOrJson());
    }
    ComponentDefinition definition =
        new ComponentDefinition(
                entry.get("name").getString(),
                entry.get("type").getString(),
                readArtifact(entry.get("artifact")),
                entry.get("version").getString(),
                entry.get("inputs").getStrings(),
                entry.get("delayed_inputs").getStrings(),
                entry.get("wcet_us").getLong(1, NetworkLimits.MAX_DURATION_US),
                Collections.unmodifiableSortedMap(params),
                entry.get("on_failed_input").getEnum(FailedInputPolicy.FAIL),
                entry.get("step_when_absent").getBoolean(false))
            .withRate(readRate(entry));
    int replicas = entry.get("replicas").getInt(1, NetworkLimits.MAX_REPLICAS, defaultReplicas);
    return new ComponentSpec(definition, replicas, entry.get("nodes").getStrings());
  }

  private static StepRate readRate(Entry entry) {
    int maxTicks = NetworkLimits.MAX_PERIOD_TICKS;
    int periodTicks = entry.get("period_ticks").getInt(1, maxTicks, 1);
    StepRate rate =
        new StepRate(
            periodTicks,
            entry.get("phase_ticks").getInt(0, maxTicks, 0),
            entry.get("latency_ticks").getInt(1, maxTicks, periodTicks));
    return rate.equals(StepRate.EVERY_TICK) ? StepRate.EVERY_TICK : rate;
  }

  private @Nullable String readArtifact(Entry entry) {
    Path path = entry.isPresent() ? entry.getPath().orElse(null) : null;
    if (path != null && !hashesByPath.containsKey(path)) {
      try {
        byte[] jar = Document.readBytes(path, NetworkLimits.MAX_ARTIFACT_BYTES);
        String sha256 = Sha256.computeHex(jar);
        hashesByPath.put(path, sha256);
        artifacts.put(sha256, jar);
      } catch (IOException e) {
        entry.addError("cannot read " + path + ": " + e.getMessage());
      }
    }
    return hashesByPath.get(path);
  }
}
