package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.worker.snapshot.ImageDigest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Pulls the blocks of a download from one source at a time, and writes and digests them in order.
 */
final class ChunkReader {
  private static final long RETRY_INTERVAL_NS = 600_000_000;

  private static final int MIN_LARGE_BLOCK_COUNT = 1024;

  /** Includes the chunks in flight. */
  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;

  private record Request(TransferMessage.ReadBlocks message, int sizeBytes, long sentNs) {}

  private record Received(TransferMessage.ReadBlocks range, byte[] bytes) {}

  private final ImageClient client;
  private final long transferId;
  private final BlockMap blocks;
  private final ImageSink sink;
  private final Runnable onWritten;
  private final List<ImageDigest> digests;
  private final NavigableMap<Integer, Request> requests = new TreeMap<>();
  private final Map<Integer, Received> earlyChunks = new HashMap<>();
  private String source;
  private int requestedEndBlock;
  private int receivedEndBlock;
  private long receivedBytes;
  private long requestedBytes;
  private long writtenBytes;
  private long lastProgressNs;

  ChunkReader(
      ImageClient client,
      long transferId,
      BlockMap blocks,
      String source,
      ImageSink sink,
      Runnable onWritten) {
    this.client = client;
    this.transferId = transferId;
    this.blocks = blocks;
    this.source = source;
    this.sink = sink;
    this.onWritten = onWritten;
    digests = Stream.generate(ImageDigest::new).limit(blocks.getImages().size()).toList();
  }

  List<TransferMessage.Image> getImages() {
    return blocks.getImages();
  }

  /**
   * Returns true if the images take long enough to digest that reading should not wait for that.
   */
  boolean isLarge() {
    return blocks.getBlockCount() - blocks.getImages().size() > MIN_LARGE_BLOCK_COUNT;
  }

  String getSource() {
    return source;
  }

  int getReceivedEndBlock() {
    return receivedEndBlock;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the digest of each image as it was written, or nothing before the last write. */
  List<Integer> getDigests() {
    return receivedEndBlock == blocks.getBlockCount() && writtenBytes == receivedBytes
        ? digests.stream().map(ImageDigest::getValue).toList()
        : List.of();
  }

  /** Continues at the first missing block. */
  void switchSource(String newSource) {
    cancelRequests();
    source = newSource;
  }

  void cancelRequests() {
    requests.values().forEach(request -> client.getWindow(source).release(request.sizeBytes()));
    requests.clear();
    earlyChunks.clear();
    requestedEndBlock = receivedEndBlock;
    requestedBytes = receivedBytes;
  }

  void requestChunks() {
    TransferWindow window = client.getWindow(source);
    while (requestedEndBlock < blocks.getBlockCount()
        && requestedBytes - writtenBytes < MAX_UNWRITTEN_BYTES
        && window.getChunkBytes() > 0) {
      int endBlock = blocks.findEndBlock(requestedEndBlock, window.getChunkBytes());
      Request request =
          new Request(
              new TransferMessage.ReadBlocks(transferId, requestedEndBlock, endBlock),
              blocks.countBytes(requestedEndBlock, endBlock),
              client.getNowNs());
      lastProgressNs = requests.isEmpty() ? request.sentNs() : lastProgressNs;
      requests.put(requestedEndBlock, request);
      window.acquire(request.sizeBytes());
      client.sendRequest(source, request.message());
      requestedEndBlock = endBlock;
      requestedBytes += request.sizeBytes();
    }
  }

  void handleChunk(String sender, TransferMessage.Chunk chunk) {
    Request request = requests.get(chunk.firstBlock());
    if (request == null || !sender.equals(source) || chunk.bytes().length != request.sizeBytes()) {
      return;
    }
    requests.remove(chunk.firstBlock());
    TransferWindow window = client.getWindow(source);
    window.release(request.sizeBytes());
    window.recordDelivery(request.sizeBytes(), request.sentNs(), client.getNowNs());
    earlyChunks.put(chunk.firstBlock(), new Received(request.message(), chunk.bytes()));
    for (Received next; (next = earlyChunks.remove(receivedEndBlock)) != null; ) {
      submitWrite(next);
    }
  }

  void checkTimeouts(long nowNs) {
    if (nowNs - lastProgressNs >= RETRY_INTERVAL_NS) {
      lastProgressNs = nowNs;
      requests.values().forEach(request -> client.sendRequest(source, request.message()));
    }
  }

  private void submitWrite(Received chunk) {
    lastProgressNs = client.getNowNs();
    receivedEndBlock = chunk.range().endBlock();
    receivedBytes += chunk.bytes().length;
    client.submitWrite(
        sink.getLane(),
        () -> writeChunk(chunk),
        () ->
            sink.paceWrite(
                chunk.bytes().length,
                () -> {
                  writtenBytes += chunk.bytes().length;
                  onWritten.run();
                }));
  }

  private void writeChunk(Received chunk) throws IOException {
    for (BlockMap.Part part :
        blocks.listParts(chunk.range().firstBlock(), chunk.range().endBlock())) {
      if (part.imageOffset() == 0) {
        sink.startImage(blocks.getImages().get(part.imageIndex()));
      }
      digests.get(part.imageIndex()).addBlocks(chunk.bytes(), part.chunkOffset(), part.length());
      sink.writeBlocks(chunk.bytes(), part.chunkOffset(), part.length());
    }
    ChunkArrays.releaseArray(chunk.bytes());
  }
}
