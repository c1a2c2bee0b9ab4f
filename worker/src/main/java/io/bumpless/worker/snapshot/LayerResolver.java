package io.bumpless.worker.snapshot;

import io.bumpless.protocol.TransferMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the layers of a snapshot in the indexes of files, without a catalog. */
public final class LayerResolver {
  private LayerResolver() {}

  /**
   * Returns what the snapshot of the selector's first tick consists of, from its whole snapshot on,
   * or nothing if a part is missing.
   */
  public static List<DiskSnapshot.Layer> findLayers(
      List<CheckpointFile.Index> files, TransferMessage.Selector selector) {
    Map<Long, List<DiskSnapshot.Layer>> layersByTick = new HashMap<>();
    for (CheckpointFile.Index index : files) {
      for (CheckpointFile.Extent extent : index.extents()) {
        if (extent.streamId() == selector.streamId()) {
          layersByTick
              .computeIfAbsent(extent.tick(), _ -> new ArrayList<>(1))
              .add(new DiskSnapshot.Layer(index.name(), extent));
        }
      }
    }
    Deque<DiskSnapshot.Layer> chain = new ArrayDeque<>();
    DiskSnapshot.Layer layer = selectLayer(layersByTick, selector.minTick(), selector.digest());
    while (layer != null) {
      chain.addFirst(layer);
      Delta delta = layer.extent().delta();
      if (delta == null) {
        return List.copyOf(chain);
      }
      layer = selectLayer(layersByTick, delta.parentTick(), delta.parentDigest());
    }
    return List.of();
  }

  /** Prefers a whole snapshot. A null {@code digest} stands for any. */
  private static DiskSnapshot.@Nullable Layer selectLayer(
      Map<Long, List<DiskSnapshot.Layer>> layersByTick, long tick, @Nullable Integer digest) {
    return layersByTick.getOrDefault(tick, List.of()).stream()
        .filter(layer -> digest == null || digest == layer.extent().computeDigest())
        .min(Comparator.comparing(layer -> layer.extent().delta() != null))
        .orElse(null);
  }
}
