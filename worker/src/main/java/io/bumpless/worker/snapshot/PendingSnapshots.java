package io.bumpless.worker.snapshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The snapshots that are not on disk yet. One that was discarded must not enter the store. */
final class PendingSnapshots {
  private final Map<Integer, List<ReadableSnapshot>> snapshotsByStream = new HashMap<>();

  void addSnapshot(ReadableSnapshot snapshot) {
    snapshotsByStream
        .computeIfAbsent(snapshot.getStreamId(), _ -> new ArrayList<>(1))
        .add(snapshot);
  }

  /** Returns false if {@code snapshot} was discarded. */
  boolean removeSnapshot(ReadableSnapshot snapshot) {
    List<ReadableSnapshot> snapshots = snapshotsByStream.get(snapshot.getStreamId());
    if (snapshots == null || !snapshots.remove(snapshot)) {
      return false;
    }
    if (snapshots.isEmpty()) {
      snapshotsByStream.remove(snapshot.getStreamId());
    }
    return true;
  }

  void discardSnapshots(int streamId) {
    snapshotsByStream.remove(streamId);
  }

  boolean containsSnapshot(ReadableSnapshot snapshot) {
    return getSnapshots(snapshot.getStreamId()).contains(snapshot);
  }

  boolean containsTick(int streamId, long tick) {
    for (ReadableSnapshot snapshot : getSnapshots(streamId)) {
      if (snapshot.getTick() == tick) {
        return true;
      }
    }
    return false;
  }

  int countSnapshots(int streamId) {
    return getSnapshots(streamId).size();
  }

  private List<ReadableSnapshot> getSnapshots(int streamId) {
    return snapshotsByStream.getOrDefault(streamId, List.of());
  }
}
