package io.bumpless.runtime.artifact;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.transfer.TransferWindow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Copies JARs from managers to this node's disk. The oldest download gets the bandwidth first. */
public final class ArtifactClient {
  /** How a download has ended. */
  public sealed interface Result {
    record Stored(int sizeBytes) implements Result {}

    record Failed(String reason) implements Result {}
  }

  final Environment environment;
  final ArtifactFiles files;
  final List<String> managers;
  final IntFunction<Scheduler.Executor> lanesBySize;
  private final Map<String, TransferWindow> windowsByManager = new HashMap<>();
  private final Map<String, ArtifactDownload> downloads = new LinkedHashMap<>();
  private long receivedBytes;

  /** {@code lanesBySize} selects the executor that writes a JAR. */
  public ArtifactClient(
      Environment environment,
      ArtifactFiles files,
      List<String> managers,
      IntFunction<Scheduler.Executor> lanesBySize) {
    this.environment = environment;
    this.files = files;
    this.managers = managers;
    this.lanesBySize = lanesBySize;
  }

  /** Starts the download of a JAR that has none. It waits for silent managers without a limit. */
  public void startDownload(String sha256, Consumer<Result> onResult) {
    ArtifactDownload download =
        new ArtifactDownload(
            this,
            sha256,
            result -> {
              downloads.remove(sha256);
              onResult.accept(result);
            });
    downloads.put(sha256, download);
    download.checkTimeouts();
  }

  /** Ends a download without a result. */
  public void cancelDownload(String sha256) {
    ArtifactDownload download = downloads.remove(sha256);
    if (download != null) {
      download.cancelDownload();
    }
  }

  /** Returns a live view of the JARs that are being downloaded. */
  public Set<String> getPendingSha256s() {
    return downloads.keySet();
  }

  /** Returns a count that grows while any download advances. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  public void handleReply(String manager, ArtifactMessage.Reply reply) {
    ArtifactDownload download = downloads.get(reply.sha256());
    if (download != null) {
      download.handleReply(manager, reply);
      requestChunks();
    }
  }

  void recordWrite(int sizeBytes) {
    receivedBytes += sizeBytes;
    requestChunks();
  }

  void requestChunks() {
    downloads.values().forEach(ArtifactDownload::requestChunks);
  }

  TransferWindow getWindow(String manager) {
    return windowsByManager.computeIfAbsent(manager, _ -> new TransferWindow());
  }
}
