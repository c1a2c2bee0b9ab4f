package io.bumpless.worker.snapshot;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog of the snapshots on this worker's disk. A file is deleted with its last snapshot, and
 * with the last delta that builds on it.
 */
public final class CheckpointStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  /** The name of an empty file is this prefix and the {@link #getGeneration generation}. */
  private static final String GENERATION_PREFIX = "generation-";

  private final Environment environment;
  private final CheckpointArchive archive;
  private final SnapshotFiles files;
  private final Int2ObjectHashMap<NavigableMap<Long, SnapshotNode>> snapshotsByStream =
      new Int2ObjectHashMap<>();
  private final Set<SnapshotNode> compactedNodes = new LinkedHashSet<>();
  private final DigestIndex digests = new DigestIndex();

  private long generation;
  private long revocationCount;
  private boolean isVerified;
  private Runnable onArchived = () -> {};

  public CheckpointStore(Environment environment) {
    this.environment = environment;
    archive = new CheckpointArchive(environment);
    files = new SnapshotFiles(environment, archive);
  }

  /** Returns the generation up to which the snapshots that resolutions invalidate are revoked. */
  public long getGeneration() {
    return generation;
  }

  /** Records {@code newGeneration} on disk, after the revocations so far. */
  public void raiseGeneration(long newGeneration) {
    if (newGeneration > generation) {
      files.createEmptyFile(GENERATION_PREFIX + newGeneration);
      if (generation > 0) {
        files.deleteFile(GENERATION_PREFIX + generation);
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

  /**
   * Reads the catalog, and blocks on storage. The ancestors of a delta return to it, until the next
   * assignment deletes them again.
   */
  public void load() throws IOException {
    for (String name : environment.storage().list(GENERATION_PREFIX)) {
      generation = Math.max(generation, Long.parseLong(name.substring(GENERATION_PREFIX.length())));
    }
    for (SnapshotNode node : files.loadNodes()) {
      if (isRevoked(node)) {
        files.releaseNode(node);
      } else {
        addNode(node, true);
      }
    }
  }

  /**
   * Starts to read back everything that the snapshots consist of. Large snapshots wait while {@code
   * isDiskBusy}.
   */
  public void verifySnapshots(Pacer pacer, BooleanSupplier isDiskBusy) {
    List<CheckpointFile.Snapshot> snapshots =
        snapshotsByStream.values().stream()
            .flatMap(nodesByTick -> nodesByTick.values().stream())
            .flatMap(node -> node.listLayers().stream())
            .distinct()
            .map(layer -> new CheckpointFile.Snapshot(environment.storage(), layer))
            .toList();
    new DiskVerifier(
            this, environment.scheduler(), pacer, isDiskBusy, snapshots, () -> isVerified = true)
        .verifyFrom(0);
  }

  public boolean isVerified() {
    return isVerified;
  }

  /** Revokes the snapshots that still need the file in which a read of {@code snapshot} failed. */
  public void revokeUnreadable(ReadableSnapshot snapshot) {
    if (!(snapshot instanceof DiskSnapshot read)) {
      return;
    }
    for (SnapshotNode node : List.copyOf(getSnapshots(snapshot.getStreamId()).values())) {
      SnapshotNode corrupt = node.findInChain(each -> each.layer.equals(read.getLastReadLayer()));
      if (corrupt != null) {
        corrupt.isCorrupt = true;
        LOGGER.warn(
            "Deleting an unreadable snapshot: streamId={} tick={}",
            node.getStreamId(),
            node.getTick());
        revokeRange(node.getStreamId(), node.getTick(), node.getTick() + 1);
      }
    }
  }

  /** Returns true if that snapshot is stored, and moves to the archive once a cut has passed it. */
  public boolean willArchive(int streamId, long tick) {
    SnapshotNode node = getSnapshots(streamId).get(tick);
    return (node != null && isArchivable(node))
        || compactedNodes.stream()
            .anyMatch(each -> each.getStreamId() == streamId && each.getTick() == tick);
  }

  /** Returns the ticks of a component's snapshots. */
  public NavigableSet<Long> getTicks(int streamId) {
    return getSnapshots(streamId).navigableKeySet();
  }

  /** Deletes a component's snapshots from {@code firstTick} to just before {@code endTick}. */
  public void deleteRange(int streamId, long firstTick, long endTick) {
    NavigableMap<Long, SnapshotNode> nodesByTick = getSnapshots(streamId);
    for (var entry = nodesByTick.ceilingEntry(firstTick);
        entry != null && entry.getKey() < endTick;
        entry = nodesByTick.ceilingEntry(firstTick)) {
      nodesByTick.remove(entry.getKey());
      offerIfArchived(entry.getValue());
      digests.removeDigest(streamId, entry.getKey());
      releaseSnapshotNode(entry.getValue());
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
    SnapshotNode node = getSnapshots(streamId).get(tick);
    if (node == null || node.isRejected == (node.digest != digest)) {
      return false;
    }
    boolean isRejected = !node.isRejected;
    node.isRejected = isRejected;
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
  public @Nullable DiskSnapshot findSnapshot(TransferMessage.Selector selector) {
    SnapshotNode node = findSnapshotNode(selector);
    return node == null ? null : DiskSnapshot.create(environment.storage(), node.listLayers());
  }

  @Nullable SnapshotNode findSnapshotNode(TransferMessage.Selector selector) {
    Map.Entry<Long, SnapshotNode> entry =
        getSnapshots(selector.streamId()).floorEntry(selector.maxTick());
    return entry == null
            || entry.getKey() < selector.minTick()
            || !selector.acceptsDigest(entry.getValue().digest)
        ? null
        : entry.getValue();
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

  /** Adds the whole snapshots that {@code isValid} accepts by position, and revokes the others. */
  void addFile(CheckpointFile.Index index, IntPredicate isValid) {
    List<SnapshotNode> nodes = files.createNodes(index, null);
    for (int position = 0; position < nodes.size(); position++) {
      addNode(nodes.get(position), isValid.test(position));
    }
  }

  /**
   * Adds the only snapshot of a file, which is a delta if it has a {@code parent}. Returns null if
   * it is revoked instead.
   */
  @Nullable SnapshotNode addSnapshot(
      CheckpointFile.Index index, @Nullable SnapshotNode parent, boolean isValid) {
    SnapshotNode node = files.createNodes(index, parent).getFirst();
    addNode(node, isValid);
    return isValid ? node : null;
  }

  /** Keeps the files of {@code node}, also after it has left the catalog. */
  void retainSnapshot(SnapshotNode node) {
    files.retainNode(node);
  }

  void releaseSnapshotNode(SnapshotNode node) {
    files.releaseNode(node);
  }

  boolean isRevoked(SnapshotNode node) {
    return files.isRevoked(node.layer);
  }

  void startCompaction(SnapshotNode node) {
    retainSnapshot(node);
    compactedNodes.add(node);
  }

  /**
   * Makes the whole snapshot in {@code index} the content of the delta {@code node}. Returns false,
   * and deletes that file, if its digest differs or the snapshot has been revoked.
   */
  boolean finishCompaction(SnapshotNode node, CheckpointFile.@Nullable Index index) {
    compactedNodes.remove(node);
    boolean isReplaced = false;
    if (index != null
        && (isRevoked(node) || index.extents().getFirst().computeDigest() != node.digest)) {
      files.deleteFile(index.name());
    } else if (index != null) {
      files.replaceDelta(node, index);
      isReplaced = true;
      if (!getSnapshots(node.getStreamId()).containsValue(node)) {
        offerIfArchived(node);
      }
    }
    releaseSnapshotNode(node);
    return isReplaced;
  }

  /** Takes over one reference to {@code node}. */
  private void addNode(SnapshotNode node, boolean isValid) {
    if (!isValid) {
      writeTombstone(node);
      releaseSnapshotNode(node);
      return;
    }
    int streamId = node.getStreamId();
    SnapshotNode replaced =
        snapshotsByStream.computeIfAbsent(streamId, _ -> new TreeMap<>()).put(node.getTick(), node);
    digests.putDigest(streamId, node.getTick(), node.digest);
    if (replaced != null) {
      writeTombstone(replaced);
      releaseSnapshotNode(replaced);
    }
    // Rejecting it again after a restart would revoke this newer snapshot.
    Map.Entry<Long, SnapshotNode> older = getSnapshots(streamId).lowerEntry(node.getTick());
    if (older != null && older.getValue().isRejected) {
      revokeRange(streamId, older.getKey(), older.getKey() + 1);
    }
  }

  private NavigableMap<Long, SnapshotNode> getSnapshots(int streamId) {
    return snapshotsByStream.getOrDefault(streamId, Collections.emptyNavigableMap());
  }

  private boolean isArchivable(SnapshotNode node) {
    return archive.isArchived(node.layer.extent())
        && !SavedStateId.isReserved(node.getStreamId())
        && !node.isRejected
        && !isRevoked(node);
  }

  private void offerIfArchived(SnapshotNode node) {
    if (isArchivable(node)) {
      DiskSnapshot.Layer layer = node.layer;
      files.runOnDiskExecutor(() -> archive.releaseSnapshot(layer.fileName(), layer.extent()));
      onArchived.run();
    }
  }

  private void writeTombstone(SnapshotNode node) {
    files.writeTombstone(node.layer);
    revocationCount++;
  }
}
