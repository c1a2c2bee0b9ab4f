package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Environment;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;

/** Everything that stores, finds and transfers snapshots on one worker. */
public final class SnapshotService {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final Environment environment;
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private final SnapshotFinder finder;
  private final SnapshotDownloader downloader;
  private final SnapshotServer server;
  private final SnapshotArchiver archiver;

  public SnapshotService(Environment environment, LiveStates liveStates, Pacer pacer) {
    this.environment = environment;
    store = new CheckpointStore(environment);
    writer = new CheckpointWriter(environment, store, pacer);
    finder = new SnapshotFinder(environment);
    downloader = new SnapshotDownloader(environment, pacer);
    server = new SnapshotServer(environment, liveStates, store, pacer);
    archiver = new SnapshotArchiver(environment, store, finder, downloader);
  }

  public void start() throws IOException {
    store.load();
    archiver.start();
    environment.scheduler().scheduleRepeating(RETRY_INTERVAL_NS, this::handleTimeouts);
  }

  /** Sends this turn's queries and requests. */
  public void flush() {
    finder.flush();
    downloader.flush();
  }

  public CheckpointStore getStore() {
    return store;
  }

  public CheckpointWriter getWriter() {
    return writer;
  }

  public SnapshotFinder getFinder() {
    return finder;
  }

  public SnapshotDownloader getDownloader() {
    return downloader;
  }

  public SnapshotServer getServer() {
    return server;
  }

  public SnapshotArchiver getArchiver() {
    return archiver;
  }

  private void handleTimeouts() {
    long nowNs = environment.clock().getMonotonicNs();
    finder.retry();
    downloader.retry(nowNs);
    server.closeIdleUploads(nowNs);
  }
}
