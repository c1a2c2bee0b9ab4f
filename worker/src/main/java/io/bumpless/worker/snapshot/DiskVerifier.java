package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Reads back the images and deltas that a worker finds at its start, so that a corrupt one never
 * counts as a copy.
 */
final class DiskVerifier {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final CheckpointStore store;
  private final Pacer pacer;
  private final Queue<CheckpointFile.Image> images;
  private final Scheduler scheduler;
  private final BooleanSupplier isDiskBusy;
  private final Runnable onCompletion;
  private final byte[] buffer = new byte[16 * SnapshotImage.BLOCK_BYTES];

  DiskVerifier(
      CheckpointStore store,
      Scheduler scheduler,
      Pacer pacer,
      BooleanSupplier isDiskBusy,
      List<CheckpointFile.Image> images,
      Runnable onCompletion) {
    this.store = store;
    this.scheduler = scheduler;
    this.pacer = pacer;
    this.isDiskBusy = isDiskBusy;
    this.images = new ArrayDeque<>(images);
    this.onCompletion = onCompletion;
  }

  /** Continues at {@code offset} of the first remaining image. */
  void verifyFrom(long offset) {
    CheckpointFile.Image image = images.peek();
    if (image == null) {
      onCompletion.run();
      return;
    }
    if (isDiskBusy.getAsBoolean() && image.getSizeBytes() > buffer.length) {
      scheduler.schedule(RETRY_INTERVAL_NS, () -> verifyFrom(offset));
      return;
    }
    boolean isLastSlice = offset + buffer.length >= image.getSizeBytes();
    pacer.submit(
        Scheduler.Lane.DISK,
        () -> {
          int length = (int) Math.min(buffer.length, image.getSizeBytes() - offset);
          boolean isIntact = image.read(offset, buffer, 0, length);
          image.close();
          return isIntact;
        },
        isIntact -> {
          if (!isIntact) {
            store.revokeUnreadable(image);
          }
          if (isIntact && !isLastSlice) {
            verifyFrom(offset + buffer.length);
          } else {
            images.remove();
            verifyFrom(0);
          }
        });
  }
}
