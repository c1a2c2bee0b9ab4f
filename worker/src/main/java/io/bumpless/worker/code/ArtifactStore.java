package io.bumpless.worker.code;

import io.bumpless.model.Sha256;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** The JARs on this worker's disk. A missing or corrupt one is fetched from any manager. */
public final class ArtifactStore {
  private static final String FILE_PREFIX = "artifact-";
  private static final int MAX_FETCH_COUNT = 3;

  private final Environment environment;
  private final List<String> managers;
  private final Map<String, ArtifactFetch> fetches = new HashMap<>();

  public ArtifactStore(Environment environment, List<String> managers) {
    this.environment = environment;
    this.managers = managers;
  }

  public void handleChunk(WorkerCommand.ArtifactChunk chunk) {
    ArtifactFetch fetch = fetches.get(chunk.sha256());
    if (fetch != null) {
      fetch.handleChunk(chunk);
    }
  }

  /** Deletes every JAR whose hash is not in {@code sha256s}. Runs on the control lane. */
  public void retain(Set<String> sha256s) throws IOException {
    for (String name : environment.storage().list(FILE_PREFIX)) {
      if (!sha256s.contains(name.substring(FILE_PREFIX.length()))) {
        environment.storage().delete(name);
      }
    }
  }

  /** Passes the JAR with the hash {@code sha256}, or why it is unavailable, to {@code onRead}. */
  void read(String sha256, Consumer<Outcome<byte[]>> onRead) {
    loadOrFetch(() -> readFile(sha256), sha256, 0, onRead);
  }

  /** Runs {@code load} on the control lane, and fetches the JAR if that finds no intact one. */
  private void loadOrFetch(
      Callable<Optional<byte[]>> load,
      String sha256,
      int fetchCount,
      Consumer<Outcome<byte[]>> onRead) {
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.CONTROL,
            load,
            jar -> {
              if (jar.isPresent()) {
                onRead.accept(new Outcome.Success<>(jar.get()));
              } else if (fetchCount == MAX_FETCH_COUNT) {
                onRead.accept(
                    new Outcome.Failure<>(
                        "the managers' copy of the JAR " + sha256 + " has another SHA-256"));
              } else {
                startFetch(sha256, fetchCount + 1, onRead);
              }
            });
  }

  private void startFetch(String sha256, int fetchCount, Consumer<Outcome<byte[]>> onRead) {
    ArtifactFetch fetch =
        new ArtifactFetch(
            environment,
            managers,
            sha256,
            outcome -> {
              fetches.remove(sha256);
              if (outcome instanceof Outcome.Success<byte[]>(byte[] jar)) {
                loadOrFetch(() -> writeFileIfIntact(sha256, jar), sha256, fetchCount, onRead);
              } else {
                onRead.accept(outcome);
              }
            });
    fetches.put(sha256, fetch);
    fetch.start();
  }

  private Optional<byte[]> readFile(String sha256) throws IOException {
    try (StorageFile file =
        environment.storage().open(FILE_PREFIX + sha256, Storage.AccessPattern.RANDOM)) {
      byte[] jar = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(jar));
      return hasSha256(jar, sha256) ? Optional.of(jar) : Optional.empty();
    }
  }

  private Optional<byte[]> writeFileIfIntact(String sha256, byte[] jar) throws IOException {
    if (!hasSha256(jar, sha256)) {
      return Optional.empty();
    }
    environment.storage().delete(FILE_PREFIX + sha256);
    try (StorageFile file =
        environment.storage().open(FILE_PREFIX + sha256, Storage.AccessPattern.RANDOM)) {
      file.write(0, ByteBuffer.wrap(jar));
      file.sync();
    }
    return Optional.of(jar);
  }

  private static boolean hasSha256(byte[] jar, String sha256) {
    return Sha256.computeHex(jar).equals(sha256);
  }
}
