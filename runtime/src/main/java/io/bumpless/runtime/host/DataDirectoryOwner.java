package io.bumpless.runtime.host;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.storage.AtomicFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;

/** Binds a data directory to one node of one cluster, whose peers would trust any newer data. */
final class DataDirectoryOwner {
  private static final String FILE_NAME = "owner";

  private DataDirectoryOwner() {}

  /** Records the node of {@code credential} as the owner, or throws if another one is recorded. */
  static void claimDirectory(Path directory, Storage storage, Credential credential)
      throws IOException {
    String expected =
        "node="
            + credential.identity().name()
            + " authority_sha256="
            + credential.getAuthorityFingerprint();
    AtomicFile file = new AtomicFile(storage, FILE_NAME, FormatVersions.DIRECTORY_OWNER);
    Optional<String> owner =
        file.read().map(content -> StandardCharsets.UTF_8.decode(content).toString());
    if (owner.isEmpty()) {
      file.write(expected.getBytes(StandardCharsets.UTF_8));
    } else if (!owner.get().equals(expected)) {
      throw new IOException(
          ("the data directory %s belongs to another node or cluster: it has %s, expected %s."
                  + " Use this node's directory or an empty one. If only the cluster's certificate"
                  + " authority was replaced, delete %s")
              .formatted(directory, owner.get(), expected, directory.resolve(FILE_NAME)));
    }
  }
}
