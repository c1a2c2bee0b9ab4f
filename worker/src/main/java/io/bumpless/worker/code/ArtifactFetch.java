package io.bumpless.worker.code;

import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads one JAR from the managers. It fails once the leader has repeatedly denied having it.
 * Silence is no failure, because a running component must get its code when the managers return; it
 * only slows the requests down.
 */
final class ArtifactFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArtifactFetch.class);
  private static final long RETRY_INTERVAL_NS = 300_000_000;
  private static final long SLOW_RETRY_INTERVAL_NS = 2_000_000_000;
  private static final int MAX_FAST_RETRY_COUNT = 30;

  /** More than one, because a deposed leader may answer until it notices. */
  private static final int MAX_DENIAL_COUNT = 8;

  private final Environment environment;
  private final List<String> managers;
  private final String sha256;
  private final Consumer<Outcome<byte[]>> onCompletion;
  private final ByteArrayOutputStream jar = new ByteArrayOutputStream();
  private int managerIndex;
  private int retryCount;
  private int denialCount;
  private boolean isFinished;

  ArtifactFetch(
      Environment environment,
      List<String> managers,
      String sha256,
      Consumer<Outcome<byte[]>> onCompletion) {
    this.environment = environment;
    this.managers = managers;
    this.sha256 = sha256;
    this.onCompletion = onCompletion;
    managerIndex = environment.random().nextInt(managers.size());
  }

  void start() {
    retryIfStalled(0);
  }

  void handleChunk(WorkerCommand.ArtifactChunk chunk) {
    if (chunk.offset() != jar.size()) {
      return;
    }
    if (chunk.totalBytes() < 0) {
      if (++denialCount == MAX_DENIAL_COUNT) {
        finish(new Outcome.Failure<>("the managers do not have the JAR " + sha256));
      }
      return;
    }
    retryCount = 0;
    denialCount = 0;
    jar.writeBytes(chunk.bytes());
    if (jar.size() < chunk.totalBytes()) {
      requestChunk();
    } else {
      finish(new Outcome.Success<>(jar.toByteArray()));
    }
  }

  private void finish(Outcome<byte[]> outcome) {
    isFinished = true;
    onCompletion.accept(outcome);
  }

  private void retryIfStalled(int previousBytes) {
    if (isFinished) {
      return;
    }
    int receivedBytes = jar.size();
    if (receivedBytes == previousBytes) {
      if (++retryCount == MAX_FAST_RETRY_COUNT) {
        LOGGER.warn("Waiting for the JAR {}: no manager answered {} requests", sha256, retryCount);
      }
      managerIndex = (managerIndex + 1) % managers.size();
      requestChunk();
    }
    long delayNs = retryCount < MAX_FAST_RETRY_COUNT ? RETRY_INTERVAL_NS : SLOW_RETRY_INTERVAL_NS;
    environment.scheduler().schedule(delayNs, () -> retryIfStalled(receivedBytes));
  }

  private void requestChunk() {
    environment
        .transport()
        .send(managers.get(managerIndex), new WorkerReport.FetchArtifact(sha256, jar.size()));
  }
}
