package io.bumpless.worker.snapshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The images that are not on disk yet. One that was discarded must not enter the store. */
final class PendingImages {
  private final Map<Integer, List<SnapshotImage>> imagesByStream = new HashMap<>();

  void addImage(SnapshotImage image) {
    imagesByStream.computeIfAbsent(image.getStreamId(), _ -> new ArrayList<>(1)).add(image);
  }

  /** Returns false if {@code image} was discarded. */
  boolean removeImage(SnapshotImage image) {
    List<SnapshotImage> images = imagesByStream.get(image.getStreamId());
    if (images == null || !images.remove(image)) {
      return false;
    }
    if (images.isEmpty()) {
      imagesByStream.remove(image.getStreamId());
    }
    return true;
  }

  void discardImages(int streamId) {
    imagesByStream.remove(streamId);
  }

  boolean containsImage(SnapshotImage image) {
    return getImages(image.getStreamId()).contains(image);
  }

  boolean containsTick(int streamId, long tick) {
    for (SnapshotImage image : getImages(streamId)) {
      if (image.getTick() == tick) {
        return true;
      }
    }
    return false;
  }

  int countImages(int streamId) {
    return getImages(streamId).size();
  }

  private List<SnapshotImage> getImages(int streamId) {
    return imagesByStream.getOrDefault(streamId, List.of());
  }
}
