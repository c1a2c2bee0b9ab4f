package io.bumpless.worker.transfer;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.snapshot.CheckpointArchive;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.WriteThrottle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the {@link CheckpointArchive} of a new disk from the other workers, newest first. It copies
 * the snapshots of this worker's components, and any other of which only one copy is known.
 *
 * <p>A source is pending until one pass has covered its whole archive. The managers do not let a
 * pending source stop. A cluster that has never had a network has no archives, so its first start
 * does not connect every worker to every other.
 *
 * <p>Without a pending source, a periodic pass copies the snapshots of this worker's components
 * that only one worker has, such as those that were taken while this one was down. That pass also
 * runs when an {@link ArchiveAnnouncer} asks for it. It asks only the workers with which this
 * process has shared a component.
 */
public final class ArchiveRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRepair.class);

  /** An empty file that records that no source is pending. */
  private static final String MARKER_NAME = "archive-copied";

  private static final int MAX_FILE_SNAPSHOT_COUNT = 128;

  /** Only a single snapshot makes a file larger. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  private final Environment environment;
  private final List<String> workers;
  private final CheckpointStore store;
  private final CheckpointArchive archive;
  private final SnapshotClient client;
  private final WriteThrottle throttle;
  private final Set<String> pendingSources = new TreeSet<>();

  /** The current and former holders of this worker's components. */
  private final Set<String> peers = new TreeSet<>();

  /** By worker, the requests that the next pass answers, and those that the current one does. */
  private final Map<String, Long> waitingRequestIds = new TreeMap<>();

  private final Map<String, Long> passRequestIds = new TreeMap<>();

  /** The workers, including this one, that have answered every request of the current pass. */
  private final Set<String> passWorkers = new TreeSet<>();

  /** The last snapshot that the current pass has covered. */
  private TransferMessage.@Nullable Snapshot cursor;

  private @Nullable Set<Integer> assignedStreamIds;
  private boolean isPassRunning;

  /** The newest tick that any worker has listed. */
  private long newestTick;

  /** The value of {@link #newestTick} after the last periodic pass that all peers answered. */
  private long coveredTick;

  public ArchiveRepair(
      Environment environment, List<String> workers, CheckpointStore store, SnapshotClient client) {
    this.environment = environment;
    this.workers = workers;
    this.store = store;
    archive = store.getArchive();
    this.client = client;
    throttle = new WriteThrottle(environment, WriteThrottle.BACKGROUND_BYTES_PER_SECOND);
  }

  /**
   * Makes all workers pending, unless an earlier process has copied from them. Blocks on storage.
   */
  public void loadMarker() throws IOException {
    if (environment.storage().list(MARKER_NAME).isEmpty()) {
      pendingSources.addAll(workers);
      pendingSources.remove(environment.nodeName());
    }
  }

  /** Call it while the cluster has never had a network. */
  public void skipPendingSources() {
    if (!isPassRunning) {
      removePendingSources(workers);
    }
  }

  /** {@code newHolders} are those of the components that the assignment adds or changes. */
  public void setAssignedStreams(Set<Integer> streamIds, Set<String> newHolders) {
    assignedStreamIds = streamIds;
    newHolders.stream().filter(workers::contains).forEach(peers::add);
  }

  public List<String> getPendingSources() {
    return List.copyOf(pendingSources);
  }

  public void handleRequest(String holder, TransferMessage.CheckArchive request) {
    peers.add(holder);
    waitingRequestIds.put(holder, request.transferId());
  }

  /** Starts another pass if a pending source is reachable, or a holder has asked for one. */
  public void retryPendingSources() {
    if (!isPassRunning
        && assignedStreamIds != null
        && (!waitingRequestIds.isEmpty()
            || pendingSources.stream().anyMatch(environment.transport()::probeNode))) {
      startPass();
    }
  }

  public void startPeriodicPass() {
    if (!isPassRunning && pendingSources.isEmpty() && assignedStreamIds != null) {
      startPass();
    }
  }

  private void startPass() {
    isPassRunning = true;
    passRequestIds.clear();
    passRequestIds.putAll(waitingRequestIds);
    waitingRequestIds.clear();
    cursor = null;
    passWorkers.clear();
    passWorkers.addAll(pendingSources.isEmpty() ? peers : workers);
    passWorkers.add(environment.nodeName());
    queryPages();
  }

  private void queryPages() {
    new ArchiveQuery(client, passWorkers, cursor, this::handlePages).start();
  }

  private void handlePages(Map<String, TransferMessage.ArchivePage> pagesByWorker) {
    passWorkers.retainAll(pagesByWorker.keySet());
    if (!passWorkers.contains(environment.nodeName())
        || (!pendingSources.isEmpty()
            && passWorkers.stream().noneMatch(pendingSources::contains))) {
      isPassRunning = false;
      return;
    }
    newestTick =
        pagesByWorker.values().stream()
            .flatMap(page -> page.snapshots().stream().limit(1))
            .mapToLong(TransferMessage.Snapshot::tick)
            .reduce(newestTick, Math::max);
    // Beyond the shortest page that continues, the holders of a snapshot are not all known.
    TransferMessage.Snapshot lastSnapshot =
        pagesByWorker.values().stream()
            .filter(page -> !page.isLast())
            .map(page -> page.snapshots().getLast())
            .min(TransferMessage.Snapshot.NEWEST_FIRST)
            .orElse(null);
    NavigableMap<TransferMessage.Snapshot, List<String>> missing =
        findMissingSnapshots(pagesByWorker, lastSnapshot);
    if (missing.isEmpty()) {
      finishPage(lastSnapshot);
    } else {
      environment
          .scheduler()
          .submit(
              Scheduler.Executor.DISK,
              archive::getAvailableBytes,
              availableBytes -> copyFile(missing, availableBytes, lastSnapshot));
    }
  }

  /** {@code lastSnapshot} is null after the last page. */
  private void finishPage(TransferMessage.@Nullable Snapshot lastSnapshot) {
    if (lastSnapshot == null
        || (pendingSources.isEmpty() && lastSnapshot.tick() < getFirstPeriodicTick())) {
      completePass();
    } else {
      cursor = lastSnapshot;
      queryPages();
    }
  }

  /** Returns the holders of each snapshot up to {@code lastSnapshot} that this worker must copy. */
  private NavigableMap<TransferMessage.Snapshot, List<String>> findMissingSnapshots(
      Map<String, TransferMessage.ArchivePage> pagesByWorker,
      TransferMessage.@Nullable Snapshot lastSnapshot) {
    NavigableMap<TransferMessage.Snapshot, List<String>> holdersBySnapshot =
        new TreeMap<>(TransferMessage.Snapshot.NEWEST_FIRST);
    pagesByWorker.forEach(
        (worker, page) ->
            page.snapshots()
                .forEach(
                    snapshot ->
                        holdersBySnapshot
                            .computeIfAbsent(snapshot, _ -> new ArrayList<>())
                            .add(worker)));
    holdersBySnapshot.entrySet().removeIf(entry -> !isCopyNeeded(entry.getKey(), entry.getValue()));
    return lastSnapshot == null ? holdersBySnapshot : holdersBySnapshot.headMap(lastSnapshot, true);
  }

  /** A snapshot is archived at the next cut, so one can appear that is older than the newest. */
  private long getFirstPeriodicTick() {
    return Math.max(
        coveredTick - archive.getIntervalTicks(), newestTick - archive.getRetentionTicks());
  }

  private boolean isCopyNeeded(TransferMessage.Snapshot snapshot, List<String> holders) {
    if (pendingSources.isEmpty()) {
      return holders.size() == 1
          && !holders.contains(environment.nodeName())
          && requireNonNull(assignedStreamIds).contains(snapshot.streamId())
          && !store.willArchive(snapshot.streamId(), snapshot.tick())
          && snapshot.tick() >= getFirstPeriodicTick();
    }
    return !holders.contains(environment.nodeName())
        && (holders.size() == 1 || requireNonNull(assignedStreamIds).contains(snapshot.streamId()));
  }

  /**
   * Copies the newest missing snapshot that fits, and further ones of its holder, into one file.
   */
  private void copyFile(
      NavigableMap<TransferMessage.Snapshot, List<String>> missing,
      long availableBytes,
      TransferMessage.@Nullable Snapshot lastSnapshot) {
    long missingTick = missing.firstKey().tick();
    missing.keySet().removeIf(snapshot -> snapshot.sizeBytes() > availableBytes);
    if (missing.isEmpty()) {
      LOGGER.warn(
          "The snapshot archive is full, so snapshots up to tick={} are not copied: availableBytes={}",
          missingTick,
          availableBytes);
      finishPage(availableBytes > 0 ? lastSnapshot : null);
      return;
    }
    TransferMessage.Snapshot newest = missing.firstKey();
    String source = missing.firstEntry().getValue().getFirst();
    long remainingBytes = Math.clamp(MAX_FILE_BYTES, newest.sizeBytes(), availableBytes);
    List<TransferMessage.Snapshot> snapshots = new ArrayList<>();
    for (var entry : missing.entrySet()) {
      if (entry.getValue().contains(source)) {
        remainingBytes -= entry.getKey().sizeBytes();
        if (remainingBytes < 0 || snapshots.size() == MAX_FILE_SNAPSHOT_COUNT) {
          break;
        }
        snapshots.add(entry.getKey());
      }
    }
    client.downloadArchived(source, snapshots, new ArchiveSink(source));
  }

  private void completePass() {
    isPassRunning = false;
    passRequestIds.keySet().retainAll(passWorkers);
    passRequestIds.forEach(
        (holder, requestId) -> {
          waitingRequestIds.remove(holder, requestId);
          environment
              .transport()
              .send(
                  holder,
                  Transport.TrafficClass.BULK,
                  new TransferMessage.ArchiveChecked(requestId));
        });
    if (pendingSources.isEmpty()) {
      coveredTick = passWorkers.containsAll(peers) ? newestTick : coveredTick;
      return;
    }
    removePendingSources(passWorkers);
  }

  private void removePendingSources(Collection<String> sources) {
    if (pendingSources.removeAll(sources) && pendingSources.isEmpty()) {
      environment.scheduler().execute(Scheduler.Executor.DISK, this::writeMarker, () -> {});
    }
  }

  private void writeMarker() throws IOException {
    try (StorageFile file = environment.storage().open(MARKER_NAME, Storage.AccessPattern.RANDOM)) {
      file.sync();
    }
  }

  private final class ArchiveSink extends CheckpointSink {
    private final String source;

    ArchiveSink(String source) {
      super(environment);
      this.source = source;
    }

    @Override
    public void paceWrite(int writtenBytes, Runnable release) {
      throttle.paceWrite(writtenBytes, release);
    }

    @Override
    public void handleCompletion() {
      environment
          .scheduler()
          .execute(
              getExecutor(), () -> archive.addCopiedFile(file), ArchiveRepair.this::queryPages);
    }

    @Override
    public void handleFailure() {
      passWorkers.remove(source);
      environment.scheduler().execute(getExecutor(), file::discard, ArchiveRepair.this::queryPages);
    }
  }
}
