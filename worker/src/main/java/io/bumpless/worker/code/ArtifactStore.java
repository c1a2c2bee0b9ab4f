package io.bumpless.worker.code;

import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.artifact.ArtifactClient;
import io.bumpless.runtime.artifact.ArtifactFiles;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The JARs on this worker's disk. A missing or corrupt one is fetched from any manager. */
public final class ArtifactStore {
  /** A larger JAR is written at the lowest priority, where it may wait behind snapshots. */
  private static final int MAX_URGENT_BYTES = 16 << 20;

  private static final int MAX_FETCH_COUNT = 3;

  private final Scheduler scheduler;
  private final ArtifactFiles files;
  private final ArtifactClient client;

  /** The JARs that are being fetched or read, which {@link #retain} leaves alone. */
  private final Set<String> openSha256s = ConcurrentHashMap.newKeySet();

  public ArtifactStore(Environment environment, List<String> managers) {
    scheduler = environment.scheduler();
    files = new ArtifactFiles(environment.storage());
    client =
        new ArtifactClient(
            environment,
            files,
            managers,
            sizeBytes ->
                sizeBytes > MAX_URGENT_BYTES
                    ? Scheduler.Executor.DISK
                    : Scheduler.Executor.CONTROL);
  }

  public void start() throws IOException {
    files.deletePartialFiles();
  }

  public void handleReply(String manager, ArtifactMessage.Reply reply) {
    client.handleReply(manager, reply);
  }

  /** Deletes every JAR whose hash is not in {@code sha256s}. Runs on the control executor. */
  public void retain(Set<String> sha256s) throws IOException {
    for (String sha256 : files.listSha256s()) {
      if (!sha256s.contains(sha256) && !openSha256s.contains(sha256)) {
        files.deleteFile(sha256);
      }
    }
  }

  /** Returns a count that grows while any JAR is arriving. */
  long getReceivedBytes() {
    return client.getReceivedBytes();
  }

  /**
   * Runs {@code reader} on the compute executor, and passes its outcome, or why the JAR is
   * unavailable, to {@code onRead}. Only one call per JAR may be pending.
   */
  <T> void readJar(
      String sha256, Function<ArtifactContent, T> reader, Consumer<Outcome<T>> onRead) {
    openSha256s.add(sha256);
    readOrFetch(
        sha256,
        reader,
        0,
        outcome -> {
          openSha256s.remove(sha256);
          onRead.accept(outcome);
        });
  }

  private <T> void readOrFetch(
      String sha256,
      Function<ArtifactContent, T> reader,
      int fetchCount,
      Consumer<Outcome<T>> onRead) {
    scheduler.submit(
        Scheduler.Executor.COMPUTE,
        () -> files.readVerified(sha256, jar -> Outcome.capture(() -> reader.apply(jar))),
        outcome -> {
          if (outcome.isPresent()) {
            onRead.accept(outcome.get());
          } else if (fetchCount == MAX_FETCH_COUNT) {
            onRead.accept(new Outcome.Failure<>("this worker's disk corrupts the JAR " + sha256));
          } else {
            client.startDownload(
                sha256,
                result -> {
                  switch (result) {
                    case ArtifactClient.Result.Stored _ ->
                        readOrFetch(sha256, reader, fetchCount + 1, onRead);
                    case ArtifactClient.Result.Failed(String reason) ->
                        onRead.accept(new Outcome.Failure<>(reason));
                  }
                });
          }
        });
  }
}
