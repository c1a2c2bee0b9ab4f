package io.bumpless.runtime.host;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.storage.AtomicFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** Binds a data directory to one node of one cluster, whose peers would trust any newer data. */
public final class DataDirectoryOwner {
  private static final String FILE_NAME = "owner";

  /** What the releases without {@link #FILE_NAME} stored. A mount point also has other files. */
  private static final Pattern DATA_FILE_NAME =
      Pattern.compile("raft(\\.replaced)?|assignment|(seal|results|checkpoint)-.*");

  private DataDirectoryOwner() {}

  /** Records the node of {@code credential} as the owner, or throws if the data is another's. */
  static void claimDirectory(
      Path directory, Storage storage, Cluster cluster, Credential credential) throws IOException {
    String expected =
        "node="
            + credential.identity().name()
            + " authority_sha256="
            + credential.getAuthorityFingerprint();
    AtomicFile file = new AtomicFile(storage, FILE_NAME, FormatVersions.DIRECTORY_OWNER);
    Optional<String> owner =
        file.read().map(content -> StandardCharsets.UTF_8.decode(content).toString());
    if (owner.isEmpty()) {
      // Every node of a cluster whose file has a fingerprint writes the owner before any data.
      if (!cluster.authorityFingerprint().isEmpty()
          && !storage.list(FILE_NAME).contains(FILE_NAME)
          && storage.list("").stream().anyMatch(DATA_FILE_NAME.asMatchPredicate())) {
        throw createMismatchException(directory, "the data of an earlier release", expected);
      }
      file.write(expected.getBytes(StandardCharsets.UTF_8));
    } else if (!owner.get().equals(expected)) {
      throw createMismatchException(directory, owner.get(), expected);
    }
  }

  /**
   * Stops a node whose data of an earlier release has turned out to be another cluster's. It
   * withdraws its claim, so that the directory still opens in that cluster.
   */
  public static void refuseDirectory(Environment environment, Path directory, String evidence) {
    environment
        .scheduler()
        .execute(
            Scheduler.Executor.CONTROL,
            () -> environment.storage().delete(FILE_NAME),
            () -> {
              throw new IllegalStateException(
                  "the data directory %s belongs to another node or cluster: %s. Use this node's directory or an empty one"
                      .formatted(directory, evidence));
            });
  }

  private static IOException createMismatchException(
      Path directory, String actual, String expected) {
    return new IOException(
        ("the data directory %s belongs to another node or cluster: it has %s, expected %s."
                + " Use this node's directory or an empty one. If only the cluster's certificate"
                + " authority was replaced, make %s an empty file")
            .formatted(directory, actual, expected, directory.resolve(FILE_NAME)));
  }
}
