package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Copies the snapshots of components that have one replica to this worker's disk, so that losing
 * the host's disk loses no state.
 */
public final class SnapshotArchiver {
  private static final long POLL_INTERVAL_NS = 1_000_000_000;

  /** Images up to this size share a file, because a file costs more than their bytes. */
  private static final long MAX_BATCHED_IMAGE_BYTES = 16 * 1024;

  private static final long BATCH_DELAY_NS = 200_000_000;

  private record Copy(int streamId, long maximumTick) {}

  private final Environment environment;
  private final CheckpointStore store;
  private final SnapshotFinder finder;
  private final SnapshotDownloader downloader;
  private final Set<Copy> runningCopies =
      new TreeSet<>(Comparator.comparingInt(Copy::streamId).thenComparingLong(Copy::maximumTick));

  /** Complete images that wait for their file; at most one per component. */
  private final List<BatchedSink> batch = new ArrayList<>();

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

  /** Copies the newest snapshot in a range of ticks from {@code workers}, unless that has begun. */
  void copySnapshot(int streamId, List<String> workers, long minimumTick, long maximumTick) {
    Copy copy = new Copy(streamId, maximumTick);
    if (runningCopies.add(copy)) {
      finder.findStored(
          streamId,
          workers,
          minimumTick,
          maximumTick,
          result ->
              result
                  .source()
                  .ifPresentOrElse(
                      source -> downloader.start(source, createSink(copy, source)),
                      () -> runningCopies.remove(copy)));
    }
  }

  private void pollHosts() {
    for (WorkerAssignment.ComponentPlan plan : plans) {
      if (plan.hosts().size() == 1) {
        NavigableSet<Long> ticks = store.getTicks(plan.streamId());
        copySnapshot(
            plan.streamId(), plan.hosts(), ticks.isEmpty() ? 0 : ticks.last() + 1, Long.MAX_VALUE);
      }
    }
  }

  /** The image of a saved state is not batched, because it would keep the whole file on disk. */
  private SnapshotSink createSink(Copy copy, SnapshotFinder.Source source) {
    boolean isBatched =
        copy.maximumTick() == Long.MAX_VALUE
            && source.offer().sizeBytes() <= MAX_BATCHED_IMAGE_BYTES;
    return isBatched ? new BatchedSink(copy) : new FileSink(copy);
  }

  private void writeBatch() {
    List<BatchedSink> images = List.copyOf(batch);
    batch.clear();
    CheckpointFile.Writer file = new CheckpointFile.Writer(environment);
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.DISK,
            () -> {
              for (BatchedSink image : images) {
                file.startImage(image.copy.streamId(), image.tick, image.content.size());
                file.writeBlocks(image.content.toByteArray(), image.content.size());
              }
              return file.finish();
            },
            index -> {
              store.addFile(index);
              images.forEach(image -> runningCopies.remove(image.copy));
            });
  }

  private final class BatchedSink implements SnapshotSink {
    private final Copy copy;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private long tick;

    BatchedSink(Copy copy) {
      this.copy = copy;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.DISK;
    }

    @Override
    public void open(long tick, long sizeBytes) {
      this.tick = tick;
    }

    @Override
    public boolean write(byte[] bytes) {
      content.writeBytes(bytes);
      return true;
    }

    @Override
    public void handleCompletion(long tick) {
      if (batch.isEmpty()) {
        environment.scheduler().schedule(BATCH_DELAY_NS, SnapshotArchiver.this::writeBatch);
      }
      batch.add(this);
    }

    @Override
    public void handleFailure() {
      runningCopies.remove(copy);
    }
  }

  private final class FileSink implements SnapshotSink {
    private final Copy copy;
    private final CheckpointFile.Writer file = new CheckpointFile.Writer(environment);

    FileSink(Copy copy) {
      this.copy = copy;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.DISK;
    }

    @Override
    public void open(long tick, long sizeBytes) {
      file.startImage(copy.streamId(), tick, sizeBytes);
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
                runningCopies.remove(copy);
              });
    }

    @Override
    public void handleFailure() {
      environment.scheduler().execute(getLane(), file::discard, () -> runningCopies.remove(copy));
    }
  }
}
