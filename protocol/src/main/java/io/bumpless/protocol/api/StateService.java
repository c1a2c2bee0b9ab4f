package io.bumpless.protocol.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The part of the {@link OperatorService} that exports and imports snapshots. The leader relays
 * each chunk between the client and one worker and stores none, so a transfer survives its failure.
 */
public interface StateService {
  /** Chunks start at multiples of this, and only the last of a snapshot is shorter. */
  int CHUNK_BYTES = 1 << 20;

  CompletableFuture<StateExport> startExport(String user, StateExportRequest request);

  CompletableFuture<StateExport> describeExport(String worker, long id);

  CompletableFuture<byte[]> readExport(String worker, long id, long offset);

  CompletableFuture<?> deleteExport(String worker, long id);

  CompletableFuture<?> startImport(String user, StateImport stateImport);

  /** Appends the next chunk. Repeating an earlier one has no effect. */
  CompletableFuture<?> writeImport(long id, long offset, byte[] chunk);

  CompletableFuture<ImportCopies> countImportCopies(long id);

  CompletableFuture<List<StateImport>> listImports();

  CompletableFuture<?> deleteImport(String user, long id);

  /** Asks every worker that is up, and leaves out those that do not answer. */
  CompletableFuture<List<StoredSnapshot>> findSnapshots(String user, SnapshotQuery query);

  CompletableFuture<byte[]> readSnapshot(String worker, int streamId, long tick, long offset);

  /** Describes the snapshots that make up a backup. */
  CompletableFuture<NetworkCut> describeCut();

  /**
   * Returns the finished changes and the administrators' actions, in the managers' stored format.
   * The supplier encodes them on the caller's thread.
   */
  CompletableFuture<Supplier<byte[]>> readAuditRecord();

  /**
   * Adopts another cluster's audit record. It is refused once this cluster has a change of its own.
   */
  CompletableFuture<?> restoreAuditRecord(String user, byte[] encoded);

  /** Precedes the change that restores a backup. It is refused once the cluster has a network. */
  CompletableFuture<?> startRestore(RestoreRequest request);
}
