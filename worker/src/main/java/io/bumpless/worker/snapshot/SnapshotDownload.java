package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import io.bumpless.worker.scheduling.Pacer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One snapshot transfer, from one or several workers with the image of the same tick. The
 * destination pulls chunks, so a source keeps no queue for it.
 *
 * <p>A chunk is accepted only if its source has the same checksum for all bytes before it. So the
 * result is the whole image of one replica, never a mixture of different ones. A voted component's
 * image also needs the checksum of a second replica, because a copy of a wrong state would outvote
 * the right one.
 */
public final class SnapshotDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final long MIN_LOGGED_BYTES = 64 << 20;
  private static final long MAX_SINK_BACKLOG_BYTES = 4 << 20;

  /** Includes the chunks in flight, and those that wait for a slower source's. */
  private static final long MAX_UNWRITTEN_BYTES = 12 << 20;

  private record EarlyChunk(DownloadSource source, int requestedLength, SnapshotChunk chunk) {}

  private final long transferId;
  private final SnapshotFinder.Source offered;
  private final SnapshotSink sink;
  private final ChunkWriter writer;
  private final SnapshotDownloader downloader;
  private final SourceSet sources = new SourceSet();
  private final Map<Long, EarlyChunk> earlyChunks = new HashMap<>();
  private final Map<String, Long> bytesByWorker = new TreeMap<>();

  /** The ranges that a removed source did not deliver. */
  private final NavigableMap<Long, Integer> missingLengthsByOffset = new TreeMap<>();

  /** The workers whose checksum of the whole image equals {@link #receivedChecksum}. */
  private final Set<String> confirmingWorkers = new HashSet<>();

  private long tick;
  private long sizeBytes;
  private long requestedBytes;
  private long receivedBytes;
  private int receivedChecksum;
  private long writtenBytes;
  private long startNs;
  private long pauseAtStartNs;
  private long writeNs;
  private int chunkCount;
  private int mismatchCount;
  private boolean hasFallback;
  private boolean needsConfirmation;
  private boolean isClosed;

  SnapshotDownload(
      long transferId,
      SnapshotFinder.Source offered,
      SnapshotSink sink,
      SnapshotDownloader downloader) {
    this.transferId = transferId;
    this.offered = offered;
    this.sink = sink;
    this.downloader = downloader;
    writer = new ChunkWriter(sink);
    sizeBytes = offered.offer().sizeBytes();
  }

  /** Ends the transfer and frees the sources' snapshots. The sink gets no further callback. */
  public void close() {
    if (!isClosed && requestedBytes > 0 && sizeBytes >= MIN_LOGGED_BYTES) {
      LOGGER.info(
          "A transfer from {} ended: streamId={} writtenBytes={} sizeBytes={} chunkCount={} durationMs={} writeMs={} pacedMs={}",
          bytesByWorker,
          offered.streamId(),
          writtenBytes,
          sizeBytes,
          chunkCount,
          (downloader.getNowNs() - startNs) / 1_000_000,
          writeNs / 1_000_000,
          (downloader.getTotalPauseNs() - pauseAtStartNs) / 1_000_000);
    }
    isClosed = true;
    sources.copySources().forEach(this::closeSource);
    downloader.removeDownload(transferId);
  }

  boolean isLive() {
    return offered.offer().isLive();
  }

  /** Reads from the worker that made the offer alone. */
  void openOfferedSource() {
    tick = offered.offer().isLive() ? ReadSnapshot.CURRENT_TICK : offered.offer().tick();
    DownloadSource source = downloader.createSource(offered.worker());
    sources.addSource(source);
    sources.markReady(source, downloader.getNowNs());
  }

  /** Asks {@code workers} for the image of {@code futureTick}. If none has it, takes the offer. */
  void openSources(List<String> workers, long futureTick, boolean isVoted) {
    needsConfirmation = isVoted;
    tick = futureTick;
    hasFallback = true;
    workers.forEach(worker -> sources.addSource(downloader.createSource(worker)));
    probeStandbys(downloader.getNowNs());
  }

  /** Fills the window of each active source. */
  void requestChunks(long nowNs) {
    for (DownloadSource source : sources.getActiveSources()) {
      while (source.getChunkBytes() > 0 && !missingLengthsByOffset.isEmpty()) {
        Map.Entry<Long, Integer> missing = missingLengthsByOffset.pollFirstEntry();
        requestChunk(source, missing.getKey(), missing.getValue(), nowNs);
      }
      for (int length; (length = source.getChunkBytes()) > 0 && canRequestMore(); ) {
        requestChunk(source, requestedBytes, length, nowNs);
        requestedBytes += length;
      }
    }
  }

  void handleChunk(String worker, SnapshotChunk chunk, long nowNs) {
    DownloadSource source = sources.findSource(worker);
    if (source == null) {
      return;
    }
    if (chunk.bytes().length == 0) {
      handleProbeReply(source, chunk, nowNs);
      finishIfConfirmed();
      return;
    }
    DownloadSource.Request request = source.completeRequest(chunk, nowNs);
    if (request != null) {
      sources.recordDelivery(chunk.bytes().length);
      earlyChunks.put(chunk.offset(), new EarlyChunk(source, request.length(), chunk));
      for (EarlyChunk next; !isClosed && (next = earlyChunks.remove(receivedBytes)) != null; ) {
        if (matchesImage(next.chunk(), receivedChecksum)) {
          appendChunk(next.source(), next.chunk());
        } else {
          missingLengthsByOffset.put(receivedBytes, next.requestedLength());
          removeMismatchedSource(next.source());
        }
      }
    }
  }

  /** Repeats lost requests, removes silent sources, and keeps the standbys up to date. */
  void retry(long nowNs) {
    for (DownloadSource source : sources.copySources()) {
      if (!source.startRetryIfDue(nowNs)) {
        continue;
      }
      // This worker can only be slow, and starting all its loads again would make it slower.
      if (!source.hasExhaustedRetries() || downloader.isLocal(source.getWorker())) {
        repeatRequests(source);
      } else if (sources.isReady(source)) {
        downloader.removeSilentSource(source.getWorker());
      } else {
        removeSource(source.getWorker());
      }
    }
    sources.activateStandbyIfSlow(nowNs);
    probeStandbys(nowNs);
  }

  /** Continues without {@code worker}, or fails if it was the last source. */
  void removeSource(String worker) {
    DownloadSource source = sources.findSource(worker);
    if (source == null) {
      return;
    }
    source
        .getRequestsByOffset()
        .forEach((offset, request) -> missingLengthsByOffset.put(offset, request.length()));
    closeSource(source);
    if (sources.getSourceCount() > 0) {
      finishIfConfirmed();
      return;
    }
    if (hasFallback && requestedBytes == 0) {
      hasFallback = false;
      openOfferedSource();
    } else {
      fail();
    }
  }

  /** Only the first chunk is requested until it has told the snapshot's size. */
  private boolean canRequestMore() {
    return requestedBytes == 0
        || (receivedBytes > 0
            && requestedBytes < sizeBytes
            && !hasSinkBacklog()
            && requestedBytes - writtenBytes < MAX_UNWRITTEN_BYTES);
  }

  private boolean hasSinkBacklog() {
    return receivedBytes - writtenBytes >= MAX_SINK_BACKLOG_BYTES;
  }

  private void requestChunk(DownloadSource source, long offset, int length, long nowNs) {
    if (offset == 0) {
      startNs = nowNs;
      pauseAtStartNs = downloader.getTotalPauseNs();
    }
    source.addRequest(
        offset, new DownloadSource.Request(length, Math.min(length, sizeBytes - offset), nowNs));
    sendRequest(source, offset, length);
  }

  private void probeStandbys(long nowNs) {
    for (DownloadSource source : sources.copySources()) {
      boolean isProbed =
          isWholeImage(receivedBytes)
              ? !hasConfirmed(source)
              : !sources.getActiveSources().contains(source);
      if (source.getProbe() == null && isProbed) {
        source.setProbe(new DownloadSource.Probe(receivedBytes, receivedChecksum), nowNs);
        sendRequest(source, receivedBytes, 0);
      }
    }
  }

  private void repeatRequests(DownloadSource source) {
    DownloadSource.Probe probe = source.getProbe();
    if (probe != null) {
      sendRequest(source, probe.offset(), 0);
    }
    source
        .getRequestsByOffset()
        .forEach((offset, request) -> sendRequest(source, offset, request.length()));
  }

  private void sendRequest(DownloadSource source, long offset, int length) {
    downloader.send(
        source.getWorker(),
        new ReadSnapshot(
            transferId, offered.streamId(), tick, offset, length, Math.min(offset, receivedBytes)));
  }

  private void handleProbeReply(DownloadSource source, SnapshotChunk reply, long nowNs) {
    DownloadSource.Probe probe = source.getProbe();
    if (probe == null || probe.offset() != reply.offset()) {
      return;
    }
    source.setProbe(null, nowNs);
    if (matchesImage(reply, probe.expectedChecksum())) {
      sources.markReady(source, nowNs);
      recordEqualPrefix(source, probe.offset());
    } else {
      removeMismatchedSource(source);
    }
  }

  private void appendChunk(DownloadSource source, SnapshotChunk chunk) {
    int length = chunk.bytes().length;
    tick = chunk.tick();
    sizeBytes = chunk.sizeBytes();
    chunkCount++;
    receivedBytes += length;
    receivedChecksum = chunk.endChecksum();
    bytesByWorker.merge(source.getWorker(), (long) length, Long::sum);
    recordEqualPrefix(source, receivedBytes);
    if (hasSinkBacklog()) {
      sources.recordSinkBacklog();
    }
    downloader.submitWrite(
        sink.getLane(), () -> writer.writeChunk(chunk), write -> finishWrite(length, write));
  }

  /** The tick differs if a delayed copy of the first request has opened another snapshot. */
  private boolean matchesImage(SnapshotChunk chunk, int expectedChecksum) {
    return receivedBytes == 0
        || (chunk.tick() == tick
            && chunk.sizeBytes() == sizeBytes
            && chunk.startChecksum() == expectedChecksum);
  }

  private void removeMismatchedSource(DownloadSource source) {
    if (sources.findSource(source.getWorker()) == null) {
      return;
    }
    LOGGER.warn(
        "The snapshot of {} differs from the bytes received from {}: streamId={} tick={}",
        source.getWorker(),
        bytesByWorker.keySet(),
        offered.streamId(),
        tick);
    mismatchCount++;
    removeSource(source.getWorker());
    if (mismatchCount > sources.getSourceCount() && !isClosed) {
      failWithoutSources();
    }
  }

  /** Fails, and keeps the remaining sources out of the next attempt. */
  private void failWithoutSources() {
    downloader.excludeFromNextDownload(
        offered.streamId(), sources.copySources().stream().map(DownloadSource::getWorker).toList());
    fail();
  }

  private void recordEqualPrefix(DownloadSource source, long prefixBytes) {
    if (isWholeImage(prefixBytes)) {
      confirmingWorkers.add(source.getWorker());
    }
  }

  /** Until the first chunk, {@link #sizeBytes} is the offer's, which is 0 without tables. */
  private boolean isWholeImage(long prefixBytes) {
    return prefixBytes > 0 && prefixBytes == sizeBytes;
  }

  private boolean hasConfirmed(DownloadSource source) {
    return confirmingWorkers.contains(source.getWorker());
  }

  private void finishWrite(int length, Pacer.Timed<Boolean> write) {
    if (isClosed) {
      return;
    }
    writtenBytes += length;
    writeNs += write.durationNs();
    if (!write.result()) {
      fail();
    } else {
      finishIfConfirmed();
    }
  }

  private void finishIfConfirmed() {
    if (isClosed || !isWholeImage(writtenBytes)) {
      return;
    }
    boolean isUnconfirmed = needsConfirmation && confirmingWorkers.size() < 2;
    if (isUnconfirmed && !sources.copySources().stream().allMatch(this::hasConfirmed)) {
      probeStandbys(downloader.getNowNs());
    } else if (isUnconfirmed && mismatchCount > 1) {
      failWithoutSources();
    } else if (isUnconfirmed && mismatchCount == 1 && downloader.recordTie(offered.streamId())) {
      fail();
    } else {
      downloader.clearTies(offered.streamId());
      close();
      sink.handleCompletion(tick);
    }
  }

  private void closeSource(DownloadSource source) {
    source.cancelRequests();
    sources.removeSource(source, downloader.getNowNs());
    downloader.send(source.getWorker(), new WorkerPeerMessage.CloseSnapshot(transferId));
  }

  private void fail() {
    close();
    sink.handleFailure();
  }
}
