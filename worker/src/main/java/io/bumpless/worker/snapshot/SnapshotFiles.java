package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files behind the snapshots of a {@link CheckpointStore}, and their tombstones. A file goes to
 * the archive, or is deleted, once none of its nodes has a reference.
 */
final class SnapshotFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

  /** An empty file with this prefix revokes one snapshot of a file that is still in use. */
  private static final String TOMBSTONE_PREFIX = "revoked-";

  /** What a delta names as its parent. */
  private record Identity(int streamId, long tick, int digest) {}

  private final Environment environment;
  private final CheckpointArchive archive;
  private final Map<String, Integer> nodeCountsByFile = new HashMap<>();
  private final NavigableSet<String> tombstoneNames = new TreeSet<>();

  SnapshotFiles(Environment environment, CheckpointArchive archive) {
    this.environment = environment;
    this.archive = archive;
  }

  /**
   * Returns the snapshots on disk by ascending tick, with one reference each. It deletes unfinished
   * and corrupt files, and blocks on storage.
   */
  Collection<SnapshotNode> loadNodes() throws IOException {
    Storage storage = environment.storage();
    storage.list(CheckpointFile.PARTIAL_PREFIX).forEach(this::deleteFile);
    tombstoneNames.addAll(storage.list(TOMBSTONE_PREFIX));
    List<DiskSnapshot.Layer> layers = new ArrayList<>();
    for (String name : storage.list(CheckpointFile.NAME_PREFIX)) {
      CheckpointFile.Index index = CheckpointFile.readIndex(storage, name);
      if (index == null) {
        LOGGER.warn("Deleting {}: its index is corrupt", name);
        deleteFile(name);
      } else {
        layers.addAll(registerFile(index));
      }
    }
    return linkLayers(layers);
  }

  /** Returns a node with one reference for each extent. Only a delta has a {@code parent}. */
  List<SnapshotNode> createNodes(CheckpointFile.Index index, @Nullable SnapshotNode parent) {
    return registerFile(index).stream().map(layer -> createNode(layer, parent)).toList();
  }

  /** Keeps the files of {@code node} and of its ancestors. */
  void retainNode(SnapshotNode node) {
    node.referenceCount++;
  }

  void releaseNode(SnapshotNode released) {
    for (SnapshotNode node = released;
        node != null && --node.referenceCount == 0;
        node = node.parent) {
      releaseFile(node.layer.fileName());
    }
  }

  /** Makes the whole snapshot in {@code index} the content of the delta {@code node}. */
  void replaceDelta(SnapshotNode node, CheckpointFile.Index index) {
    releaseFile(node.layer.fileName());
    releaseNode(requireNonNull(node.parent));
    node.layer = registerFile(index).getFirst();
    node.parent = null;
    node.isCorrupt = false;
  }

  boolean isRevoked(DiskSnapshot.Layer layer) {
    return !tombstoneNames.isEmpty() && tombstoneNames.contains(getTombstoneName(layer));
  }

  void writeTombstone(DiskSnapshot.Layer layer) {
    String name = getTombstoneName(layer);
    tombstoneNames.add(name);
    createEmptyFile(name);
  }

  void createEmptyFile(String name) {
    runOnDiskExecutor(
        () -> {
          try (StorageFile file = environment.storage().open(name, Storage.AccessPattern.RANDOM)) {
            file.sync();
          }
        });
  }

  void deleteFile(String name) {
    runOnDiskExecutor(() -> environment.storage().delete(name));
  }

  void runOnDiskExecutor(Scheduler.Task task) {
    environment.scheduler().execute(Scheduler.Executor.DISK, task, () -> {});
  }

  /**
   * Drops a delta without its parent. Of snapshots with equal content, it keeps one that is not
   * revoked, and then a whole snapshot.
   */
  private Collection<SnapshotNode> linkLayers(List<DiskSnapshot.Layer> layers) {
    layers.sort(
        Comparator.<DiskSnapshot.Layer>comparingLong(layer -> layer.extent().tick())
            .thenComparing(this::isRevoked)
            .thenComparing(layer -> layer.extent().delta() != null));
    Map<Identity, SnapshotNode> nodes = new LinkedHashMap<>();
    for (DiskSnapshot.Layer layer : layers) {
      CheckpointFile.Extent extent = layer.extent();
      Identity identity = new Identity(extent.streamId(), extent.tick(), extent.computeDigest());
      Delta delta = extent.delta();
      SnapshotNode parent =
          delta == null
              ? null
              : nodes.get(
                  new Identity(extent.streamId(), delta.parentTick(), delta.parentDigest()));
      if (nodes.containsKey(identity) || (delta != null && parent == null)) {
        releaseFile(layer.fileName());
      } else {
        nodes.put(identity, createNode(layer, parent));
      }
    }
    return nodes.values();
  }

  /** Counts a reference to the file for each of the returned layers. */
  private List<DiskSnapshot.Layer> registerFile(CheckpointFile.Index index) {
    runOnDiskExecutor(() -> archive.addLiveFile(index));
    nodeCountsByFile.put(index.name(), index.extents().size());
    return index.extents().stream()
        .map(extent -> new DiskSnapshot.Layer(index.name(), extent))
        .toList();
  }

  private SnapshotNode createNode(DiskSnapshot.Layer layer, @Nullable SnapshotNode parent) {
    if (parent != null) {
      retainNode(parent);
    }
    SnapshotNode node = new SnapshotNode(layer, parent);
    retainNode(node);
    return node;
  }

  private void releaseFile(String name) {
    if (nodeCountsByFile.merge(name, -1, Integer::sum) == 0) {
      nodeCountsByFile.remove(name);
      String prefix = TOMBSTONE_PREFIX + name + "-";
      Set<String> obsoleteNames = tombstoneNames.subSet(prefix, prefix + Character.MAX_VALUE);
      boolean hasRevokedSnapshot = !obsoleteNames.isEmpty();
      runOnDiskExecutor(() -> archive.releaseFile(name, hasRevokedSnapshot));
      obsoleteNames.forEach(this::deleteFile);
      obsoleteNames.clear();
    }
  }

  private static String getTombstoneName(DiskSnapshot.Layer layer) {
    CheckpointFile.Extent extent = layer.extent();
    return TOMBSTONE_PREFIX + layer.fileName() + "-" + extent.streamId() + "-" + extent.tick();
  }
}
