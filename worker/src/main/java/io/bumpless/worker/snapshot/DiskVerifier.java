package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Reads back the snapshots and deltas that a worker finds at its start, so that a corrupt one never
 * counts as a copy.
 */
final class DiskVerifier {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final CheckpointStore store;
  private final Pacer pacer;
  private final Queue<CheckpointFile.Snapshot> snapshots;
  private final Scheduler scheduler;
  private final BooleanSupplier isDiskBusy;
  private final Runnable onCompletion;
  private final byte[] buffer = new byte[16 * ReadableSnapshot.BLOCK_BYTES];

  DiskVerifier(
      CheckpointStore store,
      Scheduler scheduler,
      Pacer pacer,
      BooleanSupplier isDiskBusy,
      List<CheckpointFile.Snapshot> snapshots,
      Runnable onCompletion) {
    this.store = store;
    this.scheduler = scheduler;
    this.pacer = pacer;
    this.isDiskBusy = isDiskBusy;
    this.snapshots = new ArrayDeque<>(snapshots);
    this.onCompletion = onCompletion;
  }

  /** Continues at {@code offset} of the first remaining snapshot. */
  void verifyFrom(long offset) {
    CheckpointFile.Snapshot snapshot = snapshots.peek();
    if (snapshot == null) {
      onCompletion.run();
      return;
    }
    if (isDiskBusy.getAsBoolean() && snapshot.getSizeBytes() > buffer.length) {
      scheduler.schedule(RETRY_INTERVAL_NS, () -> verifyFrom(offset));
      return;
    }
    boolean isLastSlice = offset + buffer.length >= snapshot.getSizeBytes();
    pacer.submit(
        Scheduler.Executor.DISK,
        () -> {
          int length = (int) Math.min(buffer.length, snapshot.getSizeBytes() - offset);
          boolean isIntact = snapshot.read(offset, buffer, 0, length);
          snapshot.close();
          return isIntact;
        },
        isIntact -> {
          if (!isIntact) {
            store.revokeUnreadable(snapshot);
          }
          if (isIntact && !isLastSlice) {
            verifyFrom(offset + buffer.length);
          } else {
            snapshots.remove();
            verifyFrom(0);
          }
        });
  }
}
