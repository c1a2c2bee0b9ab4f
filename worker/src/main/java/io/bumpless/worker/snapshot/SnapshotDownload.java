package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import io.bumpless.protocol.codec.ChunkArrays;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One snapshot transfer. The destination pulls chunks, so the source keeps no queue for it. */
public final class SnapshotDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final long MIN_LOGGED_BYTES = 64 << 20;
  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;
  private static final long RETRY_INTERVAL_NS = 600_000_000;

  /** After this many retries without any chunk, the source counts as dead. */
  private static final int MAX_RETRY_COUNT = 3;

  private record Request(int length, long windowBytes, long sentNs) {}

  private final long transferId;
  private final SnapshotFinder.Source source;
  private final SnapshotSink sink;
  private final SnapshotDownloader downloader;
  private final TransferWindow window;
  private final NavigableMap<Long, Request> requests = new TreeMap<>();
  private final Map<Long, SnapshotChunk> earlyChunks = new HashMap<>();
  private long tick;
  private long sizeBytes;
  private long requestedBytes;
  private long receivedBytes;
  private long writtenBytes;
  private long startNs;
  private long pauseAtStartNs;
  private long writeNs;
  private long lastActivityNs;
  private int retryCount;
  private boolean isClosed;

  /** Confined to the sink's lane. */
  private boolean isCorrupt;

  SnapshotDownload(
      long transferId,
      SnapshotFinder.Source source,
      SnapshotSink sink,
      SnapshotDownloader downloader,
      TransferWindow window) {
    this.transferId = transferId;
    this.source = source;
    this.sink = sink;
    this.downloader = downloader;
    this.window = window;
    this.tick = source.offer().isLive() ? ReadSnapshot.CURRENT_TICK : source.offer().tick();
    this.sizeBytes = source.offer().sizeBytes();
  }

  /** Ends the transfer and frees the source's snapshot. The sink gets no further callback. */
  public void close() {
    if (!isClosed && sizeBytes >= MIN_LOGGED_BYTES) {
      LOGGER.info(
          "A transfer from {} ended: streamId={} writtenBytes={} sizeBytes={} durationMs={} writeMs={} pacedMs={}",
          source.worker(),
          source.streamId(),
          writtenBytes,
          sizeBytes,
          (lastActivityNs - startNs) / 1_000_000,
          writeNs / 1_000_000,
          (downloader.getTotalPauseNs() - pauseAtStartNs) / 1_000_000);
    }
    isClosed = true;
    requests.values().forEach(request -> window.release(request.windowBytes()));
    requests.clear();
    downloader.removeDownload(transferId);
    downloader.send(source.worker(), new WorkerPeerMessage.CloseSnapshot(transferId));
  }

  /** Fills the window. Only the first chunk is requested until it has told the snapshot's size. */
  void requestChunks(long nowNs) {
    while (requestedBytes == 0
        || (receivedBytes > 0
            && requestedBytes < sizeBytes
            && requestedBytes - writtenBytes < MAX_UNWRITTEN_BYTES)) {
      int length = window.getChunkBytes();
      if (length == 0) {
        return;
      }
      if (requests.isEmpty()) {
        lastActivityNs = nowNs;
      }
      if (requestedBytes == 0) {
        startNs = nowNs;
        pauseAtStartNs = downloader.getTotalPauseNs();
      }
      Request request = new Request(length, Math.min(length, sizeBytes - requestedBytes), nowNs);
      window.acquire(request.windowBytes());
      requests.put(requestedBytes, request);
      sendRequest(requestedBytes, request);
      requestedBytes += length;
    }
  }

  void handleChunk(SnapshotChunk chunk, long nowNs) {
    Request request = requests.remove(chunk.offset());
    if (request == null) {
      return;
    }
    window.release(request.windowBytes());
    window.recordDelivery(chunk.bytes().length, request.sentNs(), nowNs);
    if (chunk.offset() == 0) {
      tick = chunk.tick();
      sizeBytes = chunk.sizeBytes();
    } else if (chunk.tick() != tick) {
      // A delayed copy of the first request has opened another snapshot.
      fail();
      return;
    }
    earlyChunks.put(chunk.offset(), chunk);
    for (SnapshotChunk next; (next = earlyChunks.remove(receivedBytes)) != null; ) {
      lastActivityNs = nowNs;
      retryCount = 0;
      receivedBytes += next.bytes().length;
      submitWrite(next);
    }
  }

  void retry(long nowNs) {
    if (requests.isEmpty() || nowNs - lastActivityNs < RETRY_INTERVAL_NS) {
      return;
    }
    lastActivityNs = nowNs;
    // This worker can only be slow, and starting all its loads again would make it slower.
    if (++retryCount > MAX_RETRY_COUNT && !downloader.isLocal(source.worker())) {
      downloader.failDownloadsFrom(source.worker());
    } else {
      requests.forEach(this::sendRequest);
    }
  }

  String getSourceWorker() {
    return source.worker();
  }

  void fail() {
    close();
    sink.handleFailure();
  }

  private void sendRequest(long offset, Request request) {
    downloader.send(
        source.worker(),
        new ReadSnapshot(
            transferId, source.streamId(), tick, offset, request.length(), receivedBytes));
  }

  private void submitWrite(SnapshotChunk chunk) {
    int length = chunk.bytes().length;
    downloader.submitWrite(
        sink.getLane(),
        () -> writeChunk(chunk),
        write -> {
          if (isClosed) {
            return;
          }
          writtenBytes += length;
          writeNs += write.durationNs();
          if (!write.result()) {
            fail();
          } else if (writtenBytes == sizeBytes) {
            close();
            sink.handleCompletion(tick);
          }
        });
  }

  private boolean writeChunk(SnapshotChunk chunk) throws IOException {
    isCorrupt |= Checksums.computeCrc32c(chunk.bytes()) != chunk.checksum();
    if (isCorrupt) {
      return false;
    }
    if (chunk.offset() == 0) {
      sink.open(chunk.tick(), chunk.sizeBytes());
    }
    isCorrupt = !sink.write(chunk.bytes());
    ChunkArrays.releaseArray(chunk.bytes());
    return !isCorrupt;
  }
}
