package io.bumpless.client.operator;

import io.bumpless.client.operator.ManagerConnections.Call;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ImportCopies;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateExportRequest;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StateService;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/**
 * Streams snapshots from and to a cluster, one chunk at a time. It retries and fails like its
 * {@link OperatorClient}.
 */
public final class StateClient {
  private static final Duration RELAY_TIME = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_COPY_TIMEOUT = Duration.ofSeconds(60);
  private static final long MIN_COPY_BYTES_PER_SECOND = 16 << 10;
  private static final long MIN_ID = 100_000_000_000L;

  private final ManagerConnections connections;

  StateClient(ManagerConnections connections) {
    this.connections = connections;
  }

  /** Takes a snapshot of a component's current state, and waits until a worker has written it. */
  public StateExport createExport(String component) throws IOException {
    StateExportRequest request = new StateExportRequest(createId(), component);
    StateExport export =
        connections.postJson("/state-exports", request, RELAY_TIME, StateExport.class);
    while (!export.isReady()) {
      ManagerConnections.sleep(POLL_INTERVAL);
      export = connections.getJson(getExportPath(export, ""), RELAY_TIME, StateExport.class);
    }
    return export;
  }

  /**
   * Copies the snapshot to {@code target}, and throws if its checksum then differs.
   *
   * @param progressListener receives the count of bytes copied so far
   */
  public void downloadExport(StateExport export, OutputStream target, LongConsumer progressListener)
      throws IOException {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < export.sizeBytes(); offset += StateService.CHUNK_BYTES) {
      byte[] chunk = sendCall("GET", getExportPath(export, "/content") + "&offset=" + offset);
      checksum.update(chunk);
      target.write(chunk);
      progressListener.accept(offset + chunk.length);
    }
    if (checksum.getValue() != export.crc32c()) {
      throw new IOException(
          "the downloaded snapshot has crc32c=%d; expected %d"
              .formatted(checksum.getValue(), export.crc32c()));
    }
  }

  /** Frees the worker's disk space without waiting for the export to expire. */
  public void deleteExport(StateExport export) throws IOException {
    sendCall("DELETE", getExportPath(export, ""));
  }

  /** Returns the snapshots from which a replay could start. */
  public List<StoredSnapshot> findSnapshots(SnapshotQuery query) throws IOException {
    return List.of(
        connections.postJson("/snapshot-queries", query, RELAY_TIME, StoredSnapshot[].class));
  }

  /** Passes the chunks of {@code snapshot}, which its worker has verified, to {@code consumer}. */
  public void downloadSnapshot(StoredSnapshot snapshot, Consumer<byte[]> consumer)
      throws IOException {
    String path =
        "/snapshot-content?worker="
            + OperatorClient.encodeSegment(snapshot.worker())
            + "&stream_id="
            + snapshot.streamId()
            + "&tick="
            + snapshot.tick();
    for (long offset = 0; offset < snapshot.sizeBytes(); offset += StateService.CHUNK_BYTES) {
      consumer.accept(sendCall("GET", path + "&offset=" + offset));
    }
  }

  /** Registers a snapshot, which {@link #uploadImport} then fills. */
  public StateImport createImport(long sizeBytes, long crc32c) throws IOException {
    return createImport(sizeBytes, crc32c, List.of());
  }

  /**
   * Registers the snapshots of several components, which {@link #uploadImport} then fills in order.
   */
  public StateImport createImport(long sizeBytes, long crc32c, List<StateImport.Part> parts)
      throws IOException {
    StateImport stateImport = new StateImport(createId(), sizeBytes, crc32c, parts);
    connections.sendCall(Call.createPost("/state-imports", stateImport, RELAY_TIME));
    return stateImport;
  }

  /**
   * Copies the snapshot from {@code source}, and returns once a worker has verified and fsynced it.
   */
  public void uploadImport(
      StateImport stateImport, InputStream source, LongConsumer progressListener)
      throws IOException {
    for (long offset = 0; offset < stateImport.sizeBytes(); offset += StateService.CHUNK_BYTES) {
      byte[] chunk =
          new byte[(int) Math.min(StateService.CHUNK_BYTES, stateImport.sizeBytes() - offset)];
      if (source.readNBytes(chunk, 0, chunk.length) < chunk.length) {
        throw new EOFException("the snapshot is shorter than sizeBytes=" + stateImport.sizeBytes());
      }
      String path = "/state-imports/" + stateImport.id() + "/content?offset=" + offset;
      connections.sendCall(new Call("PUT", path, "application/octet-stream", chunk, RELAY_TIME));
      progressListener.accept(offset + chunk.length);
    }
  }

  /**
   * Returns once the uploaded snapshot is on enough disks to survive the loss of one. While enough
   * workers are copying it, that may take as long as the slowest supported link needs.
   */
  public void waitForImportCopies(StateImport stateImport) throws IOException {
    long startNs = System.nanoTime();
    long maxCopyNs = TimeUnit.SECONDS.toNanos(stateImport.sizeBytes() / MIN_COPY_BYTES_PER_SECOND);
    long copyingNs = 0;
    while (true) {
      ImportCopies copies = countImportCopies(stateImport.id());
      if (copies.copyCount() >= copies.requiredCopyCount()) {
        return;
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
      if (copies.copyCount() > 0 && copies.holderCount() >= copies.requiredCopyCount()) {
        copyingNs = Math.min(elapsed.toNanos(), maxCopyNs);
      }
      if (elapsed.compareTo(MIN_COPY_TIMEOUT.plusNanos(copyingNs)) > 0) {
        throw new ApiException(
            ApiException.Code.CONFLICT,
            "the imported state is on %d of %d required disks after %d s; see `bumpless status`"
                .formatted(copies.copyCount(), copies.requiredCopyCount(), elapsed.toSeconds()));
      }
      ManagerConnections.sleep(POLL_INTERVAL);
    }
  }

  /** Counts the workers that are up and have the import. */
  public ImportCopies countImportCopies(long id) throws IOException {
    return connections.getJson("/state-imports/" + id + "/copies", RELAY_TIME, ImportCopies.class);
  }

  public List<StateImport> listImports() throws IOException {
    return List.of(connections.getJson("/state-imports", RELAY_TIME, StateImport[].class));
  }

  /** Deletes an import. Workers keep it for as long as a component may need it for recovery. */
  public void deleteImport(long id) throws IOException {
    sendCall("DELETE", "/state-imports/" + id);
  }

  public NetworkCut describeCut() throws IOException {
    return connections.getJson("/cut", RELAY_TIME, NetworkCut.class);
  }

  public byte[] downloadAuditRecord() throws IOException {
    return sendCall("GET", "/audit-record");
  }

  public void restoreAuditRecord(byte[] encoded) throws IOException {
    connections.sendCall(
        new Call("PUT", "/audit-record", "application/octet-stream", encoded, RELAY_TIME));
  }

  public void startRestore(RestoreRequest request) throws IOException {
    connections.sendCall(Call.createPost("/restores", request, RELAY_TIME));
  }

  private byte[] sendCall(String method, String path) throws IOException {
    return connections.sendCall(Call.createEmpty(method, path, RELAY_TIME));
  }

  private static String getExportPath(StateExport export, String suffix) {
    return "/state-exports/"
        + export.id()
        + suffix
        + "?worker="
        + OperatorClient.encodeSegment(export.worker());
  }

  private static long createId() {
    return new SecureRandom().nextLong(MIN_ID, 10 * MIN_ID);
  }
}
