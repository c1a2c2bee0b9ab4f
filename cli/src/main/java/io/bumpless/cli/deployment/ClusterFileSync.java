package io.bumpless.cli.deployment;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.ClusterFileMessage.Version;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Exchanges a cluster directory's signed files with the managers, which pass them on. */
public final class ClusterFileSync {
  /**
   * What an exchange has achieved.
   *
   * @param managers those that now have files at least as new as the directory's
   * @param local the version of the directory's files
   * @param newest the newest files of the directory and those managers
   */
  record Result(List<String> managers, Version local, ClusterFileStore.Snapshot newest) {}

  /** How a command that has written new files ends its output. */
  public record Publication(boolean isPublished, String description) {}

  private ClusterFileSync() {}

  /** Sends the files as the administrator. A failure is a result, because they are written. */
  public static Publication publishFiles(ClusterDirectory directory) {
    try {
      Result result =
          exchangeFiles(directory, directory.readCredential(ClusterDirectory.ADMINISTRATOR));
      return new Publication(
          true, String.join(", ", result.managers) + " will pass this on to every node.");
    } catch (IOException | ApiException e) {
      return new Publication(
          false,
          "Only the nodes that read %s know this yet. Run `bumpless cluster sync` once a manager is up; %s"
              .formatted(directory.path(), e.getMessage()));
    }
  }

  /** Changes no file of {@code directory}. Throws if no manager answers. */
  static Result exchangeFiles(ClusterDirectory directory, Credential credential)
      throws IOException {
    var store =
        new ClusterFileStore(directory.readCluster(), directory.getClusterFile(), credential, null);
    Version local = store.getSnapshot().version();
    try (var client = new OperatorClient(store.getCluster(), credential, Duration.ZERO)) {
      Map<String, ClusterFiles> filesByManager =
          client.exchangeClusterFiles(store.getSnapshot().files());
      for (ClusterFiles files : filesByManager.values()) {
        store.adoptFiles(files);
      }
      return new Result(List.copyOf(filesByManager.keySet()), local, store.getSnapshot());
    }
  }
}
