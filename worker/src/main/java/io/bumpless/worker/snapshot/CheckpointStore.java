package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog of the snapshots on this worker's disk. A file is deleted with its last snapshot. */
public final class CheckpointStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  private record Stored(String fileName, CheckpointFile.Extent extent) {}

  private final Environment environment;
  private final Int2ObjectHashMap<NavigableMap<Long, Stored>> snapshotsByStream =
      new Int2ObjectHashMap<>();
  private final Map<String, Integer> snapshotCountsByFile = new HashMap<>();
  private @Nullable List<WorkerReport.Checkpoint> report;

  public CheckpointStore(Environment environment) {
    this.environment = environment;
  }

  /** Reads the catalog, and deletes unfinished and corrupt files. Blocks on storage. */
  public void load() throws IOException {
    Storage storage = environment.storage();
    for (String name : storage.list(CheckpointFile.PARTIAL_PREFIX)) {
      deleteFile(name);
    }
    for (String name : storage.list(CheckpointFile.NAME_PREFIX)) {
      CheckpointFile.Index index = CheckpointFile.readIndex(storage, name);
      if (index == null) {
        LOGGER.warn("Deleting {}: its index is corrupt", name);
        deleteFile(name);
      } else {
        addFile(index);
      }
    }
  }

  /** Returns the ticks of a component's snapshots. */
  public NavigableSet<Long> getTicks(int streamId) {
    return getSnapshots(streamId).navigableKeySet();
  }

  /** Deletes a component's snapshots from {@code firstTick} to just before {@code endTick}. */
  public void deleteRange(int streamId, long firstTick, long endTick) {
    NavigableMap<Long, Stored> snapshots = getSnapshots(streamId);
    for (var entry = snapshots.ceilingEntry(firstTick);
        entry != null && entry.getKey() < endTick;
        entry = snapshots.ceilingEntry(firstTick)) {
      snapshots.remove(entry.getKey());
      releaseFile(entry.getValue().fileName());
    }
  }

  /** Deletes the snapshots of every component that {@code isAssigned} rejects. */
  public void retainComponents(IntPredicate isAssigned) {
    for (int streamId : new ArrayList<>(snapshotsByStream.keySet())) {
      if (!isAssigned.test(streamId)) {
        deleteRange(streamId, 0, Long.MAX_VALUE);
        snapshotsByStream.remove(streamId);
      }
    }
  }

  /** Returns every snapshot, grouped by tick. */
  public List<WorkerReport.Checkpoint> getReport() {
    if (report == null) {
      Map<Long, IntArrayList> streamIdsByTick = new TreeMap<>();
      for (NavigableMap<Long, Stored> snapshots : snapshotsByStream.values()) {
        snapshots.forEach(
            (tick, stored) ->
                streamIdsByTick
                    .computeIfAbsent(tick, _ -> new IntArrayList())
                    .addInt(stored.extent().streamId()));
      }
      report = new ArrayList<>();
      for (var entry : streamIdsByTick.entrySet()) {
        report.add(new WorkerReport.Checkpoint(entry.getKey(), entry.getValue().toIntArray()));
      }
    }
    return report;
  }

  /** Returns a component's newest snapshot at or before {@code maximumTick}, not yet opened. */
  @Nullable SnapshotImage findImage(int streamId, long maximumTick) {
    Map.Entry<Long, Stored> entry = getSnapshots(streamId).floorEntry(maximumTick);
    return entry == null
        ? null
        : new CheckpointFile.Image(
            environment.storage(), entry.getValue().fileName(), entry.getValue().extent());
  }

  void addFile(CheckpointFile.Index index) {
    report = null;
    snapshotCountsByFile.put(index.name(), index.extents().size());
    for (CheckpointFile.Extent extent : index.extents()) {
      Stored replaced =
          snapshotsByStream
              .computeIfAbsent(extent.streamId(), _ -> new TreeMap<>())
              .put(extent.tick(), new Stored(index.name(), extent));
      if (replaced != null) {
        releaseFile(replaced.fileName());
      }
    }
  }

  private NavigableMap<Long, Stored> getSnapshots(int streamId) {
    return snapshotsByStream.getOrDefault(streamId, Collections.emptyNavigableMap());
  }

  private void releaseFile(String name) {
    report = null;
    if (snapshotCountsByFile.merge(name, -1, Integer::sum) == 0) {
      snapshotCountsByFile.remove(name);
      deleteFile(name);
    }
  }

  private void deleteFile(String name) {
    environment
        .scheduler()
        .execute(Scheduler.Lane.DISK, () -> environment.storage().delete(name), () -> {});
  }
}
