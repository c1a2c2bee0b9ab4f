package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one checkpoint file in slices, so that jobs and snapshot reads take turns on the executor.
 */
final class FileJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileJob.class);

  static final int SLICE_BLOCK_COUNT = 64;
  static final int SLICE_BYTES = SLICE_BLOCK_COUNT * ReadableSnapshot.BLOCK_BYTES;

  /** What a job writes. It runs on {@link Scheduler.Executor#DISK}, and is closed at the end. */
  interface Content extends Closeable {
    /** Does about the work of copying {@link #SLICE_BYTES}. Returns true if nothing is left. */
    boolean writeSlice(CheckpointFile.Writer file) throws IOException;
  }

  /** Starts the jobs that share one limit of the rate. */
  record Starter(Environment environment, Pacer pacer, WriteThrottle throttle) {
    /** {@code onEnd} gets the durable file, or null once {@code isNeeded} has returned false. */
    void startJob(
        Content content, BooleanSupplier isNeeded, Consumer<CheckpointFile.@Nullable Index> onEnd) {
      new FileJob(this, content, isNeeded, onEnd).submitSlice();
    }
  }

  private final Starter starter;
  private final Content content;
  private final BooleanSupplier isNeeded;
  private final Consumer<CheckpointFile.@Nullable Index> onEnd;
  private final CheckpointFile.Writer file;
  private final long startNs;

  private FileJob(
      Starter starter,
      Content content,
      BooleanSupplier isNeeded,
      Consumer<CheckpointFile.@Nullable Index> onEnd) {
    this.starter = starter;
    this.content = content;
    this.isNeeded = isNeeded;
    this.onEnd = onEnd;
    file = new CheckpointFile.Writer(starter.environment());
    startNs = starter.environment().clock().getMonotonicNs();
  }

  private void submitSlice() {
    Scheduler scheduler = starter.environment().scheduler();
    long startBytes = file.getSizeBytes();
    starter
        .pacer()
        .submit(
            Scheduler.Executor.DISK,
            () -> content.writeSlice(file),
            isFinished -> {
              if (isFinished) {
                scheduler.submit(Scheduler.Executor.DISK, this::finishFile, onEnd);
              } else if (isNeeded.getAsBoolean()) {
                int writtenBytes = (int) (file.getSizeBytes() - startBytes);
                starter.throttle().paceWrite(writtenBytes, this::submitSlice);
              } else {
                scheduler.execute(
                    Scheduler.Executor.DISK, this::discardFile, () -> onEnd.accept(null));
              }
            });
  }

  private CheckpointFile.Index finishFile() throws IOException {
    content.close();
    CheckpointFile.Index index = file.finish();
    LOGGER.debug(
        "Wrote {}: tick={} snapshotCount={} sizeBytes={} durationMs={}",
        index.name(),
        index.extents().getFirst().tick(),
        index.extents().size(),
        file.getSizeBytes(),
        (starter.environment().clock().getMonotonicNs() - startNs) / 1_000_000);
    return index;
  }

  private void discardFile() throws IOException {
    content.close();
    file.discard();
  }
}
