package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StoredSnapshot;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps about one snapshot of each component per 85 minutes for 8 days, from which operators replay
 * past ticks. No recovery reads it. It also serves the snapshots that are still in use, and keeps
 * those that an operator is reading. Apart from the methods that only compute with ticks, it is
 * confined to {@link Scheduler.Executor#DISK}.
 */
public final class CheckpointArchive {
  /** Every region writes a snapshot within this time from the start of an archive interval. */
  private static final long BASE_INTERVAL_SECONDS = 10;

  private static final long ARCHIVE_INTERVAL_SECONDS = 512 * BASE_INTERVAL_SECONDS;
  private static final Duration RETENTION = Duration.ofDays(8);
  private static final Duration LEASE = Duration.ofMinutes(5);
  private static final String NAME_PREFIX = "archived-";
  private static final int MAX_LISTED_TICKS_PER_STREAM = 8;
  private static final int MAX_CHAIN_READ_COUNT = 4;

  /** The archive takes at most this part of the file system, and leaves as much free. */
  private static final int DISK_SHARE_DIVISOR = 10;

  private final Environment environment;
  private final Map<String, CheckpointFile.Index> liveFiles = new LinkedHashMap<>();
  private final Map<String, List<CheckpointFile.Extent>> releasedExtentsByFile =
      new LinkedHashMap<>();
  private final Queue<CheckpointFile.Index> archivedFiles =
      new PriorityQueue<>(Comparator.comparingLong(CheckpointArchive::getNewestTick));

  /** When an operator last asked for the snapshots of each tick. */
  private final Map<Long, Long> requestTimesByTick = new HashMap<>();

  /** Released files that an operator may still read. A restart deletes them. */
  private final List<CheckpointFile.Index> leasedFiles = new ArrayList<>();

  /** The chains of deltas that operators are reading part by part, least recently read first. */
  private final SequencedMap<List<DiskSnapshot.Layer>, DiskSnapshot> chainReads =
      new LinkedHashMap<>();

  private volatile int rateHz = 1;
  private boolean isLoaded;

  CheckpointArchive(Environment environment) {
    this.environment = environment;
  }

  public void setRateHz(int newRateHz) {
    rateHz = newRateHz;
  }

  public long getIntervalTicks() {
    return ARCHIVE_INTERVAL_SECONDS * rateHz;
  }

  public long getRetentionTicks() {
    return RETENTION.toSeconds() * rateHz;
  }

  /** Returns true if the disk has an archived file. It blocks, but may run on any thread. */
  public boolean hasFiles() throws IOException {
    return !environment.storage().list(NAME_PREFIX).isEmpty();
  }

  /** Offers a snapshot that recovery no longer needs, while others keep its file in use. */
  void releaseSnapshot(String name, CheckpointFile.Extent extent) {
    releasedExtentsByFile.computeIfAbsent(name, _ -> new ArrayList<>()).add(extent);
  }

  void addLiveFile(CheckpointFile.Index index) {
    liveFiles.put(index.name(), selectComponents(index.name(), index));
  }

  /**
   * Archives or deletes a file that recovery no longer needs. One with a revoked snapshot is
   * deleted.
   */
  void releaseFile(String name, boolean hasRevokedSnapshot) throws IOException {
    deleteExpiredLeases();
    releasedExtentsByFile.remove(name);
    CheckpointFile.Index index = liveFiles.remove(name);
    if (index == null
        || hasRevokedSnapshot
        || index.extents().stream().noneMatch(this::isArchived)
        || exceedsShare(index)) {
      if (index != null && !hasRevokedSnapshot && isLeased(index)) {
        environment.storage().rename(name, CheckpointFile.PARTIAL_PREFIX + name);
        leasedFiles.add(selectComponents(CheckpointFile.PARTIAL_PREFIX + name, index));
      } else {
        environment.storage().delete(name);
      }
      return;
    }
    loadIndexes();
    environment.storage().rename(name, NAME_PREFIX + name);
    archivedFiles.add(selectComponents(NAME_PREFIX + name, index));
    deleteExpiredFiles(getNewestTick(index) - getRetentionTicks());
  }

  /** The many deltas of a chain must not displace the archived snapshots from the answer. */
  List<StoredSnapshot> findSnapshots(SnapshotQuery query) throws IOException {
    Map<Integer, NavigableMap<Long, CheckpointFile.Extent>> extentsByStream = new TreeMap<>();
    query.streamIds().forEach(streamId -> extentsByStream.put(streamId, new TreeMap<>()));
    for (CheckpointFile.Index index : listFiles()) {
      for (CheckpointFile.Extent extent : index.extents()) {
        NavigableMap<Long, CheckpointFile.Extent> extents = extentsByStream.get(extent.streamId());
        if (extents != null && extent.tick() <= query.maxTick()) {
          if (liveFiles.containsKey(index.name())) {
            renewLease(extent.tick());
          }
          extents.merge(extent.tick(), extent, CheckpointArchive::preferWholeSnapshot);
        }
      }
    }
    List<StoredSnapshot> found = new ArrayList<>();
    for (NavigableMap<Long, CheckpointFile.Extent> extents : extentsByStream.values()) {
      int[] countsByKind = new int[2];
      for (CheckpointFile.Extent extent : extents.descendingMap().values()) {
        if (countsByKind[extent.delta() == null ? 0 : 1]++ < MAX_LISTED_TICKS_PER_STREAM) {
          found.add(
              new StoredSnapshot(
                  environment.nodeName(),
                  extent.streamId(),
                  extent.tick(),
                  extent.getSnapshotBytes()));
        }
      }
    }
    return found;
  }

  StateResult readPart(StateOperation.ReadSnapshot request) throws IOException {
    List<DiskSnapshot.Layer> layers =
        LayerResolver.findLayers(
            listFiles(),
            new TransferMessage.Selector(request.streamId(), request.tick(), request.tick(), null));
    if (layers.isEmpty()) {
      return new StateResult.Refused(
          "the snapshot of tick " + request.tick() + " has been deleted");
    }
    layers.forEach(layer -> renewLease(layer.extent().tick()));
    DiskSnapshot snapshot = chainReads.remove(layers);
    snapshot = snapshot == null ? DiskSnapshot.create(environment.storage(), layers) : snapshot;
    StateResult result = StateExporter.readPart(snapshot, request.offset());
    if (layers.size() > 1
        && request.offset() + StateOperation.PART_BYTES < snapshot.getSizeBytes()) {
      chainReads.put(layers, snapshot);
    } else {
      snapshot.close();
    }
    if (chainReads.size() > MAX_CHAIN_READ_COUNT) {
      requireNonNull(chainReads.pollFirstEntry()).getValue().close();
    }
    return result;
  }

  /** Answers {@code request} with at most {@code maxSnapshotCount} archived snapshots. */
  public TransferMessage.ArchivePage listArchivedSnapshots(
      TransferMessage.ListArchive request, int maxSnapshotCount) throws IOException {
    loadIndexes();
    TransferMessage.Snapshot cursor = request.cursor();
    NavigableSet<TransferMessage.Snapshot> snapshots =
        new TreeSet<>(TransferMessage.Snapshot.NEWEST_FIRST);
    boolean isLast = true;
    for (CheckpointFile.Index index : listOfferedFiles()) {
      for (CheckpointFile.Extent extent : index.extents()) {
        TransferMessage.Snapshot snapshot = describeSnapshot(extent);
        if (cursor == null || TransferMessage.Snapshot.NEWEST_FIRST.compare(snapshot, cursor) > 0) {
          snapshots.add(snapshot);
        }
        if (snapshots.size() > maxSnapshotCount) {
          snapshots.pollLast();
          isLast = false;
        }
      }
    }
    return new TransferMessage.ArchivePage(request.transferId(), List.copyOf(snapshots), isLast);
  }

  /** Returns those of {@code snapshots} that are archived, not yet opened. */
  public List<DiskSnapshot> findArchivedSnapshots(List<TransferMessage.Snapshot> snapshots)
      throws IOException {
    loadIndexes();
    Set<TransferMessage.Snapshot> remaining = new HashSet<>(snapshots);
    List<DiskSnapshot> found = new ArrayList<>();
    for (CheckpointFile.Index index : listOfferedFiles()) {
      for (CheckpointFile.Extent extent : index.extents()) {
        if (remaining.remove(describeSnapshot(extent))) {
          found.add(
              new CheckpointFile.Snapshot(
                  environment.storage(), new DiskSnapshot.Layer(index.name(), extent)));
        }
      }
    }
    return found;
  }

  /** Stops offering {@code snapshot}, which failed a read, until the next restart. */
  public void excludeUnreadable(ReadableSnapshot snapshot) {
    for (CheckpointFile.Index index : List.copyOf(archivedFiles)) {
      if (snapshot instanceof DiskSnapshot read
          && read.getLastReadLayer().fileName().equals(index.name())) {
        archivedFiles.remove(index);
        archivedFiles.add(
            new CheckpointFile.Index(
                index.name(),
                index.extents().stream()
                    .filter(
                        extent ->
                            extent.streamId() != snapshot.getStreamId()
                                || extent.tick() != snapshot.getTick())
                    .toList()));
      }
    }
  }

  /** Finishes {@code file}, which holds copies of another worker's archived snapshots. */
  public void addCopiedFile(CheckpointFile.Writer file) throws IOException {
    loadIndexes();
    archivedFiles.add(file.finish(NAME_PREFIX + CheckpointFile.NAME_PREFIX));
  }

  /** Returns by how much the archive may still grow. It is negative if the archive is too large. */
  public long getAvailableBytes() throws IOException {
    loadIndexes();
    Storage.Space space = environment.storage().getSpace();
    long shareBytes = space.totalBytes() / DISK_SHARE_DIVISOR;
    return Math.min(
        shareBytes - archivedFiles.stream().mapToLong(CheckpointArchive::getSizeBytes).sum(),
        space.usableBytes() - shareBytes);
  }

  private static TransferMessage.Snapshot describeSnapshot(CheckpointFile.Extent extent) {
    return new TransferMessage.Snapshot(extent.streamId(), extent.tick(), extent.sizeBytes());
  }

  private static CheckpointFile.Extent preferWholeSnapshot(
      CheckpointFile.Extent first, CheckpointFile.Extent second) {
    return first.delta() == null ? first : second;
  }

  private void renewLease(long tick) {
    requestTimesByTick.put(tick, environment.clock().getMonotonicNs());
  }

  private boolean isLeased(CheckpointFile.Index index) {
    return index.extents().stream()
        .anyMatch(extent -> requestTimesByTick.containsKey(extent.tick()));
  }

  private void deleteExpiredLeases() throws IOException {
    long nowNs = environment.clock().getMonotonicNs();
    requestTimesByTick.values().removeIf(requestNs -> nowNs - requestNs > LEASE.toNanos());
    while (requestTimesByTick.isEmpty() && !chainReads.isEmpty()) {
      requireNonNull(chainReads.pollFirstEntry()).getValue().close();
    }
    for (Iterator<CheckpointFile.Index> files = leasedFiles.iterator(); files.hasNext(); ) {
      CheckpointFile.Index index = files.next();
      if (!isLeased(index)) {
        environment.storage().delete(index.name());
        files.remove();
      }
    }
  }

  /** Such a file would evict every older one, and then itself. */
  private boolean exceedsShare(CheckpointFile.Index index) throws IOException {
    return getSizeBytes(index) > environment.storage().getSpace().totalBytes() / DISK_SHARE_DIVISOR;
  }

  boolean isArchived(CheckpointFile.Extent extent) {
    return extent.delta() == null && isArchivedTick(extent.tick());
  }

  boolean isArchivedTick(long tick) {
    return tick / rateHz % ARCHIVE_INTERVAL_SECONDS < BASE_INTERVAL_SECONDS;
  }

  private List<CheckpointFile.Index> listFiles() throws IOException {
    loadIndexes();
    return Stream.of(archivedFiles, leasedFiles, liveFiles.values())
        .flatMap(Collection::stream)
        .toList();
  }

  private List<CheckpointFile.Index> listOfferedFiles() {
    List<CheckpointFile.Index> files = new ArrayList<>(archivedFiles);
    releasedExtentsByFile.forEach(
        (name, extents) -> files.add(new CheckpointFile.Index(name, extents)));
    return files;
  }

  /** Runs at the first use, so that a restart does not wait for it. */
  private void loadIndexes() throws IOException {
    if (isLoaded) {
      return;
    }
    isLoaded = true;
    for (String name : environment.storage().list(NAME_PREFIX)) {
      CheckpointFile.Index index = CheckpointFile.readIndex(environment.storage(), name);
      if (index == null) {
        environment.storage().delete(name);
      } else {
        archivedFiles.add(selectComponents(name, index));
      }
    }
  }

  private void deleteExpiredFiles(long firstTick) throws IOException {
    long excessBytes = -getAvailableBytes();
    while (!archivedFiles.isEmpty()
        && (excessBytes > 0 || getNewestTick(archivedFiles.element()) < firstTick)) {
      CheckpointFile.Index oldest = archivedFiles.remove();
      environment.storage().delete(oldest.name());
      excessBytes -= getSizeBytes(oldest);
    }
  }

  /** Leaves out saved states, whose ticks are identifiers. */
  private static CheckpointFile.Index selectComponents(String name, CheckpointFile.Index index) {
    return new CheckpointFile.Index(
        name,
        index.extents().stream()
            .filter(extent -> !SavedStateId.isReserved(extent.streamId()))
            .toList());
  }

  private static long getNewestTick(CheckpointFile.Index index) {
    return index.extents().stream().mapToLong(CheckpointFile.Extent::tick).max().orElse(0);
  }

  private static long getSizeBytes(CheckpointFile.Index index) {
    return index.extents().stream().mapToLong(CheckpointFile.Extent::sizeBytes).sum();
  }
}
