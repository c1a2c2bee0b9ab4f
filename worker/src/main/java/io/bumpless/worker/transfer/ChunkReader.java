package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.runtime.transfer.ChunkPuller;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Pulls the blocks of a download's snapshots, and writes and digests them in order. */
final class ChunkReader implements ChunkPuller.Handler {
  private static final int MIN_LARGE_BLOCK_COUNT = 1024;

  final ChunkPuller puller;
  private final SnapshotClient client;
  private final long transferId;
  private final BlockMap blocks;
  private final SnapshotSink sink;
  private final Runnable onProgress;
  private final List<SnapshotDigest> digests;

  /** {@code onProgress} runs after each write. */
  ChunkReader(
      SnapshotClient client,
      long transferId,
      BlockMap blocks,
      String source,
      SnapshotSink sink,
      Runnable onProgress) {
    this.client = client;
    this.transferId = transferId;
    this.blocks = blocks;
    this.sink = sink;
    this.onProgress = onProgress;
    digests = Stream.generate(SnapshotDigest::new).limit(blocks.getSnapshots().size()).toList();
    puller = client.createPuller(blocks, this, source);
  }

  List<TransferMessage.Snapshot> getSnapshots() {
    return blocks.getSnapshots();
  }

  /**
   * Returns true if the snapshots take long enough to digest that reading should not wait for that.
   */
  boolean isLarge() {
    return blocks.getBlockCount() - blocks.getSnapshots().size() > MIN_LARGE_BLOCK_COUNT;
  }

  /** Returns the digest of each snapshot as it was written, or nothing before the last write. */
  List<Integer> getDigests() {
    return puller.isComplete()
        ? digests.stream().map(SnapshotDigest::getValue).toList()
        : List.of();
  }

  @Override
  public void requestBlocks(String source, int firstBlock, int endBlock) {
    client.sendRequest(source, new TransferMessage.ReadBlocks(transferId, firstBlock, endBlock));
  }

  @Override
  public void writeBlocks(int firstBlock, int endBlock, byte[] bytes, Runnable onWritten) {
    client.submitWrite(
        sink.getExecutor(),
        () -> writeParts(blocks.listParts(firstBlock, endBlock), bytes),
        () ->
            sink.paceWrite(
                bytes.length,
                () -> {
                  onWritten.run();
                  onProgress.run();
                }));
  }

  private void writeParts(List<BlockMap.Part> parts, byte[] bytes) throws IOException {
    for (BlockMap.Part part : parts) {
      if (part.snapshotOffset() == 0) {
        sink.startSnapshot(blocks.getSnapshots().get(part.snapshotIndex()));
      }
      digests.get(part.snapshotIndex()).addBlocks(bytes, part.chunkOffset(), part.length());
      sink.writeBlocks(bytes, part.chunkOffset(), part.length());
    }
    ChunkArrays.releaseArray(bytes);
  }
}
