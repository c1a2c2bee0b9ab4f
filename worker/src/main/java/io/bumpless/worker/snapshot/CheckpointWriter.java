package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes snapshots of running replicas to disk. Small ones share a file, and so one fsync. */
public final class CheckpointWriter {
  /** Long enough for the replicas of one worker to reach the same tick. */
  private static final long COLLECTION_DELAY_NS = 70_000_000;

  /** With hundreds of regions, one is due at every tick, and each file costs several fsyncs. */
  private static final long SHARED_FILE_INTERVAL_NS = 1_000_000_000;

  private static final long SHARED_FILE_BURST_NS = 10 * SHARED_FILE_INTERVAL_NS;
  private static final long MAX_SHARED_IMAGE_BYTES = 4 << 20;
  private static final int SLICE_BYTES = 16 * SnapshotImage.BLOCK_BYTES;

  /** Caps the rate at 64 MiB/s, because a gateway's fsyncs may share the disk. */
  private static final long SLICE_INTERVAL_NS = 16_000_000;

  /** Per component, because each unwritten image retains the data that later steps overwrite. */
  private static final int MAX_PENDING_IMAGES = 4;

  /**
   * While no cut completes, each snapshot beyond these doubles the interval, which bounds disk use.
   */
  private static final int MAX_REGULAR_SNAPSHOTS = 4;

  private final Environment environment;
  private final CheckpointStore store;
  private final Pacer pacer;
  private final Map<Integer, List<SnapshotImage>> pendingImagesByStream = new HashMap<>();
  private final List<SnapshotImage> collected = new ArrayList<>();

  /** The time at which a token bucket allows the newest shared file. */
  private long sharedFileNs = Long.MIN_VALUE;

  /** Confined to the disk lane. */
  private byte[] slice = new byte[0];

  public CheckpointWriter(Environment environment, CheckpointStore store, Pacer pacer) {
    this.environment = environment;
    this.store = store;
    this.pacer = pacer;
  }

  /**
   * Returns false if a snapshot that is due exists already, or would let files or unwritten images
   * accumulate.
   */
  public boolean isSnapshotNeeded(
      int streamId, long tick, WorkerAssignment.CheckpointSchedule schedule) {
    return !hasSnapshot(streamId, tick)
        && Long.numberOfTrailingZeros(tick / schedule.intervalTicks())
            >= store.getTicks(streamId).size() - MAX_REGULAR_SNAPSHOTS
        && getPendingImages(streamId).size() < MAX_PENDING_IMAGES;
  }

  /** Returns true if the snapshot is stored or being written. */
  public boolean hasSnapshot(int streamId, long tick) {
    return store.getTicks(streamId).contains(tick) || isPending(streamId, tick);
  }

  /** Keeps the component's unfinished snapshots out of the store. */
  public void discardPendingImages(int streamId) {
    pendingImagesByStream.remove(streamId);
  }

  /** Writes {@code image}, closes it, and adds it to the store. */
  public void write(SnapshotImage image) {
    pendingImagesByStream.computeIfAbsent(image.getStreamId(), _ -> new ArrayList<>(1)).add(image);
    if (image.getSizeBytes() > MAX_SHARED_IMAGE_BYTES) {
      new FileJob(List.of(image)).submitSlice();
      return;
    }
    if (collected.isEmpty()) {
      long nowNs = environment.clock().getMonotonicNs();
      sharedFileNs = Math.max(nowNs - SHARED_FILE_BURST_NS, sharedFileNs + SHARED_FILE_INTERVAL_NS);
      long delayNs = Math.max(COLLECTION_DELAY_NS, sharedFileNs - nowNs);
      environment.scheduler().schedule(delayNs, this::writeCollected);
    }
    collected.add(image);
  }

  private void writeCollected() {
    // A discarded image must not share a file, and so a tombstone, with its recomputed successor.
    List<SnapshotImage> images = new ArrayList<>();
    for (SnapshotImage image : collected) {
      if (getPendingImages(image.getStreamId()).contains(image)) {
        images.add(image);
      } else {
        environment.scheduler().execute(Scheduler.Lane.DISK, image::close, () -> {});
      }
    }
    collected.clear();
    if (!images.isEmpty()) {
      new FileJob(images).submitSlice();
    }
  }

  private List<SnapshotImage> getPendingImages(int streamId) {
    return pendingImagesByStream.getOrDefault(streamId, List.of());
  }

  public boolean isPending(int streamId, long tick) {
    for (SnapshotImage image : getPendingImages(streamId)) {
      if (image.getTick() == tick) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if {@code image} was discarded. */
  private boolean removePendingImage(SnapshotImage image) {
    List<SnapshotImage> pendingImages = pendingImagesByStream.get(image.getStreamId());
    if (pendingImages == null || !pendingImages.remove(image)) {
      return false;
    }
    if (pendingImages.isEmpty()) {
      pendingImagesByStream.remove(image.getStreamId());
    }
    return true;
  }

  /** Writes one file in slices, so that jobs and snapshot reads take turns on the lane. */
  private final class FileJob {
    private final CheckpointFile.Writer file = new CheckpointFile.Writer(environment);
    private final Deque<SnapshotImage> images;
    private final List<SnapshotImage> allImages;
    private long offset;

    FileJob(List<SnapshotImage> allImages) {
      this.allImages = allImages;
      images = new ArrayDeque<>(allImages);
    }

    void submitSlice() {
      pacer.submit(
          Scheduler.Lane.DISK,
          this::writeSlice,
          isFinished -> {
            if (isFinished) {
              environment.scheduler().submit(Scheduler.Lane.DISK, file::finish, this::addToStore);
            } else if (allImages.stream()
                .noneMatch(image -> getPendingImages(image.getStreamId()).contains(image))) {
              environment.scheduler().execute(Scheduler.Lane.DISK, this::discardFile, () -> {});
            } else {
              environment.scheduler().schedule(SLICE_INTERVAL_NS, this::submitSlice);
            }
          });
    }

    /** An open image retains the memory of a state that its replica has discarded. */
    private void discardFile() throws IOException {
      for (SnapshotImage image : images) {
        image.close();
      }
      file.discard();
    }

    private void addToStore(CheckpointFile.Index index) {
      store.addFile(index, position -> removePendingImage(allImages.get(position)));
    }

    private boolean writeSlice() throws IOException {
      for (int writtenBytes = 0; writtenBytes < SLICE_BYTES && !images.isEmpty(); ) {
        SnapshotImage image = images.getFirst();
        if (offset == 0) {
          file.startImage(image.getStreamId(), image.getTick(), image.getSizeBytes());
        }
        int length = (int) Math.min(SLICE_BYTES, image.getSizeBytes() - offset);
        if (slice.length < length) {
          slice = new byte[length];
        }
        image.read(offset, slice, 0, length);
        file.writeBlocks(slice, 0, length);
        writtenBytes += length;
        offset += length;
        image.release(offset);
        if (offset == image.getSizeBytes()) {
          images.removeFirst().close();
          offset = 0;
        }
      }
      return images.isEmpty();
    }
  }
}
