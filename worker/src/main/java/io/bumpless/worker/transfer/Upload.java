package io.bumpless.worker.transfer;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Open snapshots on a source. Destinations that ask for the same running states share one upload.
 */
final class Upload {
  private static final int DIGEST_SLICE_BLOCKS = 32;

  /** One destination. */
  static final class Reader {
    final long transferId;
    final String worker;
    final Upload upload;
    int firstNeededBlock;
    long lastRequestNs;

    private Reader(long transferId, String worker, Upload upload) {
      this.transferId = transferId;
      this.worker = worker;
      this.upload = upload;
    }
  }

  private final Environment environment;
  private final Pacer pacer;
  private final Scheduler.Executor executor;
  private final @Nullable ReadableSnapshot[] snapshots;
  private final List<Reader> readers = new ArrayList<>();
  private @Nullable BlockMap blocks;
  private List<Integer> digests;
  private int digestedBlockCount;
  private int missingSnapshotCount;
  private boolean isClosed;

  /**
   * The snapshots are read on {@code executor}. {@code digests} is empty if they must be computed.
   */
  Upload(
      Environment environment,
      Pacer pacer,
      Scheduler.Executor executor,
      int snapshotCount,
      List<Integer> digests) {
    this.environment = environment;
    this.pacer = pacer;
    this.executor = executor;
    this.digests = digests;
    snapshots = new ReadableSnapshot[snapshotCount];
    missingSnapshotCount = snapshotCount;
  }

  /** Returns true until the first block can have been released. */
  boolean acceptsReaders() {
    return blocks == null && !isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  Reader addReader(long transferId, String worker) {
    readers.add(new Reader(transferId, worker, this));
    return readers.getLast();
  }

  void removeReader(Reader reader) {
    readers.remove(reader);
    if (readers.isEmpty()) {
      close();
    }
  }

  /** Takes over {@code snapshot}. Null means that the replica cannot supply it. */
  void setSnapshot(int index, @Nullable ReadableSnapshot snapshot) {
    snapshots[index] = snapshot;
    if (snapshot == null) {
      close();
    } else if (isClosed) {
      closeSnapshot(snapshot);
    } else if (--missingSnapshotCount == 0) {
      blocks =
          new BlockMap(
              IntStream.range(0, snapshots.length)
                  .mapToObj(this::getSnapshot)
                  .map(
                      each ->
                          new TransferMessage.Snapshot(
                              each.getStreamId(), each.getTick(), each.getSizeBytes()))
                  .toList());
      readers.forEach(this::sendStatus);
      if (digests.isEmpty()) {
        digestNextSlice(Stream.generate(SnapshotDigest::new).limit(snapshots.length).toList());
      }
    }
  }

  /** Leaves out the snapshots unless there is news, because thousands would fill a slow link. */
  void sendHeartbeat(Reader reader, boolean needsDigests) {
    if (isClosed || (needsDigests && !digests.isEmpty())) {
      sendStatus(reader);
    } else {
      sendReply(reader, new TransferMessage.Opened(reader.transferId, List.of(), List.of()));
    }
  }

  void sendStatus(Reader reader) {
    sendReply(
        reader,
        isClosed
            ? new TransferMessage.Refused(reader.transferId)
            : new TransferMessage.Opened(
                reader.transferId, blocks == null ? List.of() : blocks.getSnapshots(), digests));
  }

  /**
   * Answers {@code request}. A snapshot that is corrupt on disk is passed to {@code onCorruption}.
   */
  void sendChunk(
      Reader reader, TransferMessage.ReadBlocks request, Consumer<ReadableSnapshot> onCorruption) {
    if (blocks == null || isClosed || request.endBlock() > blocks.getBlockCount()) {
      sendStatus(reader);
      return;
    }
    if (request.firstBlock() < reader.firstNeededBlock) {
      return;
    }
    List<BlockMap.Part> parts = blocks.listParts(request.firstBlock(), request.endBlock());
    byte[] chunk =
        ChunkArrays.acquireArray(blocks.countBytes(request.firstBlock(), request.endBlock()));
    pacer.submit(
        executor,
        () -> readParts(parts, chunk),
        corrupt -> {
          if (corrupt.isPresent()) {
            onCorruption.accept(corrupt.get());
            close();
          } else {
            sendReply(
                reader, new TransferMessage.Chunk(reader.transferId, request.firstBlock(), chunk));
          }
        });
  }

  /** Frees the memory that preserves the blocks which nobody needs any more. */
  void releaseBlocks() {
    int endBlock = digestedBlockCount;
    for (Reader reader : readers) {
      endBlock = Math.min(endBlock, reader.firstNeededBlock);
    }
    if (endBlock > 0 && !isClosed) {
      List<BlockMap.Part> parts = requireNonNull(blocks).listParts(0, endBlock);
      environment
          .scheduler()
          .execute(
              executor,
              () -> parts.forEach(part -> getSnapshot(part.snapshotIndex()).release(part.length())),
              () -> {});
    }
  }

  /** Returns the first corrupt snapshot, if any. */
  private Optional<ReadableSnapshot> readParts(List<BlockMap.Part> parts, byte[] chunk)
      throws IOException {
    for (BlockMap.Part part : parts) {
      ReadableSnapshot snapshot = getSnapshot(part.snapshotIndex());
      if (!snapshot.read(part.snapshotOffset(), chunk, part.chunkOffset(), part.length())) {
        return Optional.of(snapshot);
      }
    }
    return Optional.empty();
  }

  private void digestNextSlice(List<SnapshotDigest> partialDigests) {
    BlockMap map = requireNonNull(blocks);
    int firstBlock = digestedBlockCount;
    int endBlock = map.findEndBlock(firstBlock, DIGEST_SLICE_BLOCKS * ReadableSnapshot.BLOCK_BYTES);
    pacer.submit(
        executor,
        () -> {
          byte[] block = ChunkArrays.acquireArray(ReadableSnapshot.BLOCK_BYTES);
          for (int index = firstBlock; index < endBlock; index++) {
            BlockMap.Part part = map.listParts(index, index + 1).getFirst();
            getSnapshot(part.snapshotIndex()).read(part.snapshotOffset(), block, 0, part.length());
            partialDigests.get(part.snapshotIndex()).addBlocks(block, 0, part.length());
          }
          ChunkArrays.releaseArray(block);
          return endBlock;
        },
        blockCount -> {
          digestedBlockCount = blockCount;
          if (blockCount == map.getBlockCount()) {
            digests = partialDigests.stream().map(SnapshotDigest::getValue).toList();
            readers.forEach(this::sendStatus);
          } else if (!isClosed) {
            digestNextSlice(partialDigests);
          }
        });
  }

  private void close() {
    if (!isClosed) {
      isClosed = true;
      readers.forEach(this::sendStatus);
      for (ReadableSnapshot snapshot : snapshots) {
        if (snapshot != null) {
          closeSnapshot(snapshot);
        }
      }
    }
  }

  private void closeSnapshot(ReadableSnapshot snapshot) {
    environment.scheduler().execute(executor, snapshot::close, () -> {});
  }

  private void sendReply(Reader reader, TransferMessage.Reply reply) {
    environment.transport().send(reader.worker, Transport.TrafficClass.BULK, reply);
  }

  private ReadableSnapshot getSnapshot(int index) {
    return requireNonNull(snapshots[index]);
  }
}
