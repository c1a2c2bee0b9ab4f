package io.bumpless.worker.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot of a {@link CheckpointStore}. It keeps its file while it has a reference: from the
 * catalog, from a delta on top of it, or from a writer that will add one.
 */
final class SnapshotNode {
  final int digest;

  /** A compaction replaces this, and removes the parent. */
  DiskSnapshot.Layer layer;

  /** Null unless the layer is a delta. */
  @Nullable SnapshotNode parent;

  int referenceCount;

  /** Whether the managers' log has another digest for this tick. */
  boolean isRejected;

  /** Whether a read of the layer has failed. */
  boolean isCorrupt;

  SnapshotNode(DiskSnapshot.Layer layer, @Nullable SnapshotNode parent) {
    this.layer = layer;
    this.parent = parent;
    digest = layer.extent().computeDigest();
  }

  int getStreamId() {
    return layer.extent().streamId();
  }

  long getTick() {
    return layer.extent().tick();
  }

  /** Returns the whole snapshot that this one builds on, and then each delta up to its own. */
  List<DiskSnapshot.Layer> listLayers() {
    List<DiskSnapshot.Layer> layers = new ArrayList<>(1);
    for (SnapshotNode node = this; node != null; node = node.parent) {
      layers.add(node.layer);
    }
    return layers.reversed();
  }

  /** Returns this node or the nearest ancestor that matches {@code filter}, or null. */
  @Nullable SnapshotNode findInChain(Predicate<SnapshotNode> filter) {
    SnapshotNode node = this;
    while (node != null && !filter.test(node)) {
      node = node.parent;
    }
    return node;
  }
}
