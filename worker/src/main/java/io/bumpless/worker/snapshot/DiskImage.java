package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Storage;
import java.util.List;

/** A stored snapshot: a whole image, or one with deltas on top. Its reads are verified. */
public interface DiskImage extends SnapshotImage {
  /** A file, and the part of it that a snapshot consists of. */
  record Layer(String fileName, CheckpointFile.Extent extent) {}

  /** Returns the image of {@code layers}: a whole one, and then its deltas in order. */
  static DiskImage create(Storage storage, List<Layer> layers) {
    return layers.size() == 1
        ? new CheckpointFile.Image(storage, layers.getFirst())
        : new LayeredImage(storage, layers);
  }

  int getDigest();

  /** Returns the layer that was read last, which is the corrupt one after a failed read. */
  Layer getLastReadLayer();

  @Override
  default void release(long offset) {}
}
