package io.bumpless.worker.code;

import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The JARs on this worker's disk. A missing or corrupt one is fetched from any manager. */
public final class ArtifactStore {
  private static final String FILE_PREFIX = "artifact-";
  private static final long RETRY_INTERVAL_NS = 300_000_000;

  private final Environment environment;
  private final List<String> managers;
  private final Map<String, Fetch> fetches = new HashMap<>();

  public ArtifactStore(Environment environment, List<String> managers) {
    this.environment = environment;
    this.managers = managers;
  }

  public void handleChunk(WorkerCommand.ArtifactChunk chunk) {
    Fetch fetch = fetches.get(chunk.sha256());
    if (fetch != null && chunk.totalBytes() >= 0) {
      fetch.addChunk(chunk);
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

  /** Passes the JAR whose content has the hash {@code sha256} to {@code onRead}. */
  void read(String sha256, Consumer<byte[]> onRead) {
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.CONTROL,
            () -> readFile(sha256),
            jar ->
                jar.ifPresentOrElse(
                    onRead,
                    () -> {
                      Fetch fetch = new Fetch(sha256, onRead);
                      fetches.put(sha256, fetch);
                      fetch.requestFromNextManagerIfStalled(0);
                    }));
  }

  private Optional<byte[]> readFile(String sha256) throws IOException, NoSuchAlgorithmException {
    try (StorageFile file =
        environment.storage().open(FILE_PREFIX + sha256, Storage.AccessPattern.RANDOM)) {
      byte[] jar = new byte[(int) file.getSize()];
      file.read(0, ByteBuffer.wrap(jar));
      String actualSha256 =
          HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
      return actualSha256.equals(sha256) ? Optional.of(jar) : Optional.empty();
    }
  }

  private void writeFile(String sha256, byte[] jar) throws IOException {
    environment.storage().delete(FILE_PREFIX + sha256);
    try (StorageFile file =
        environment.storage().open(FILE_PREFIX + sha256, Storage.AccessPattern.RANDOM)) {
      file.write(0, ByteBuffer.wrap(jar));
      file.sync();
    }
  }

  private final class Fetch {
    private final String sha256;
    private final Consumer<byte[]> onRead;
    private final ByteArrayOutputStream jar = new ByteArrayOutputStream();
    private int managerIndex = environment.random().nextInt(managers.size());

    Fetch(String sha256, Consumer<byte[]> onRead) {
      this.sha256 = sha256;
      this.onRead = onRead;
    }

    void addChunk(WorkerCommand.ArtifactChunk chunk) {
      if (chunk.offset() != jar.size()) {
        return;
      }
      jar.writeBytes(chunk.bytes());
      if (jar.size() < chunk.totalBytes()) {
        requestChunk();
      } else {
        fetches.remove(sha256);
        environment
            .scheduler()
            .execute(
                Scheduler.Lane.CONTROL,
                () -> writeFile(sha256, jar.toByteArray()),
                () -> read(sha256, onRead));
      }
    }

    void requestFromNextManagerIfStalled(int previousSize) {
      if (fetches.get(sha256) != this) {
        return;
      }
      int size = jar.size();
      if (size == previousSize) {
        managerIndex = (managerIndex + 1) % managers.size();
        requestChunk();
      }
      environment
          .scheduler()
          .schedule(RETRY_INTERVAL_NS, () -> requestFromNextManagerIfStalled(size));
    }

    private void requestChunk() {
      environment
          .transport()
          .send(managers.get(managerIndex), new WorkerReport.FetchArtifact(sha256, jar.size()));
    }
  }
}
