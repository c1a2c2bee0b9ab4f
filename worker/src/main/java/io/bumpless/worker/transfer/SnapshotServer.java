package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.worker.scheduling.Pacer;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.DiskSnapshot;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The source side of transfers, from running replicas and from disk. */
public final class SnapshotServer {

  /** A transfer without a request for this long has lost its destination, and is freed. */
  private static final long IDLE_TIMEOUT_NS = 5_000_000_000L;

  private static final int MAX_PAGE_SNAPSHOT_COUNT = 1024;

  private record LiveKey(List<Integer> streamIds, long generation, long tick) {}

  private final Environment environment;
  private final LiveStates liveStates;
  private final CheckpointStore store;
  private final Pacer pacer;
  private final Map<Long, Upload.Reader> readers = new LinkedHashMap<>();
  private final Map<LiveKey, Upload> waitingUploads = new HashMap<>();

  public SnapshotServer(
      Environment environment, LiveStates liveStates, CheckpointStore store, Pacer pacer) {
    this.environment = environment;
    this.liveStates = liveStates;
    this.store = store;
    this.pacer = pacer;
  }

  public void handleRequest(String sender, TransferMessage.Request request) {
    Upload.Reader reader = readers.get(request.transferId());
    if (reader == null) {
      handleFirstRequest(sender, request);
      return;
    }
    reader.lastRequestNs = environment.clock().getMonotonicNs();
    switch (request) {
      case TransferMessage.ReadBlocks read ->
          reader.upload.sendChunk(reader, read, this::handleUnreadable);
      case TransferMessage.KeepOpen(_, int firstBlock, boolean needsDigests) -> {
        reader.firstNeededBlock = Math.max(reader.firstNeededBlock, firstBlock);
        reader.upload.releaseBlocks();
        reader.upload.sendHeartbeat(reader, needsDigests);
      }
      case TransferMessage.Close _ -> closeReader(reader);
      case TransferMessage.OpenLive open
          when reader.upload.acceptsReaders()
              && open.streamIds().stream().anyMatch(liveStates::isInSlowStep) ->
          sendReply(sender, new TransferMessage.Stepping(open.transferId()));
      case TransferMessage.OpenLive _,
          TransferMessage.OpenStored _,
          TransferMessage.OpenArchived _,
          TransferMessage.ListArchive _,
          TransferMessage.GetPosition _ ->
          reader.upload.sendStatus(reader);
    }
  }

  /** Returns true during a transfer, also one that loads this worker's own snapshots. */
  public boolean hasReaders() {
    return !readers.isEmpty();
  }

  public void checkTimeouts(long nowNs) {
    for (Upload.Reader reader : List.copyOf(readers.values())) {
      if (nowNs - reader.lastRequestNs > IDLE_TIMEOUT_NS) {
        closeReader(reader);
      }
    }
    waitingUploads.values().removeIf(upload -> !upload.acceptsReaders());
  }

  private void handleFirstRequest(String sender, TransferMessage.Request request) {
    switch (request) {
      case TransferMessage.GetPosition(long transferId, var streamIds, long generation) ->
          sendReply(sender, getPosition(transferId, streamIds, generation));
      case TransferMessage.OpenLive open -> openLive(sender, open);
      case TransferMessage.OpenStored open -> openStored(sender, open);
      case TransferMessage.OpenArchived open -> openArchived(sender, open);
      case TransferMessage.ListArchive list ->
          pacer.submit(
              Scheduler.Executor.DISK,
              () -> store.getArchive().listArchivedSnapshots(list, MAX_PAGE_SNAPSHOT_COUNT),
              page -> sendReply(sender, page));
      case TransferMessage.KeepOpen _, TransferMessage.ReadBlocks _ ->
          sendReply(sender, new TransferMessage.Refused(request.transferId()));
      case TransferMessage.Close _ -> {}
    }
  }

  private TransferMessage.Position getPosition(
      long transferId, List<Integer> streamIds, long generation) {
    var ticks =
        streamIds.stream()
            .mapToLong(streamId -> liveStates.getNextTick(streamId, generation))
            .summaryStatistics();
    return new TransferMessage.Position(
        transferId, ticks.getMin(), ticks.getMin() == 0 ? 0 : ticks.getMax());
  }

  private void openLive(String sender, TransferMessage.OpenLive request) {
    List<Integer> streamIds = request.streamIds();
    if (getPosition(request.transferId(), streamIds, request.generation()).minNextTick() == 0) {
      sendReply(sender, new TransferMessage.Refused(request.transferId()));
      return;
    }
    LiveKey key = new LiveKey(streamIds, request.generation(), request.tick());
    Upload shared = waitingUploads.get(key);
    if (shared != null && shared.acceptsReaders()) {
      addReader(shared, sender, request);
      return;
    }
    Upload upload =
        new Upload(environment, pacer, Scheduler.Executor.BULK, streamIds.size(), List.of());
    waitingUploads.put(key, upload);
    addReader(upload, sender, request);
    for (int index = 0; index < streamIds.size() && !upload.isClosed(); index++) {
      int snapshotIndex = index;
      liveStates.requestSnapshot(
          streamIds.get(index),
          request.tick(),
          snapshot -> upload.setSnapshot(snapshotIndex, snapshot));
    }
  }

  private void openStored(String sender, TransferMessage.OpenStored request) {
    List<DiskSnapshot> snapshots =
        request.selectors().stream()
            .flatMap(selector -> Stream.ofNullable(store.findSnapshot(selector)))
            .toList();
    openFiles(sender, request, snapshots);
  }

  private void openArchived(String sender, TransferMessage.OpenArchived request) {
    pacer.submit(
        Scheduler.Executor.DISK,
        () -> store.getArchive().findArchivedSnapshots(request.snapshots()),
        snapshots -> {
          if (!readers.containsKey(request.transferId())) {
            openFiles(sender, request, snapshots);
          }
        });
  }

  private void handleUnreadable(ReadableSnapshot snapshot) {
    store.revokeUnreadable(snapshot);
    environment
        .scheduler()
        .execute(
            Scheduler.Executor.DISK,
            () -> store.getArchive().excludeUnreadable(snapshot),
            () -> {});
  }

  private void openFiles(
      String sender, TransferMessage.Request request, List<DiskSnapshot> snapshots) {
    if (snapshots.isEmpty()) {
      sendReply(sender, new TransferMessage.Refused(request.transferId()));
      return;
    }
    Upload upload =
        new Upload(
            environment,
            pacer,
            sender.equals(environment.nodeName())
                ? Scheduler.Executor.RESTORE_READ
                : Scheduler.Executor.DISK,
            snapshots.size(),
            snapshots.stream().map(DiskSnapshot::getDigest).toList());
    addReader(upload, sender, request);
    for (int index = 0; index < snapshots.size(); index++) {
      upload.setSnapshot(index, snapshots.get(index));
    }
  }

  private void addReader(Upload upload, String sender, TransferMessage.Request request) {
    Upload.Reader reader = upload.addReader(request.transferId(), sender);
    reader.lastRequestNs = environment.clock().getMonotonicNs();
    readers.put(request.transferId(), reader);
  }

  private void closeReader(Upload.Reader reader) {
    readers.remove(reader.transferId);
    reader.upload.removeReader(reader);
  }

  private void sendReply(String worker, TransferMessage.Reply reply) {
    environment.transport().send(worker, Transport.TrafficClass.BULK, reply);
  }
}
