package io.bumpless.manager.artifact;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.artifact.ArtifactFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which JARs are on this manager's disk, serves them to other nodes, and drops corrupt ones.
 */
public final class ArtifactServer {
  /** Orders every write, read and deletion of a file. Each task handles about one chunk. */
  public static final Scheduler.Executor EXECUTOR = Scheduler.Executor.CONTROL;

  private static final Logger LOGGER = LoggerFactory.getLogger(ArtifactServer.class);
  private static final Duration VERIFICATION_INTERVAL = Duration.ofHours(1);

  private final Environment environment;
  private final ArtifactFiles files;
  private final Map<String, Integer> sizesBySha256 = new TreeMap<>();

  /** The files that are being verified, and have not been replaced since. */
  private final Set<String> suspectSha256s = new HashSet<>();

  ArtifactServer(Environment environment) {
    this.environment = environment;
    files = new ArtifactFiles(environment.storage());
  }

  public ArtifactFiles getFiles() {
    return files;
  }

  public OptionalInt findSizeBytes(String sha256) {
    Integer sizeBytes = sizesBySha256.get(sha256);
    return sizeBytes == null ? OptionalInt.empty() : OptionalInt.of(sizeBytes);
  }

  /** Records a file that has been committed on {@link #EXECUTOR}. */
  public void addFile(String sha256, int sizeBytes) {
    sizesBySha256.put(sha256, sizeBytes);
    suspectSha256s.remove(sha256);
  }

  void start() throws IOException {
    files.deletePartialFiles();
    for (String sha256 : files.listSha256s()) {
      ArtifactContent content = files.openFile(sha256).orElseThrow();
      content.stream().close();
      addFile(sha256, content.sizeBytes());
    }
    verifyFiles();
    environment.scheduler().scheduleRepeating(VERIFICATION_INTERVAL.toNanos(), this::verifyFiles);
  }

  boolean hasFile(String sha256) {
    return sizesBySha256.containsKey(sha256);
  }

  List<String> listSha256s() {
    return List.copyOf(sizesBySha256.keySet());
  }

  void deleteFile(String sha256) {
    sizesBySha256.remove(sha256);
    // An upload that was committed just before this deletion has been added again.
    environment
        .scheduler()
        .execute(EXECUTOR, () -> files.deleteFile(sha256), () -> sizesBySha256.remove(sha256));
  }

  /** {@code isUnknown} is that of {@link ArtifactMessage.Missing}. */
  void handleRequest(String sender, ArtifactMessage.Request request, boolean isUnknown) {
    String sha256 = request.sha256();
    Integer sizeBytes = sizesBySha256.get(sha256);
    if (sizeBytes == null) {
      sendReply(sender, new ArtifactMessage.Missing(sha256, isUnknown));
      return;
    }
    switch (request) {
      case ArtifactMessage.Locate _ ->
          sendReply(sender, new ArtifactMessage.Location(sha256, sizeBytes));
      case ArtifactMessage.ReadBlocks(_, int firstBlock, int endBlock) ->
          environment
              .scheduler()
              .submit(
                  EXECUTOR,
                  () -> files.readBlocks(sha256, firstBlock, endBlock),
                  bytes -> {
                    sendReply(sender, new ArtifactMessage.Chunk(sha256, firstBlock, bytes));
                    if (bytes.length
                        < Math.min(sizeBytes, endBlock * ArtifactMessage.BLOCK_BYTES)
                            - firstBlock * ArtifactMessage.BLOCK_BYTES) {
                      verifyFile(sha256);
                    }
                  });
      case ArtifactMessage.ReportCorruption _ -> verifyFile(sha256);
    }
  }

  private void verifyFiles() {
    listSha256s().forEach(this::verifyFile);
  }

  private void verifyFile(String sha256) {
    if (suspectSha256s.add(sha256)) {
      environment
          .scheduler()
          .submit(
              Scheduler.Executor.BULK,
              () -> files.readVerified(sha256, ArtifactContent::sizeBytes).isPresent(),
              isIntact -> {
                if (suspectSha256s.remove(sha256) && !isIntact && hasFile(sha256)) {
                  LOGGER.warn(
                      "The JAR {} is corrupt or missing; copying it from another manager", sha256);
                  deleteFile(sha256);
                }
              });
    }
  }

  private void sendReply(String node, ArtifactMessage.Reply reply) {
    environment.transport().send(node, Transport.TrafficClass.BULK, reply);
  }
}
