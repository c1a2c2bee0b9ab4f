package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole snapshot with a chain of deltas on top. It has the bytes as of the newest delta. */
final class LayeredSnapshot implements DiskSnapshot {
  /** The open layers, which allocate a block each. */
  private record Readers(BlockReader base, List<DeltaReader> deltas) {}

  private final List<CheckpointFile.Snapshot> layers;
  private final CheckpointFile.Extent newest;
  private final long[] sectionOffsets;
  private final long[] baseSectionOffsets;
  private @Nullable Readers readers;
  private int lastReadIndex;

  LayeredSnapshot(Storage storage, List<Layer> storedLayers) {
    layers =
        storedLayers.stream().map(layer -> new CheckpointFile.Snapshot(storage, layer)).toList();
    newest = storedLayers.getLast().extent();
    sectionOffsets = Delta.computeOffsets(getDelta(layers.getLast()).sectionSizes());
    baseSectionOffsets = Delta.computeOffsets(getDelta(layers.get(1)).parentSectionSizes());
  }

  @Override
  public int getDigest() {
    return newest.computeDigest();
  }

  @Override
  public Layer getLastReadLayer() {
    return layers.get(lastReadIndex).getLastReadLayer();
  }

  @Override
  public int getStreamId() {
    return newest.streamId();
  }

  @Override
  public long getTick() {
    return newest.tick();
  }

  @Override
  public long getSizeBytes() {
    return sectionOffsets[sectionOffsets.length - 1];
  }

  @Override
  public boolean read(long offset, byte[] target, int targetOffset, int length) throws IOException {
    for (int section = 0; section < sectionOffsets.length - 1; section++) {
      long startOffset = Math.max(offset, sectionOffsets[section]);
      long endOffset = Math.min(offset + length, sectionOffsets[section + 1]);
      if (startOffset < endOffset
          && !readSection(
              section,
              startOffset - sectionOffsets[section],
              target,
              targetOffset + (int) (startOffset - offset),
              (int) (endOffset - startOffset))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    readers = null;
    for (CheckpointFile.Snapshot layer : layers) {
      layer.close();
    }
  }

  private boolean readSection(
      int section, long sectionOffset, byte[] target, int targetOffset, int length)
      throws IOException {
    Readers opened = openReaders();
    // The deltas hold whatever was appended to the section.
    long baseOffset = baseSectionOffsets[section] + sectionOffset;
    int baseBytes = Math.clamp(baseSectionOffsets[section + 1] - baseOffset, 0, length);
    lastReadIndex = 0;
    if (!opened.base().readRange(baseOffset, target, targetOffset, baseBytes)) {
      return false;
    }
    for (DeltaReader delta : opened.deltas()) {
      lastReadIndex++;
      if (!delta.applyPatches(section, sectionOffset, target, targetOffset, length)) {
        return false;
      }
    }
    return true;
  }

  private Readers openReaders() {
    if (readers == null) {
      List<DeltaReader> deltas = new ArrayList<>();
      for (CheckpointFile.Snapshot layer : layers.subList(1, layers.size())) {
        deltas.add(new DeltaReader(layer, getDelta(layer)));
      }
      readers = new Readers(new BlockReader(layers.getFirst()), deltas);
    }
    return readers;
  }

  private static Delta getDelta(CheckpointFile.Snapshot layer) {
    return requireNonNull(layer.getLastReadLayer().extent().delta());
  }
}
