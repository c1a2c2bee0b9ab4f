package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.protocol.ClusterFileMessage.Version;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.RevocationList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's newest cluster file and revocation list, from its own machine or from a peer. Only a
 * signed file is taken from a peer or passed on. It is thread-safe, and only its getters do not
 * block.
 */
public final class ClusterFileStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileStore.class);

  /**
   * The signed files.
   *
   * @param gatewayRevision the last revision that has added or replaced a gateway
   */
  public record Snapshot(ClusterFiles files, Version version, long gatewayRevision) {}

  private final Credential credential;
  private final FileWatcher clusterWatcher;
  private final FileWatcher revocationWatcher;
  private final @Nullable Path copyDirectory;
  private volatile Cluster cluster;
  private volatile Snapshot snapshot = new Snapshot(new ClusterFiles("", ""), new Version(0, 0), 0);
  private Consumer<Cluster> listener = _ -> {};

  /**
   * Reads the files, and logs those that are unusable.
   *
   * @param initial what the process would start with otherwise
   * @param copyDirectory keeps the files from peers across a restart, or is null
   */
  public ClusterFileStore(
      Cluster initial, Path clusterFile, Credential credential, @Nullable Path copyDirectory) {
    this.credential = credential;
    this.copyDirectory = copyDirectory;
    cluster = initial;
    clusterWatcher = new FileWatcher(clusterFile);
    revocationWatcher = new FileWatcher(credential.getRevocationFile());
    loadSignedFiles(clusterFile, credential.getRevocationFile());
    if (copyDirectory != null) {
      loadSignedFiles(
          copyDirectory.resolve(Cluster.FILE_NAME),
          copyDirectory.resolve(RevocationList.FILE_NAME));
    }
  }

  public Cluster getCluster() {
    return cluster;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** {@code newListener} takes each later revision, on the thread that has adopted it. */
  public synchronized void setListener(Consumer<Cluster> newListener) {
    listener = newListener;
  }

  /** Adopts this machine's files if they are newer. An unusable one is logged and has no effect. */
  public synchronized void reloadFiles() {
    try {
      Optional<String> text = clusterWatcher.readNewContent();
      if (text.isPresent()) {
        adoptLocalClusterFile(text.get());
      }
    } catch (IOException e) {
      LOGGER.error(
          "Keeping revision {} of the cluster file: {}", cluster.getRevision(), e.toString());
    }
    try {
      adoptRevocationList(revocationWatcher.readNewContent().orElse(""), null);
    } catch (IOException e) {
      LOGGER.debug("Not passing on this machine's revocation list", e);
    }
  }

  /** Adopts each of {@code files} that is newer, once it is durable. Throws for an invalid one. */
  public synchronized void adoptFiles(ClusterFiles files) throws IOException {
    adoptRevocationList(files.revocationList(), copyDirectory);
    adoptSignedClusterFile(files.clusterFile(), copyDirectory);
  }

  private void loadSignedFiles(Path clusterFile, Path revocationFile) {
    try {
      adoptRevocationList(readTextIfExists(revocationFile), null);
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", revocationFile, e.toString());
    }
    try {
      String text = readTextIfExists(clusterFile);
      if (credential.isSignedByAuthority(text)) {
        adoptSignedClusterFile(text, null);
      }
    } catch (IOException e) {
      LOGGER.warn("Ignoring {}: {}", clusterFile, e.toString());
    }
  }

  private void adoptLocalClusterFile(String text) throws IOException {
    Cluster candidate = ClusterFileFormat.parseText(text);
    if (candidate.getRevision() > cluster.getRevision()) {
      cluster.checkSuccessor(candidate);
      setCluster(candidate);
    }
    if (credential.isSignedByAuthority(text)) {
      adoptSignedClusterFile(text, null);
    }
  }

  private void adoptSignedClusterFile(String text, @Nullable Path directory) throws IOException {
    if (text.isEmpty()) {
      return;
    }
    if (!credential.isSignedByAuthority(text)) {
      throw new IOException("the cluster file has no signature of this cluster's authority");
    }
    Cluster signed = ClusterFileFormat.parseText(text);
    if (signed.getRevision() <= snapshot.version.revision()) {
      return;
    }
    boolean isNewer = signed.getRevision() > cluster.getRevision();
    if (isNewer) {
      cluster.checkSuccessor(signed);
    }
    writeCopy(directory, Cluster.FILE_NAME, text);
    List<Member> gateways = signed.getMembers(NodeRole.GATEWAY);
    snapshot =
        new Snapshot(
            new ClusterFiles(text, snapshot.files.revocationList()),
            new Version(signed.getRevision(), snapshot.version.revocationCount()),
            gateways.stream().mapToLong(Member::revision).max().orElse(0));
    if (isNewer) {
      setCluster(cluster.withUpdates(signed));
    }
  }

  private void adoptRevocationList(String text, @Nullable Path directory) throws IOException {
    int count = text.isEmpty() ? 0 : credential.addRevocationList(text);
    if (count > snapshot.version.revocationCount()) {
      writeCopy(directory, RevocationList.FILE_NAME, text);
      snapshot =
          new Snapshot(
              new ClusterFiles(snapshot.files.clusterFile(), text),
              new Version(snapshot.version.revision(), count),
              snapshot.gatewayRevision);
    }
  }

  private void setCluster(Cluster newCluster) {
    LOGGER.info("Adopting revision {} of the cluster file", newCluster.getRevision());
    cluster = newCluster;
    listener.accept(newCluster);
  }

  /** A client may run on a read-only file system, and needs the addresses all the same. */
  private void writeCopy(@Nullable Path directory, String name, String text) throws IOException {
    try {
      if (directory != null) {
        DurableFiles.writeFile(directory.resolve(name), text.getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      if (credential.identity().kind().isNode()) {
        throw e;
      }
      LOGGER.warn("The newer {} will be lost at a restart: {}", name, e.toString());
    }
  }

  private static String readTextIfExists(Path file) throws IOException {
    return Files.exists(file) ? Files.readString(file) : "";
  }
}
