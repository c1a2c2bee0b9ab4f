package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One worker that has the image of a {@link SnapshotDownload}, and its unanswered requests. */
final class DownloadSource {
  private static final long RETRY_INTERVAL_NS = 600_000_000;

  /** After this many retries without progress, the source counts as dead. */
  private static final int MAX_RETRY_COUNT = 3;

  record Request(int length, long windowBytes, long sentNs) {}

  /**
   * A request for no bytes. It keeps a standby's snapshot open, lets it release everything before
   * {@code offset}, and compares that part with the destination's.
   */
  record Probe(long offset, int expectedChecksum) {}

  private final String worker;
  private final TransferWindow window;
  private final NavigableMap<Long, Request> requestsByOffset = new TreeMap<>();
  private @Nullable Probe probe;
  private long lastActivityNs;
  private int retryCount;

  DownloadSource(String worker, TransferWindow window) {
    this.worker = worker;
    this.window = window;
  }

  String getWorker() {
    return worker;
  }

  /** Returns the length for the next request, or 0 if the window is full. */
  int getChunkBytes() {
    return window.getChunkBytes();
  }

  NavigableMap<Long, Request> getRequestsByOffset() {
    return requestsByOffset;
  }

  @Nullable Probe getProbe() {
    return probe;
  }

  void setProbe(@Nullable Probe newProbe, long nowNs) {
    probe = newProbe;
    resetTimeout(nowNs);
  }

  void addRequest(long offset, Request request) {
    if (requestsByOffset.isEmpty()) {
      resetTimeout(request.sentNs());
    }
    window.acquire(request.windowBytes());
    requestsByOffset.put(offset, request);
  }

  /** Removes and returns the request that {@code chunk} answers, or null if none is open. */
  @Nullable Request completeRequest(SnapshotChunk chunk, long nowNs) {
    Request request = requestsByOffset.remove(chunk.offset());
    if (request == null) {
      return null;
    }
    window.release(request.windowBytes());
    window.recordDelivery(chunk.bytes().length, request.sentNs(), nowNs);
    // Later chunks must not postpone the retry of a lost one.
    if (requestsByOffset.lowerKey(chunk.offset()) == null) {
      resetTimeout(nowNs);
    }
    return request;
  }

  /** Counts a retry and returns true if the open requests have timed out. */
  boolean startRetryIfDue(long nowNs) {
    if ((requestsByOffset.isEmpty() && probe == null)
        || nowNs - lastActivityNs < RETRY_INTERVAL_NS) {
      return false;
    }
    lastActivityNs = nowNs;
    retryCount++;
    return true;
  }

  boolean hasExhaustedRetries() {
    return retryCount > MAX_RETRY_COUNT;
  }

  void cancelRequests() {
    requestsByOffset.values().forEach(request -> window.release(request.windowBytes()));
    requestsByOffset.clear();
    probe = null;
  }

  private void resetTimeout(long nowNs) {
    lastActivityNs = nowNs;
    retryCount = 0;
  }
}
