package io.bumpless.cli.operator;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.Network;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.protocol.api.ChangeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin of the commands that take a network file, and optionally its base. */
final class NetworkOptions {
  @Parameters(
      paramLabel = "NETWORK",
      description = "The whole desired network: a YAML or JSON file, or a directory of them.")
  private Path networkPath;

  @Option(
      names = "--base",
      paramLabel = "OLD_NETWORK",
      description = "Make only the edits from this network to NETWORK, and keep all others.")
  private @Nullable Path basePath;

  boolean hasBase() {
    return basePath != null;
  }

  Path getNetworkPath() {
    return networkPath;
  }

  /**
   * Reads and validates the files, uploads the artifacts, and adds the base to the request for the
   * network.
   */
  ChangeRequest uploadRequest(
      OperatorClient client, Function<Network, ChangeRequest> requestFactory) throws IOException {
    NetworkFile file = NetworkFile.read(networkPath);
    Map<String, byte[]> artifacts = new TreeMap<>(file.artifacts());
    Network base = null;
    if (basePath != null) {
      NetworkFile baseFile = NetworkFile.read(basePath);
      base = baseFile.network();
      // The managers compare their content with that of the running JARs.
      artifacts.putAll(baseFile.artifacts());
    }
    for (Map.Entry<String, byte[]> artifact : artifacts.entrySet()) {
      client.uploadArtifact(artifact.getKey(), artifact.getValue());
    }
    return requestFactory
        .apply(file.network())
        .withBase(base)
        .withoutUneditedEntries()
        .withDefaultSource();
  }
}
