package io.bumpless.worker.snapshot;

import io.bumpless.model.Timing;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayList;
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

  /** These go first: a stored snapshot is loaded when no running replica can serve its region. */
  private static final int MAX_ACTIVE_STORED_DOWNLOADS = 128;

  /** Starting a smaller transfer again costs less than waiting for a common tick. */
  static final int MIN_MULTI_SOURCE_BYTES = 32 << 20;

  /** The time for a request to reach every host before that steps the common tick. */
  private static final long LEAD_US = 200_000;

  /**
   * Destinations that start together pick the same tick, so a source opens one snapshot for all.
   */
  private static final long ALIGNMENT_US = 500_000;

  /**
   * Two hosts that differ recompute after their next snapshot, well within this many transfers. If
   * they still differ, the code is nondeterministic, and neither image is better.
   */
  static final int MAX_TIE_COUNT = 100;

  private final Environment environment;
  private final Pacer pacer;
  private final Map<Long, SnapshotDownload> downloads = new LinkedHashMap<>();
  private final Map<Long, SnapshotDownload> storedDownloads = new LinkedHashMap<>();
  private final Map<String, TransferWindow> windowsBySource = new HashMap<>();
  private final Map<Integer, List<String>> excludedWorkersByStream = new HashMap<>();
  private final Map<Integer, Integer> tieCountsByStream = new HashMap<>();
  private long leadTicks;
  private long alignmentTicks = 1;
  private boolean hasNewCapacity;

  public SnapshotDownloader(Environment environment, Pacer pacer) {
    this.environment = environment;
    this.pacer = pacer;
    windowsBySource.put(environment.nodeName(), TransferWindow.createLocalWindow());
  }

  public void setTiming(Timing timing) {
    leadTicks = timing.countTicks(LEAD_US);
    alignmentTicks = Math.max(1, timing.countTicks(ALIGNMENT_US));
  }

  /** Reads the snapshot that {@code source} has offered. */
  public SnapshotDownload start(SnapshotFinder.Source source, SnapshotSink sink) {
    return start(source, List.of(), false, sink);
  }

  /**
   * Like {@link #start(SnapshotFinder.Source, SnapshotSink)}, but a large running state is opened
   * on all {@code hosts} at one later tick, so that any of them can supply any part. If {@code
   * isVoted}, so is a small one, and a second host confirms the image.
   */
  public SnapshotDownload start(
      SnapshotFinder.Source source, List<String> hosts, boolean isVoted, SnapshotSink sink) {
    long transferId = environment.random().nextLong();
    SnapshotDownload download = new SnapshotDownload(transferId, source, sink, this);
    downloads.put(transferId, download);
    if (!download.isLive()) {
      storedDownloads.put(transferId, download);
    }
    hasNewCapacity = true;
    boolean isLarge = source.offer().sizeBytes() >= MIN_MULTI_SOURCE_BYTES;
    List<String> peers =
        download.isLive() && (isLarge || isVoted) ? selectPeers(source, hosts) : List.of();
    if (peers.size() > 1) {
      // The phase keeps the hundreds of small snapshots of a restarted worker from sharing a tick.
      long phaseTicks = isLarge ? 0 : source.streamId();
      long earliestTick = source.offer().tick() + leadTicks + 1;
      long futureTick = earliestTick + Math.floorMod(phaseTicks - earliestTick, alignmentTicks);
      download.openSources(peers, futureTick, isVoted);
    } else {
      download.openOfferedSource();
    }
    return download;
  }

  public void handleChunk(String sender, WorkerPeerMessage.SnapshotChunk chunk) {
    SnapshotDownload download = downloads.get(chunk.transferId());
    if (download != null) {
      download.handleChunk(sender, chunk, getNowNs());
      hasNewCapacity = true;
    }
  }

  public void handleUnavailable(String sender, long transferId) {
    SnapshotDownload download = downloads.get(transferId);
    if (download != null) {
      download.removeSource(sender);
      hasNewCapacity = true;
    }
  }

  /** Repeats lost requests, and fails the transfers whose sources are all silent. */
  public void retry(long nowNs) {
    for (SnapshotDownload download : List.copyOf(downloads.values())) {
      download.retry(nowNs);
      hasNewCapacity = true;
    }
  }

  /** Sends the requests for which this turn has made room. */
  public void flush() {
    if (hasNewCapacity) {
      hasNewCapacity = false;
      int storedCount = requestChunks(false, MAX_ACTIVE_STORED_DOWNLOADS);
      requestChunks(true, MAX_ACTIVE_DOWNLOADS - storedCount);
    }
  }

  /** Includes the queued transfers, which would otherwise time out one after another. */
  void removeSilentSource(String worker) {
    for (SnapshotDownload download : List.copyOf(downloads.values())) {
      download.removeSource(worker);
    }
  }

  /** Records that the image of {@code workers} differed from that of more replicas. */
  void excludeFromNextDownload(int streamId, List<String> workers) {
    excludedWorkersByStream.put(streamId, workers);
  }

  /** Counts an image that one host confirmed and one denied. Returns true if it must be refused. */
  boolean recordTie(int streamId) {
    return tieCountsByStream.merge(streamId, 1, Integer::sum) <= MAX_TIE_COUNT;
  }

  void clearTies(int streamId) {
    tieCountsByStream.remove(streamId);
  }

  DownloadSource createSource(String worker) {
    return new DownloadSource(
        worker, windowsBySource.computeIfAbsent(worker, _ -> new TransferWindow()));
  }

  long getNowNs() {
    return environment.clock().getMonotonicNs();
  }

  long getTotalPauseNs() {
    return pacer.getTotalPauseNs();
  }

  boolean isLocal(String worker) {
    return worker.equals(environment.nodeName());
  }

  void removeDownload(long transferId) {
    downloads.remove(transferId);
    storedDownloads.remove(transferId);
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

  /** Continues the oldest {@code maxCount} live or stored downloads, and returns their count. */
  private int requestChunks(boolean isLive, int maxCount) {
    long nowNs = getNowNs();
    int count = 0;
    Iterator<SnapshotDownload> oldestFirst =
        (isLive ? downloads : storedDownloads).values().iterator();
    while (count < maxCount && oldestFirst.hasNext()) {
      SnapshotDownload download = oldestFirst.next();
      if (download.isLive() == isLive) {
        download.requestChunks(nowNs);
        count++;
      }
    }
    return count;
  }

  private List<String> selectPeers(SnapshotFinder.Source source, List<String> hosts) {
    List<String> peers = new ArrayList<>(hosts);
    peers.remove(environment.nodeName());
    peers.removeAll(excludedWorkersByStream.getOrDefault(source.streamId(), List.of()));
    excludedWorkersByStream.remove(source.streamId());
    return peers;
  }
}
