package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import org.agrona.collections.IntHashSet;

/**
 * Copies the snapshots of components that have one replica to this worker's disk, so that losing
 * the host's disk loses no state.
 */
public final class SnapshotArchiver {
  private static final long POLL_INTERVAL_NS = 1_000_000_000;

  private final Environment environment;
  private final CheckpointStore store;
  private final SnapshotFinder finder;
  private final SnapshotDownloader downloader;
  private final IntHashSet busyStreamIds = new IntHashSet();
  private List<WorkerAssignment.ComponentPlan> plans = List.of();

  public SnapshotArchiver(
      Environment environment,
      CheckpointStore store,
      SnapshotFinder finder,
      SnapshotDownloader downloader) {
    this.environment = environment;
    this.store = store;
    this.finder = finder;
    this.downloader = downloader;
  }

  public void start() {
    environment.scheduler().scheduleRepeating(POLL_INTERVAL_NS, this::pollHosts);
  }

  /** Sets the components for which this worker is an archive. */
  public void setPlans(List<WorkerAssignment.ComponentPlan> plans) {
    this.plans = plans;
  }

  private void pollHosts() {
    for (WorkerAssignment.ComponentPlan plan : plans) {
      int streamId = plan.streamId();
      if (plan.hosts().size() == 1 && busyStreamIds.add(streamId)) {
        NavigableSet<Long> ticks = store.getTicks(streamId);
        finder.findStored(
            streamId,
            plan.hosts(),
            ticks.isEmpty() ? 0 : ticks.last() + 1,
            result -> {
              if (result.source().isPresent()) {
                downloader.start(result.source().get(), new FileSink(streamId));
              } else {
                busyStreamIds.remove(streamId);
              }
            });
      }
    }
  }

  private final class FileSink implements SnapshotSink {
    private final int streamId;
    private final CheckpointFile.Writer file = new CheckpointFile.Writer(environment);

    FileSink(int streamId) {
      this.streamId = streamId;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.DISK;
    }

    @Override
    public void open(long tick, long sizeBytes) {
      file.startImage(streamId, tick, sizeBytes);
    }

    @Override
    public boolean write(byte[] bytes) throws IOException {
      file.writeBlocks(bytes, bytes.length);
      return true;
    }

    @Override
    public void handleCompletion(long tick) {
      environment
          .scheduler()
          .submit(
              getLane(),
              file::finish,
              index -> {
                store.addFile(index);
                busyStreamIds.remove(streamId);
              });
    }

    @Override
    public void handleFailure() {
      environment
          .scheduler()
          .execute(getLane(), file::discard, () -> busyStreamIds.remove(streamId));
    }
  }
}
