package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** The destination side of all snapshot transfers of one worker. */
public final class SnapshotDownloader {
  /**
   * A restarted worker needs hundreds of snapshots; this keeps each burst short at their sources.
   */
  private static final int MAX_ACTIVE_DOWNLOADS = 32;

  private final Environment environment;
  private final Pacer pacer;
  private final Map<Long, SnapshotDownload> downloads = new LinkedHashMap<>();
  private final Map<String, TransferWindow> windowsBySource = new HashMap<>();
  private boolean hasNewCapacity;

  public SnapshotDownloader(Environment environment, Pacer pacer) {
    this.environment = environment;
    this.pacer = pacer;
  }

  public SnapshotDownload start(SnapshotFinder.Source source, SnapshotSink sink) {
    long transferId = environment.random().nextLong();
    TransferWindow window =
        windowsBySource.computeIfAbsent(source.worker(), _ -> new TransferWindow());
    SnapshotDownload download = new SnapshotDownload(transferId, source, sink, this, window);
    downloads.put(transferId, download);
    hasNewCapacity = true;
    return download;
  }

  public void handleChunk(WorkerPeerMessage.SnapshotChunk chunk) {
    SnapshotDownload download = downloads.get(chunk.transferId());
    if (download != null) {
      download.handleChunk(chunk, environment.clock().getMonotonicNs());
      hasNewCapacity = true;
    }
  }

  public void handleUnavailable(long transferId) {
    SnapshotDownload download = downloads.get(transferId);
    if (download != null) {
      download.fail();
    }
  }

  /** Repeats lost requests, and fails the transfers whose source is silent. */
  public void retry(long nowNs) {
    for (SnapshotDownload download : List.copyOf(downloads.values())) {
      download.retry(nowNs);
    }
  }

  /** Sends the requests for which this turn has made room. */
  public void flush() {
    if (hasNewCapacity) {
      hasNewCapacity = false;
      long nowNs = environment.clock().getMonotonicNs();
      Iterator<SnapshotDownload> oldestFirst = downloads.values().iterator();
      for (int count = 0; count < MAX_ACTIVE_DOWNLOADS && oldestFirst.hasNext(); count++) {
        oldestFirst.next().requestChunks(nowNs);
      }
    }
  }

  /** Includes the queued transfers, which would otherwise time out one after another. */
  void failDownloadsFrom(String worker) {
    for (SnapshotDownload download : List.copyOf(downloads.values())) {
      if (download.getSourceWorker().equals(worker)) {
        download.fail();
      }
    }
  }

  long getTotalPauseNs() {
    return pacer.getTotalPauseNs();
  }

  boolean isLocal(String worker) {
    return worker.equals(environment.nodeName());
  }

  void removeDownload(long transferId) {
    downloads.remove(transferId);
    hasNewCapacity = true;
  }

  void send(String worker, WorkerPeerMessage message) {
    environment.transport().send(worker, Transport.TrafficClass.BULK, message);
  }

  void submitWrite(
      Scheduler.Lane lane, Callable<Boolean> write, Consumer<Pacer.Timed<Boolean>> onCompletion) {
    pacer.submitTimed(
        lane,
        write,
        timed -> {
          hasNewCapacity = true;
          onCompletion.accept(timed);
        });
  }
}
