package io.bumpless.runtime.cluster;

import io.bumpless.protocol.ClusterFileMessage;
import io.bumpless.protocol.ClusterFileMessage.Version;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.ManagerPeerMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.runtime.Environment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ClusterFileStore} as new as its peers'. A node compares versions with each manager
 * that it hears from, and a client with each gateway, so this needs no leader and opens no
 * connection (journal/cluster-file-distribution.md). It is confined to the event loop.
 */
public final class ClusterFileExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileExchange.class);
  private static final long NODE_INTERVAL_NS = 1_000_000_000;
  private static final long CLIENT_INTERVAL_NS = 5_000_000_000L;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private record CompressedFiles(ClusterFiles source, byte[] clusterFile, byte[] revocationList) {}

  private static final byte[] NO_FILE = compressText("");

  private final Environment environment;
  private final ClusterFileStore store;
  private final Executor blockingExecutor;
  private final Map<String, Long> nextComparisonNsByPeer = new HashMap<>();
  private CompressedFiles compressed =
      new CompressedFiles(new ClusterFiles("", ""), NO_FILE, NO_FILE);

  /** {@code blockingExecutor} verifies and stores the received files. */
  public ClusterFileExchange(
      Environment environment, ClusterFileStore store, Executor blockingExecutor) {
    this.environment = environment;
    this.store = store;
    this.blockingExecutor = blockingExecutor;
  }

  /** Takes each message that this process receives. Returns false if the role must get it too. */
  public boolean handleMessage(String sender, Message message) {
    if (message instanceof ClusterFileMessage own) {
      handleOwnMessage(sender, own);
      return true;
    }
    if (message instanceof SubstationReply) {
      if (startComparisonIfDue(sender, CLIENT_INTERVAL_NS)) {
        sendMessage(sender, new ClusterFileMessage.Request(getVersion()));
      }
    } else if (isFromManager(message) && startComparisonIfDue(sender, NODE_INTERVAL_NS)) {
      sendMessage(sender, new ClusterFileMessage.Offer(getVersion()));
    }
    return false;
  }

  private static boolean isFromManager(Message message) {
    return message instanceof WorkerCommand
        || message instanceof GatewayCommand
        || message instanceof ManagerPeerMessage;
  }

  private boolean startComparisonIfDue(String peer, long intervalNs) {
    long nowNs = environment.clock().getMonotonicNs();
    Long dueNs = nextComparisonNsByPeer.get(peer);
    boolean isDue = dueNs == null || nowNs - dueNs >= 0;
    if (isDue) {
      nextComparisonNsByPeer.put(peer, nowNs + intervalNs);
    }
    return isDue;
  }

  private void handleOwnMessage(String sender, ClusterFileMessage message) {
    switch (message) {
      case ClusterFileMessage.Offer(Version version) -> {
        sendNewerFiles(sender, version);
        if (version.hasNewerFileThan(getVersion())) {
          sendMessage(sender, new ClusterFileMessage.Request(getVersion()));
        }
      }
      case ClusterFileMessage.Request(Version version) -> sendNewerFiles(sender, version);
      case ClusterFileMessage.Files files ->
          blockingExecutor.execute(() -> adoptFiles(sender, files));
    }
  }

  private void sendNewerFiles(String peer, Version peerVersion) {
    ClusterFileStore.Snapshot snapshot = store.getSnapshot();
    // A substation's link may be slow, and its client uses only the gateways' addresses.
    boolean hasNewerClusterFile =
        snapshot.version().revision() > peerVersion.revision()
            && (snapshot.gatewayRevision() > peerVersion.revision()
                || store.getCluster().findMember(peer).isPresent());
    boolean hasNewerRevocations =
        snapshot.version().revocationCount() > peerVersion.revocationCount();
    if (hasNewerClusterFile || hasNewerRevocations) {
      ClusterFiles files = snapshot.files();
      if (!compressed.source.equals(files)) {
        compressed =
            new CompressedFiles(
                files, compressText(files.clusterFile()), compressText(files.revocationList()));
      }
      sendMessage(
          peer,
          new ClusterFileMessage.Files(
              hasNewerClusterFile ? compressed.clusterFile : NO_FILE,
              hasNewerRevocations ? compressed.revocationList : NO_FILE));
    }
  }

  private void adoptFiles(String sender, ClusterFileMessage.Files files) {
    try {
      store.adoptFiles(
          new ClusterFiles(
              decompressText(files.clusterFile()), decompressText(files.revocationList())));
    } catch (IOException e) {
      LOGGER.error("Cannot adopt the cluster's files from {}: {}", sender, e.toString());
    }
  }

  private Version getVersion() {
    return store.getSnapshot().version();
  }

  private void sendMessage(String peer, ClusterFileMessage message) {
    environment.transport().send(peer, message);
  }

  private static byte[] compressText(String text) {
    try (InputStream stream =
        new DeflaterInputStream(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Text beyond {@link #MAX_FILE_BYTES} is dropped, which invalidates the signature. */
  private static String decompressText(byte[] bytes) throws IOException {
    try (InputStream stream = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return new String(stream.readNBytes(MAX_FILE_BYTES), StandardCharsets.UTF_8);
    }
  }
}
