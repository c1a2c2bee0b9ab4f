package io.bumpless.worker.transfer;

import io.bumpless.protocol.TransferMessage;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks several workers for one page of their archived snapshots. */
final class ArchiveQuery implements Exchange {
  /** After this many timeout checks, the query ends without the workers that have not answered. */
  private static final int MAX_CHECK_COUNT = 15;

  private static final int CHECKS_PER_REQUEST = 3;

  private final SnapshotClient client;
  private final TransferMessage.ListArchive request;
  private final Consumer<Map<String, TransferMessage.ArchivePage>> onResult;
  private final Set<String> silentWorkers;
  private final Map<String, TransferMessage.ArchivePage> pagesByWorker = new TreeMap<>();
  private int checkCount;

  ArchiveQuery(
      SnapshotClient client,
      Collection<String> workers,
      TransferMessage.@Nullable Snapshot cursor,
      Consumer<Map<String, TransferMessage.ArchivePage>> onResult) {
    this.client = client;
    this.onResult = onResult;
    request = new TransferMessage.ListArchive(client.createId(), cursor);
    silentWorkers = new TreeSet<>(workers);
  }

  void start() {
    client.addExchange(request.transferId(), this);
    sendRequests();
  }

  @Override
  public void handleReply(String sender, TransferMessage.Reply reply) {
    if (reply instanceof TransferMessage.ArchivePage page && silentWorkers.remove(sender)) {
      pagesByWorker.put(sender, page);
      if (silentWorkers.isEmpty()) {
        finish();
      }
    }
  }

  @Override
  public void checkTimeouts(long nowNs) {
    if (++checkCount == MAX_CHECK_COUNT) {
      finish();
    } else if (checkCount % CHECKS_PER_REQUEST == 0) {
      sendRequests();
    }
  }

  private void sendRequests() {
    silentWorkers.forEach(worker -> client.sendRequest(worker, request));
  }

  private void finish() {
    client.removeExchange(request.transferId());
    onResult.accept(pagesByWorker);
  }
}
