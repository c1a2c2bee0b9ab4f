package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the newer revisions of a cluster file. An unusable file is logged and has no effect. */
public final class ClusterFileWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileWatcher.class);

  private final Path file;
  private Cluster current;
  private byte[] previousContent = new byte[0];
  private boolean isParsed;

  public ClusterFileWatcher(Path file, Cluster initial) {
    this.file = file;
    this.current = initial;
  }

  /**
   * Reads the file, which blocks. Content counts only once two successive calls have read it, so
   * that a partial copy is not adopted.
   */
  public Optional<Cluster> readNewerRevision() {
    try {
      byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      if (!Arrays.equals(content, previousContent)) {
        previousContent = content;
        isParsed = false;
      } else if (!isParsed) {
        isParsed = true;
        return adoptIfNewer(Cluster.readFile(file));
      }
    } catch (IOException e) {
      LOGGER.error(
          "Keeping revision {} of the cluster file: {}", current.getRevision(), e.toString());
    }
    return Optional.empty();
  }

  private Optional<Cluster> adoptIfNewer(Cluster candidate) throws IOException {
    if (candidate.getRevision() <= current.getRevision()) {
      return Optional.empty();
    }
    for (NodeRole role : NodeRole.values()) {
      List<String> oldNames = current.getTopology().getNames(role);
      List<String> newNames = candidate.getTopology().getNames(role);
      if (!newNames.containsAll(oldNames)
          || (role == NodeRole.MANAGER && newNames.size() != oldNames.size())) {
        throw new IOException(
            "the nodes with role=%s cannot change from %s to %s"
                .formatted(role, oldNames, newNames));
      }
    }
    LOGGER.info("Adopting revision {} of the cluster file", candidate.getRevision());
    current = candidate;
    return Optional.of(candidate);
  }
}
