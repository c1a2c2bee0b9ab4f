package io.bumpless.worker.snapshot;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sources of one download. The first to answer, which is usually the nearest, is active, and
 * the others are standbys. A standby becomes active only when a source fails or the transfer is
 * slow, because bulk traffic between sites delays their cycles.
 */
final class SourceSet {
  private static final long RATE_INTERVAL_NS = 1_000_000_000;

  /** Below this rate, which moves 2 GiB in 32 s, one more source becomes active per interval. */
  private static final double MIN_BYTES_PER_NS = (64 << 20) / 1e9;

  private final List<DownloadSource> sources = new ArrayList<>();
  private final List<DownloadSource> activeSources = new ArrayList<>();

  /** In the order of their first answers. */
  private final List<DownloadSource> standbys = new ArrayList<>();

  private int targetActiveCount = 1;
  private long intervalStartNs;
  private long intervalBytes;
  private boolean isLimitedBySink;

  List<DownloadSource> copySources() {
    return List.copyOf(sources);
  }

  List<DownloadSource> getActiveSources() {
    return activeSources;
  }

  int getSourceCount() {
    return sources.size();
  }

  @Nullable DownloadSource findSource(String worker) {
    for (DownloadSource source : sources) {
      if (source.getWorker().equals(worker)) {
        return source;
      }
    }
    return null;
  }

  void addSource(DownloadSource source) {
    sources.add(source);
  }

  /** Returns false while {@code source} may still be waiting for the snapshot's tick. */
  boolean isReady(DownloadSource source) {
    return activeSources.contains(source) || standbys.contains(source);
  }

  void markReady(DownloadSource source, long nowNs) {
    if (!isReady(source)) {
      standbys.add(source);
      activateStandbys(nowNs);
    }
  }

  void removeSource(DownloadSource source, long nowNs) {
    sources.remove(source);
    activeSources.remove(source);
    standbys.remove(source);
    activateStandbys(nowNs);
  }

  void recordDelivery(int sizeBytes) {
    intervalBytes += sizeBytes;
  }

  /** Records that requests waited for the sink, so more sources would gain nothing. */
  void recordSinkBacklog() {
    isLimitedBySink = true;
  }

  void activateStandbyIfSlow(long nowNs) {
    long elapsedNs = nowNs - intervalStartNs;
    if (standbys.isEmpty() || elapsedNs < RATE_INTERVAL_NS) {
      return;
    }
    if (!isLimitedBySink && intervalBytes < elapsedNs * MIN_BYTES_PER_NS) {
      targetActiveCount++;
      activateStandbys(nowNs);
    }
    startInterval(nowNs);
  }

  private void activateStandbys(long nowNs) {
    while (activeSources.size() < targetActiveCount && !standbys.isEmpty()) {
      DownloadSource source = standbys.removeFirst();
      source.setProbe(null, nowNs);
      activeSources.add(source);
      startInterval(nowNs);
    }
  }

  private void startInterval(long nowNs) {
    intervalStartNs = nowNs;
    intervalBytes = 0;
    isLimitedBySink = false;
  }
}
