package io.bumpless.manager.artifact;

import io.bumpless.manager.state.Artifacts;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.artifact.ArtifactClient;
import io.bumpless.runtime.artifact.ArtifactFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the JARs on one manager's disk equal to those that the log lists or the leader offers. */
public final class ArtifactReplica {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_DOWNLOAD_COUNT = 8;

  /** A deposed leader's polls are out of date, but end long before this time. */
  private static final Duration DELETION_DELAY = Duration.ofMinutes(1);

  private final Environment environment;
  private final List<String> peers;
  private final Supplier<Artifacts> catalog;
  private final ArtifactServer server;
  private final ArtifactClient client;
  private final Map<String, Long> unlistedSinceNs = new HashMap<>();
  private List<String> offeredSha256s = List.of();
  private @Nullable String leader;
  private boolean isWritingInlineJar;

  /** {@code catalog} returns the list in the current replicated state. */
  public ArtifactReplica(
      Environment environment, List<String> managers, Supplier<Artifacts> catalog) {
    this.environment = environment;
    this.catalog = catalog;
    peers = managers.stream().filter(name -> !name.equals(environment.nodeName())).toList();
    server = new ArtifactServer(environment);
    client =
        new ArtifactClient(environment, server.getFiles(), peers, _ -> ArtifactServer.EXECUTOR);
  }

  public void start() throws IOException {
    server.start();
    environment.scheduler().scheduleRepeating(CHECK_INTERVAL.toNanos(), this::copyMissingFiles);
  }

  public ArtifactServer getServer() {
    return server;
  }

  /** A follower may lag, so only the leader can deny that a JAR exists. */
  public void handleRequest(String sender, ArtifactMessage.Request request, boolean isLeader) {
    server.handleRequest(sender, request, isLeader && !catalog.get().isComplete(request.sha256()));
  }

  public void handleReply(String sender, ArtifactMessage.Reply reply) {
    client.handleReply(sender, reply);
  }

  /** The leader polls itself too. */
  public void handlePoll(String sender, ArtifactMessage.Poll poll) {
    leader = sender;
    offeredSha256s = poll.offeredSha256s();
    if (catalog.get().getLastLogIndex() >= poll.logIndex()) {
      deleteUnlistedFiles();
    } else {
      unlistedSinceNs.clear();
    }
    copyMissingFiles();
    reportHoldings();
  }

  private Set<String> collectNeededSha256s() {
    Set<String> sha256s = new LinkedHashSet<>(offeredSha256s);
    sha256s.addAll(catalog.get().listSha256s());
    return sha256s;
  }

  private void deleteUnlistedFiles() {
    long nowNs = environment.clock().getMonotonicNs();
    Set<String> unlisted = new LinkedHashSet<>(server.listSha256s());
    unlisted.removeAll(collectNeededSha256s());
    unlistedSinceNs.keySet().retainAll(unlisted);
    for (String sha256 : unlisted) {
      if (nowNs - unlistedSinceNs.computeIfAbsent(sha256, _ -> nowNs) > DELETION_DELAY.toNanos()) {
        server.deleteFile(sha256);
      }
    }
  }

  private void copyMissingFiles() {
    Set<String> missing = collectNeededSha256s();
    missing.removeIf(server::hasFile);
    Set<String> pending = client.getPendingSha256s();
    pending.stream()
        .filter(sha256 -> !missing.contains(sha256))
        .toList()
        .forEach(client::cancelDownload);
    for (String sha256 : missing) {
      if (catalog.get().isComplete(sha256) && !catalog.get().isFile(sha256)) {
        writeInlineJar(sha256);
      } else if (!peers.isEmpty()
          && !pending.contains(sha256)
          && pending.size() < MAX_DOWNLOAD_COUNT) {
        client.startDownload(
            sha256,
            result -> {
              if (result instanceof ArtifactClient.Result.Stored(int sizeBytes)) {
                addFile(sha256, sizeBytes);
              }
            });
      }
    }
  }

  private void writeInlineJar(String sha256) {
    if (isWritingInlineJar) {
      return;
    }
    isWritingInlineJar = true;
    List<byte[]> chunks = catalog.get().listInlineChunks(sha256);
    ArtifactFiles.Writer writer = server.getFiles().createWriter(sha256);
    environment
        .scheduler()
        .submit(
            ArtifactServer.EXECUTOR,
            () -> {
              for (byte[] chunk : chunks) {
                writer.appendBytes(chunk);
              }
              return writer.commitFile();
            },
            actualSha256 -> {
              isWritingInlineJar = false;
              if (actualSha256.equals(sha256)) {
                addFile(sha256, chunks.stream().mapToInt(chunk -> chunk.length).sum());
              }
            });
  }

  private void addFile(String sha256, int sizeBytes) {
    server.addFile(sha256, sizeBytes);
    reportHoldings();
    copyMissingFiles();
  }

  private void reportHoldings() {
    Artifacts listed = catalog.get();
    if (leader != null) {
      environment
          .transport()
          .send(
              leader,
              new ArtifactMessage.Holdings(
                  listed.getLastLogIndex(),
                  (int)
                      listed.listSha256s().stream()
                          .filter(sha256 -> listed.isFile(sha256) && !server.hasFile(sha256))
                          .count(),
                  offeredSha256s.stream().filter(server::hasFile).toList(),
                  client.getReceivedBytes()));
    }
  }
}
