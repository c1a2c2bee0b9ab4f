package io.bumpless.manager.operator;

import static io.bumpless.protocol.api.StateService.CHUNK_BYTES;

import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Reads and writes snapshots on workers. A chunk of the API crosses the relay in smaller parts. */
final class WorkerSnapshots {
  private final StateRelay relay;

  WorkerSnapshots(StateRelay relay) {
    this.relay = relay;
  }

  CompletableFuture<StateExport> requestDescription(String worker, StateOperation operation) {
    return relay
        .sendOperation(worker, operation)
        .thenApply(result -> ((StateResult.Described) result).export());
  }

  CompletableFuture<List<StoredSnapshot>> querySnapshots(Set<String> workers, SnapshotQuery query) {
    List<StoredSnapshot> snapshots = new ArrayList<>();
    return CompletableFuture.allOf(
            workers.stream()
                .map(
                    worker ->
                        relay
                            .sendOperation(worker, new StateOperation.FindSnapshots(query))
                            .exceptionally(_ -> new StateResult.Found(List.of()))
                            .thenAccept(
                                result ->
                                    snapshots.addAll(((StateResult.Found) result).snapshots())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> snapshots);
  }

  CompletableFuture<StateResult> closeExport(String worker, long id) {
    return relay.sendOperation(worker, new StateOperation.CloseExport(id));
  }

  /** {@code createRead} returns the operation that reads the part at an offset. */
  CompletableFuture<byte[]> readChunk(
      String worker, long offset, LongFunction<StateOperation> createRead) {
    checkOffset(offset);
    return readParts(worker, createRead, offset, new ByteArrayOutputStream());
  }

  CompletableFuture<Boolean> writeChunk(SavedStates.Import stored, long offset, byte[] chunk) {
    checkOffset(offset);
    long expectedBytes = Math.clamp(stored.request().sizeBytes() - offset, 0, CHUNK_BYTES);
    if (chunk.length != expectedBytes) {
      throw new ApiException(
          Code.INVALID,
          "the chunk at offset=%d has %d bytes; expected %d"
              .formatted(offset, chunk.length, expectedBytes));
    }
    return writeParts(stored, offset, ByteBuffer.wrap(chunk));
  }

  private CompletableFuture<byte[]> readParts(
      String worker,
      LongFunction<StateOperation> createRead,
      long chunkOffset,
      ByteArrayOutputStream chunk) {
    return relay
        .sendOperation(worker, createRead.apply(chunkOffset + chunk.size()))
        .thenCompose(
            result -> {
              byte[] part = ((StateResult.Completed) result).bytes();
              chunk.writeBytes(part);
              return part.length < StateOperation.PART_BYTES || chunk.size() == CHUNK_BYTES
                  ? CompletableFuture.completedFuture(chunk.toByteArray())
                  : readParts(worker, createRead, chunkOffset, chunk);
            });
  }

  private CompletableFuture<Boolean> writeParts(
      SavedStates.Import stored, long chunkOffset, ByteBuffer chunk) {
    if (!chunk.hasRemaining()) {
      return CompletableFuture.completedFuture(true);
    }
    long offset = chunkOffset + chunk.position();
    byte[] part = new byte[Math.min(chunk.remaining(), StateOperation.PART_BYTES)];
    chunk.get(part);
    return relay
        .sendOperation(
            stored.snapshot().holders().getFirst(),
            new StateOperation.WriteImport(
                stored.snapshot().id(),
                offset == 0 ? stored.request().listSnapshotSizes() : new long[0],
                stored.request().crc32c(),
                offset,
                part))
        .thenCompose(_ -> writeParts(stored, chunkOffset, chunk));
  }

  private static void checkOffset(long offset) {
    if (offset < 0 || offset % CHUNK_BYTES != 0) {
      throw new ApiException(
          Code.INVALID, "offset is %d; expected a multiple of %d".formatted(offset, CHUNK_BYTES));
    }
  }
}
