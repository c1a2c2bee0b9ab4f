package io.bumpless.rig.scenario;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.file.Document;
import io.bumpless.model.file.Entry;
import io.bumpless.model.file.InvalidFileException;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.node.launch.ClusterSize;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the network files of a scenario. They share equal parts, so hundreds take little memory.
 */
final class ChangeFileReader {
  private final Document document;
  private final Map<ComponentSpec, ComponentSpec> components = new HashMap<>();
  private final Map<SubstationSpec, SubstationSpec> substations = new HashMap<>();
  private final Map<String, byte[]> artifacts = new HashMap<>();

  ChangeFileReader(Document document) {
    this.document = document;
  }

  /** Reads the initial network, and adds its errors to the scenario's. */
  Action.Content readInitial(Entry entry, ClusterSize cluster) {
    Optional<Path> file = findFile(entry);
    try {
      if (file.isPresent()) {
        NetworkFile content = NetworkFile.read(file.get());
        document.addErrors(ComponentTypeChecker.findErrors(file.get(), content));
        checkNodes(file.get(), content.network(), Set.copyOf(cluster.getNames(NodeRole.WORKER)));
        return shareParts(content);
      }
    } catch (InvalidFileException e) {
      document.addErrors(e.getErrors());
    }
    return new Action.Content.Malformed("the initial network is invalid");
  }

  /** Reads a change unchecked, because a scenario may test that it is refused. */
  Action.Content readChange(Entry entry) {
    try {
      return findFile(entry)
          .map(NetworkFile::parse)
          .<Action.Content>map(this::shareParts)
          .orElse(new Action.Content.Malformed("no such file"));
    } catch (InvalidFileException e) {
      return new Action.Content.Malformed(String.valueOf(e.getMessage()));
    }
  }

  /** Reads the base of a change, or adds its errors to the scenario's and returns null. */
  @Nullable Network readBase(Entry entry) {
    try {
      return findFile(entry)
          .map(NetworkFile::parse)
          .map(content -> shareParts(content).network())
          .orElse(null);
    } catch (InvalidFileException e) {
      document.addErrors(e.getErrors());
      return null;
    }
  }

  /** Returns the existing file that {@code entry} names, or adds an error. */
  static Optional<Path> findFile(Entry entry) {
    Optional<Path> file = entry.getPath();
    if (file.isPresent() && !Files.exists(file.get())) {
      entry.addError("no such file: " + file.get());
      return Optional.empty();
    }
    return file;
  }

  private void checkNodes(Path file, Network network, Set<String> workers) {
    for (ComponentSpec component : network.components()) {
      document.addErrors(
          component.nodes().stream()
              .filter(node -> !workers.contains(node))
              .map(
                  node ->
                      "%s: components[%s].nodes: the cluster has no worker %s"
                          .formatted(file, component.name(), node))
              .toList());
    }
  }

  private Action.Content.Parsed shareParts(NetworkFile content) {
    Network network = content.network();
    Map<String, byte[]> sharedArtifacts = new TreeMap<>(content.artifacts());
    sharedArtifacts.replaceAll((sha256, jar) -> artifacts.computeIfAbsent(sha256, _ -> jar));
    return new Action.Content.Parsed(
        new Network(
            network.timing(),
            internAll(network.substations(), substations),
            internAll(network.components(), components),
            network.signals()),
        sharedArtifacts);
  }

  private static <T> List<T> internAll(List<T> values, Map<T, T> pool) {
    return values.stream().map(value -> pool.computeIfAbsent(value, Function.identity())).toList();
  }
}
