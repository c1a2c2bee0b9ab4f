package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog of the snapshots on this worker's disk. A file is deleted with its last snapshot. */
public final class CheckpointStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  /** An empty file with this prefix revokes one snapshot of a file that others still use. */
  private static final String TOMBSTONE_PREFIX = "revoked-";

  /** The name of an empty file is this prefix and the {@link #getGeneration generation}. */
  private static final String GENERATION_PREFIX = "generation-";

  private record Stored(
      String fileName, CheckpointFile.Extent extent, int digest, boolean isRejected) {
    String getTombstoneName() {
      return TOMBSTONE_PREFIX + fileName + "-" + extent.streamId() + "-" + extent.tick();
    }
  }

  private final Environment environment;
  private final CheckpointArchive archive;
  private final Int2ObjectHashMap<NavigableMap<Long, Stored>> snapshotsByStream =
      new Int2ObjectHashMap<>();
  private final Map<String, Integer> snapshotCountsByFile = new HashMap<>();
  private final NavigableSet<String> tombstoneNames = new TreeSet<>();
  private final DigestIndex digests = new DigestIndex();

  private long generation;
  private long revocationCount;
  private boolean isVerified;
  private Runnable onArchived = () -> {};

  public CheckpointStore(Environment environment) {
    this.environment = environment;
    archive = new CheckpointArchive(environment);
  }

  /** Returns the generation up to which the snapshots that resolutions invalidate are revoked. */
  public long getGeneration() {
    return generation;
  }

  /** Records {@code newGeneration} on disk, after the revocations so far. */
  public void raiseGeneration(long newGeneration) {
    if (newGeneration > generation) {
      createEmptyFile(GENERATION_PREFIX + newGeneration);
      if (generation > 0) {
        deleteFile(GENERATION_PREFIX + generation);
      }
      generation = newGeneration;
    }
  }

  /** Returns how many snapshots have been revoked or replaced since the start. */
  public long getRevocationCount() {
    return revocationCount;
  }

  /** {@code listener} runs whenever the archive gains one of this worker's own snapshots. */
  public void setArchiveListener(Runnable listener) {
    onArchived = listener;
  }

  public CheckpointArchive getArchive() {
    return archive;
  }

  /** Reads the catalog, and deletes unfinished and corrupt files. Blocks on storage. */
  public void load() throws IOException {
    Storage storage = environment.storage();
    for (String name : storage.list(CheckpointFile.PARTIAL_PREFIX)) {
      deleteFile(name);
    }
    for (String name : storage.list(GENERATION_PREFIX)) {
      generation = Math.max(generation, Long.parseLong(name.substring(GENERATION_PREFIX.length())));
    }
    tombstoneNames.addAll(storage.list(TOMBSTONE_PREFIX));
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

  /** Starts to read back every snapshot. */
  public void verifySnapshots(Pacer pacer) {
    List<CheckpointFile.Image> images =
        snapshotsByStream.values().stream()
            .flatMap(snapshots -> snapshots.values().stream())
            .map(this::createImage)
            .toList();
    new DiskVerifier(this, pacer, images, () -> isVerified = true).verifyFrom(0);
  }

  public boolean isVerified() {
    return isVerified;
  }

  /** Revokes a snapshot that failed a read, unless it was deleted or replaced meanwhile. */
  public void revokeUnreadable(SnapshotImage image) {
    Stored stored = getSnapshots(image.getStreamId()).get(image.getTick());
    if (stored != null
        && image instanceof CheckpointFile.Image read
        && read.getFileName().equals(stored.fileName())) {
      LOGGER.warn(
          "Deleting an unreadable snapshot: streamId={} tick={}",
          image.getStreamId(),
          image.getTick());
      revokeRange(image.getStreamId(), image.getTick(), image.getTick() + 1);
    }
  }

  /** Returns true if that snapshot is stored, and moves to the archive once a cut has passed it. */
  public boolean willArchive(int streamId, long tick) {
    Stored stored = getSnapshots(streamId).get(tick);
    return stored != null && isArchivable(stored);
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
      offerIfArchived(entry.getValue());
      digests.removeDigest(streamId, entry.getKey());
      releaseFile(entry.getValue().fileName());
    }
  }

  /** Like {@link #deleteRange}, for wrong snapshots, which must stay deleted after a restart. */
  public void revokeRange(int streamId, long firstTick, long endTick) {
    getSnapshots(streamId).subMap(firstTick, endTick).values().forEach(this::writeTombstone);
    deleteRange(streamId, firstTick, endTick);
  }

  /**
   * Rejects the snapshot of {@code tick} if it lacks the logged {@code digest}. Returns true if
   * that is new. A component's snapshot stays until a copy replaces it, because the logged one may
   * have been on one disk only.
   */
  public boolean rejectIfDifferent(int streamId, long tick, int digest) {
    Stored stored = getSnapshots(streamId).get(tick);
    if (stored == null || stored.isRejected() == (stored.digest() != digest)) {
      return false;
    }
    boolean isRejected = !stored.isRejected();
    getSnapshots(streamId)
        .put(tick, new Stored(stored.fileName(), stored.extent(), stored.digest(), isRejected));
    if (isRejected && SavedStateId.isReserved(streamId)) {
      revokeRange(streamId, tick, tick + 1);
    } else if (isRejected) {
      // The later snapshots follow from the same wrong state.
      revokeRange(streamId, tick + 1, Long.MAX_VALUE);
    }
    return isRejected;
  }

  /** Deletes the snapshots of every component that {@code isAssigned} rejects. */
  public void retainComponents(IntPredicate isAssigned) {
    for (int streamId : new ArrayList<>(snapshotsByStream.keySet())) {
      if (!SavedStateId.isReserved(streamId) && !isAssigned.test(streamId)) {
        deleteRange(streamId, 0, Long.MAX_VALUE);
        snapshotsByStream.remove(streamId);
      }
    }
  }

  /** Returns every snapshot, grouped by tick. */
  public List<WorkerReport.Checkpoint> getReport() {
    return digests.listCheckpoints();
  }

  /** Returns the selected snapshot, not yet opened, or null. */
  public CheckpointFile.@Nullable Image findImage(TransferMessage.Selector selector) {
    Map.Entry<Long, Stored> entry =
        getSnapshots(selector.streamId()).floorEntry(selector.maxTick());
    if (entry == null
        || entry.getKey() < selector.minTick()
        || !selector.acceptsDigest(entry.getValue().digest())) {
      return null;
    }
    return createImage(entry.getValue());
  }

  private CheckpointFile.Image createImage(Stored stored) {
    return new CheckpointFile.Image(environment.storage(), stored.fileName(), stored.extent());
  }

  boolean contains(SavedStateId id) {
    return getSnapshots(id.streamId()).containsKey(id.tick());
  }

  /** Returns the saved states on this disk. */
  List<SavedStateId> listSavedStates() {
    List<SavedStateId> ids = new ArrayList<>();
    for (int streamId : snapshotsByStream.keySet()) {
      if (SavedStateId.isReserved(streamId)) {
        for (long tick : getTicks(streamId)) {
          ids.add(new SavedStateId(streamId, tick));
        }
      }
    }
    return ids;
  }

  void deleteSavedState(SavedStateId id) {
    deleteRange(id.streamId(), id.tick(), id.tick() + 1);
    if (getSnapshots(id.streamId()).isEmpty()) {
      snapshotsByStream.remove(id.streamId());
    }
  }

  public void addFile(CheckpointFile.Index index) {
    addFile(index, _ -> true);
  }

  /** Adds the snapshots that {@code isValid} accepts by their position, and revokes the others. */
  void addFile(CheckpointFile.Index index, IntPredicate isValid) {
    runOnDiskLane(() -> archive.addLiveFile(index));
    snapshotCountsByFile.put(index.name(), index.extents().size());
    for (int position = 0; position < index.extents().size(); position++) {
      CheckpointFile.Extent extent = index.extents().get(position);
      Stored stored = new Stored(index.name(), extent, extent.computeDigest(), false);
      if (!isValid.test(position)) {
        writeTombstone(stored);
      }
      if (!tombstoneNames.isEmpty() && tombstoneNames.contains(stored.getTombstoneName())) {
        releaseFile(index.name());
        continue;
      }
      Stored replaced =
          snapshotsByStream
              .computeIfAbsent(extent.streamId(), _ -> new TreeMap<>())
              .put(extent.tick(), stored);
      digests.putDigest(extent.streamId(), extent.tick(), stored.digest());
      if (replaced != null) {
        writeTombstone(replaced);
        releaseFile(replaced.fileName());
      }
      // Rejecting it again after a restart would revoke this newer snapshot.
      Map.Entry<Long, Stored> older = getSnapshots(extent.streamId()).lowerEntry(extent.tick());
      if (older != null && older.getValue().isRejected()) {
        revokeRange(extent.streamId(), older.getKey(), older.getKey() + 1);
      }
    }
  }

  private NavigableMap<Long, Stored> getSnapshots(int streamId) {
    return snapshotsByStream.getOrDefault(streamId, Collections.emptyNavigableMap());
  }

  private boolean isArchivable(Stored stored) {
    return archive.isArchived(stored.extent())
        && !SavedStateId.isReserved(stored.extent().streamId())
        && !stored.isRejected()
        && !tombstoneNames.contains(stored.getTombstoneName());
  }

  private void offerIfArchived(Stored stored) {
    if (isArchivable(stored)) {
      runOnDiskLane(() -> archive.releaseImage(stored.fileName(), stored.extent()));
      onArchived.run();
    }
  }

  private void releaseFile(String name) {
    if (snapshotCountsByFile.merge(name, -1, Integer::sum) == 0) {
      snapshotCountsByFile.remove(name);
      String prefix = TOMBSTONE_PREFIX + name + "-";
      Set<String> obsoleteNames = tombstoneNames.subSet(prefix, prefix + Character.MAX_VALUE);
      boolean hasRevokedImage = !obsoleteNames.isEmpty();
      runOnDiskLane(() -> archive.releaseFile(name, hasRevokedImage));
      obsoleteNames.forEach(this::deleteFile);
      obsoleteNames.clear();
    }
  }

  private void writeTombstone(Stored stored) {
    String name = stored.getTombstoneName();
    tombstoneNames.add(name);
    revocationCount++;
    createEmptyFile(name);
  }

  private void createEmptyFile(String name) {
    runOnDiskLane(
        () -> {
          try (StorageFile file = environment.storage().open(name, Storage.AccessPattern.RANDOM)) {
            file.sync();
          }
        });
  }

  private void deleteFile(String name) {
    runOnDiskLane(() -> environment.storage().delete(name));
  }

  private void runOnDiskLane(Scheduler.Task task) {
    environment.scheduler().execute(Scheduler.Lane.DISK, task, () -> {});
  }
}
