package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a chain of deltas with a whole snapshot, while further deltas follow. That snapshot
 * comes from memory, so it also checks the words that no step has written against the digest of the
 * chain.
 */
final class Compactor {
  private final Environment environment;
  private final CheckpointStore store;
  private final FileJob.Starter starter;
  private final int maxDeltaCount;
  private CheckpointWriter.CorruptionListener onCorruption = (_, _) -> {};
  private int runningCount;

  Compactor(Environment environment, CheckpointStore store, Pacer pacer, int maxDeltaCount) {
    this.environment = environment;
    this.store = store;
    this.maxDeltaCount = maxDeltaCount;
    starter =
        new FileJob.Starter(
            environment,
            pacer,
            new WriteThrottle(environment, WriteThrottle.BACKGROUND_BYTES_PER_SECOND));
  }

  void setCorruptionListener(CheckpointWriter.CorruptionListener listener) {
    onCorruption = listener;
  }

  /**
   * Takes over {@code snapshot}, which is stored as the delta {@code node}. It is written whole if
   * {@code isRequired}, or if the chain has grown long and no other compaction retains memory.
   */
  void offerSnapshot(SnapshotNode node, ReadableSnapshot snapshot, boolean isRequired) {
    if (isRequired || (runningCount == 0 && isLong(node, snapshot.getSizeBytes()))) {
      runningCount++;
      store.startCompaction(node);
      starter.startJob(
          new WholeContent(List.of(snapshot)),
          () -> !store.isRevoked(node),
          index -> finishCompaction(node, index));
    } else {
      environment.scheduler().execute(Scheduler.Executor.DISK, snapshot::close, () -> {});
    }
  }

  /** The limit is random, so that the replicas of a component compact at different times. */
  private boolean isLong(SnapshotNode node, long snapshotBytes) {
    List<DiskSnapshot.Layer> layers = node.listLayers();
    List<DiskSnapshot.Layer> deltas = layers.subList(1, layers.size());
    long deltaBytes = deltas.stream().mapToLong(layer -> layer.extent().sizeBytes()).sum();
    double fraction = environment.random().nextDouble(0.75, 1);
    return deltas.size() >= fraction * maxDeltaCount
        || deltaBytes >= fraction * IncrementalPolicy.getMaxChainBytes(snapshotBytes);
  }

  private void finishCompaction(SnapshotNode node, CheckpointFile.@Nullable Index index) {
    runningCount--;
    if (store.finishCompaction(node, index)) {
      environment.pathCounter().countPath(SnapshotPath.DELTAS_COMPACTED);
    } else if (index != null && index.extents().getFirst().computeDigest() != node.digest) {
      environment.pathCounter().countPath(SnapshotPath.CORRUPT_MEMORY_FOUND);
      onCorruption.handleCorruptState(node.getStreamId(), node.getTick());
    }
  }
}
