package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Storage;
import java.util.List;

/** A stored snapshot, which is whole or a chain of deltas. Its reads are verified. */
public interface DiskSnapshot extends ReadableSnapshot {
  /** A file, and the part of it that a snapshot consists of. */
  record Layer(String fileName, CheckpointFile.Extent extent) {}

  /** Returns the snapshot of {@code layers}: a whole one, and then its deltas in order. */
  static DiskSnapshot create(Storage storage, List<Layer> layers) {
    return layers.size() == 1
        ? new CheckpointFile.Snapshot(storage, layers.getFirst())
        : new LayeredSnapshot(storage, layers);
  }

  int getDigest();

  /** Returns the layer that was read last, which is the corrupt one after a failed read. */
  Layer getLastReadLayer();

  @Override
  default void release(long offset) {}
}
