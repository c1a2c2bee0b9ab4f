package io.bumpless.cli.backup;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.NetworkCut.RegionCut;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StoredSnapshot;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Copies one cut of every region, all of the same epoch, into a file. A region whose snapshots
 * disappear meanwhile is copied again from its next cut.
 */
final class CutDownload {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final SnapshotSource client;
  private final RandomAccessFile file;
  private final Consumer<String> progressListener;
  private final Duration timeout;
  private final List<StateImport.Part> parts = new ArrayList<>();
  private final Map<String, NetworkCut.Snapshot> copiedSnapshots = new TreeMap<>();
  private final NavigableMap<String, Long> ticksByRegion = new TreeMap<>();
  private final Set<RegionCut> attemptedCuts = new HashSet<>();
  private final Set<String> silentWorkers = new HashSet<>();
  private NetworkCut cut;
  private int maxCopiedCount;
  private long lastProgressNs = System.nanoTime();

  /** No attempt starts once {@code timeout} has passed without a further state being copied. */
  CutDownload(
      SnapshotSource client,
      RandomAccessFile file,
      Consumer<String> progressListener,
      Duration timeout)
      throws IOException {
    this.client = client;
    this.file = file;
    this.progressListener = progressListener;
    this.timeout = timeout;
    cut = client.describeCut();
  }

  List<StateImport.Part> getParts() {
    return parts;
  }

  NavigableMap<String, Long> getTicksByRegion() {
    return ticksByRegion;
  }

  List<String> getFailedComponents() {
    return copiedSnapshots.values().stream()
        .filter(NetworkCut.Snapshot::isFailed)
        .map(NetworkCut.Snapshot::component)
        .toList();
  }

  /** Returns the epoch and network that the copied states belong to. */
  NetworkCut copyRegions() throws IOException {
    if (cut.network().components().isEmpty()) {
      throw new CommandException(ExitCode.FAILURE, "the cluster runs no network");
    }
    List<String> reportedRegions = List.of();
    while (true) {
      copyAvailableRegions();
      if (copiedSnapshots.size() > maxCopiedCount) {
        maxCopiedCount = copiedSnapshots.size();
        lastProgressNs = System.nanoTime();
      }
      if (copiedSnapshots.size() == cut.network().components().size()) {
        return cut;
      }
      List<String> missingRegions =
          Stream.concat(cut.pendingRegions().stream(), listUncopiedRegions().map(RegionCut::name))
              .toList();
      checkTimeout("no readable checkpoint of " + Text.formatNames(missingRegions));
      if (!missingRegions.equals(reportedRegions)) {
        reportedRegions = missingRegions;
        progressListener.accept(
            "waiting for the next checkpoint of " + Text.formatNames(missingRegions));
      }
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      restartIfChanged();
    }
  }

  /** Discards the copied states if a change has been applied since, and then returns true. */
  boolean restartIfChanged() throws IOException {
    long copiedEpoch = cut.epoch();
    cut = client.describeCut();
    if (cut.epoch() == copiedEpoch) {
      return false;
    }
    checkTimeout("no copy without a concurrent change");
    progressListener.accept("a change was applied; starting again with epoch " + cut.epoch());
    parts.clear();
    copiedSnapshots.clear();
    ticksByRegion.clear();
    attemptedCuts.clear();
    file.setLength(0);
    return true;
  }

  private void checkTimeout(String waitReason) {
    if (System.nanoTime() - lastProgressNs > timeout.toNanos()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "%s within %d s; see `bumpless status`, or raise --wait"
              .formatted(waitReason, timeout.toSeconds()));
    }
  }

  /** A region can split at a cut, so its name does not tell whether it was copied. */
  private Stream<RegionCut> listUncopiedRegions() {
    return cut.regions().stream()
        .filter(
            region ->
                region.snapshots().stream()
                    .anyMatch(snapshot -> !copiedSnapshots.containsKey(snapshot.component())));
  }

  private void copyAvailableRegions() throws IOException {
    List<RegionCut> regions =
        listUncopiedRegions().filter(region -> !attemptedCuts.contains(region)).toList();
    attemptedCuts.addAll(regions);
    silentWorkers.clear();
    Map<Integer, List<StoredSnapshot>> copiesByStream =
        regions.isEmpty() ? Map.of() : findCopies(regions);
    for (RegionCut region : regions) {
      copyRegion(region, copiesByStream);
    }
  }

  private Map<Integer, List<StoredSnapshot>> findCopies(List<RegionCut> regions)
      throws IOException {
    List<Integer> streamIds =
        regions.stream()
            .flatMap(region -> region.snapshots().stream())
            .map(NetworkCut.Snapshot::streamId)
            .toList();
    progressListener.accept("copying the state of " + streamIds.size() + " components");
    long maxTick = regions.stream().mapToLong(RegionCut::tick).max().orElseThrow();
    return client.findSnapshots(new SnapshotQuery(streamIds, maxTick)).stream()
        .collect(Collectors.groupingBy(StoredSnapshot::streamId));
  }

  /** Appends all snapshots of {@code region}, or none. */
  private void copyRegion(RegionCut region, Map<Integer, List<StoredSnapshot>> copiesByStream)
      throws IOException {
    long startOffset = file.length();
    List<StateImport.Part> copied = new ArrayList<>();
    for (NetworkCut.Snapshot snapshot : region.snapshots()) {
      List<StoredSnapshot> copies =
          copiesByStream.getOrDefault(snapshot.streamId(), List.of()).stream()
              .filter(copy -> copy.tick() == region.tick())
              .toList();
      Optional<StoredSnapshot> source = appendIntactCopy(copies, snapshot.digest());
      if (source.isEmpty()) {
        file.setLength(startOffset);
        return;
      }
      copied.add(new StateImport.Part(snapshot.component(), source.get().sizeBytes()));
    }
    parts.addAll(copied);
    region.snapshots().forEach(snapshot -> copiedSnapshots.put(snapshot.component(), snapshot));
    ticksByRegion.put(region.name(), region.tick());
  }

  private Optional<StoredSnapshot> appendIntactCopy(List<StoredSnapshot> copies, int expectedDigest)
      throws IOException {
    long startOffset = file.length();
    for (StoredSnapshot copy : copies) {
      try {
        if (!silentWorkers.contains(copy.worker()) && appendCopy(copy) == expectedDigest) {
          return Optional.of(copy);
        }
      } catch (ApiException e) {
        if (e.getCode() != ApiException.Code.CONFLICT) {
          throw e;
        }
      } catch (IOException _) {
        // A silent worker and a silent leader fail the request alike. Only the latter fails this
        // one.
        client.describeCut();
        progressListener.accept(copy.worker() + " does not answer; reading from another worker");
        silentWorkers.add(copy.worker());
      }
      file.setLength(startOffset);
    }
    return Optional.empty();
  }

  /** Returns the digest of what it has appended. */
  private int appendCopy(StoredSnapshot copy) throws IOException {
    SnapshotDigest digest = new SnapshotDigest();
    client.downloadSnapshot(
        copy,
        chunk -> {
          digest.addBlocks(chunk, 0, chunk.length);
          try {
            file.write(chunk);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return digest.getValue();
  }
}
