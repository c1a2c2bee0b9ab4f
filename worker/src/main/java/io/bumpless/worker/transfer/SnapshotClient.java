package io.bumpless.worker.transfer;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.transfer.ChunkPuller;
import io.bumpless.runtime.transfer.LinkProgress;
import io.bumpless.runtime.transfer.TransferWindow;
import io.bumpless.worker.scheduling.Pacer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The destination side of all transfers of one worker. The oldest transfers get the bandwidth
 * first.
 */
public final class SnapshotClient {
  private final Environment environment;
  private final Pacer pacer;
  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>();
  private final Map<String, TransferWindow> windowsBySource = new HashMap<>();
  private boolean hasNewCapacity;

  public SnapshotClient(Environment environment, Pacer pacer) {
    this.environment = environment;
    this.pacer = pacer;
    windowsBySource.put(environment.nodeName(), TransferWindow.createLocalWindow());
  }

  /** Asks the other publishers of {@code route} how far their replicas of {@code streamIds} are. */
  public PositionQuery queryPositions(
      StreamRoute route, List<Integer> streamIds, Consumer<PositionQuery> onResult) {
    return new PositionQuery(
        this,
        route,
        new TransferMessage.GetPosition(createId(), streamIds, route.generation()),
        onResult);
  }

  /**
   * Copies the running states after {@code tick}. They are trusted only if a quorum of {@code
   * route} has their digests.
   */
  public Download downloadLive(
      StreamRoute route, List<Integer> streamIds, long tick, SnapshotSink sink) {
    return new Download(
        this,
        route,
        listPeers(route),
        new TransferMessage.OpenLive(createId(), streamIds, route.generation(), tick),
        sink);
  }

  /**
   * Copies those of the selected snapshots that {@code worker}, which may be this one, has on disk.
   */
  public Download downloadStored(
      String worker, List<TransferMessage.Selector> selectors, SnapshotSink sink) {
    return downloadFromWorker(worker, new TransferMessage.OpenStored(createId(), selectors), sink);
  }

  /**
   * Copies the running states of {@code worker}, which may be this one. No command may depend on
   * them.
   */
  public Download downloadUnconfirmed(
      String worker, List<Integer> streamIds, long generation, long tick, SnapshotSink sink) {
    return downloadFromWorker(
        worker, new TransferMessage.OpenLive(createId(), streamIds, generation, tick), sink);
  }

  public void handleReply(String sender, TransferMessage.Reply reply) {
    Exchange exchange = exchanges.get(reply.transferId());
    if (exchange != null) {
      exchange.handleReply(sender, reply);
      hasNewCapacity = true;
    }
  }

  public void checkTimeouts(long nowNs) {
    for (long transferId : List.copyOf(exchanges.keySet())) {
      Optional.ofNullable(exchanges.get(transferId))
          .ifPresent(exchange -> exchange.checkTimeouts(nowNs));
      hasNewCapacity = true;
    }
  }

  /** Sends the requests for which this turn has made room. */
  public void flush() {
    if (hasNewCapacity) {
      hasNewCapacity = false;
      exchanges.values().forEach(Exchange::requestChunks);
    }
  }

  /** Like {@link #downloadLive}, but this worker's replica votes too. */
  Download downloadFromAllReplicas(StreamRoute route, int streamId, long tick, SnapshotSink sink) {
    return new Download(
        this,
        route,
        route.publishers(),
        new TransferMessage.OpenLive(createId(), List.of(streamId), route.generation(), tick),
        sink);
  }

  /** Copies those of {@code snapshots} that {@code worker} has archived. */
  void downloadArchived(
      String worker, List<TransferMessage.Snapshot> snapshots, SnapshotSink sink) {
    downloadFromWorker(worker, new TransferMessage.OpenArchived(createId(), snapshots), sink);
  }

  List<String> listPeers(StreamRoute route) {
    return route.publishers().stream()
        .filter(worker -> !worker.equals(environment.nodeName()))
        .toList();
  }

  void addExchange(long transferId, Exchange exchange) {
    exchanges.put(transferId, exchange);
  }

  void removeExchange(long transferId) {
    exchanges.remove(transferId);
    hasNewCapacity = true;
  }

  ChunkPuller createPuller(BlockMap blocks, ChunkPuller.Handler handler, String source) {
    return new ChunkPuller(
        environment,
        worker -> windowsBySource.computeIfAbsent(worker, _ -> new TransferWindow()),
        blocks,
        handler,
        source);
  }

  LinkProgress watchLink(String worker) {
    return new LinkProgress(environment.transport(), worker);
  }

  long getNowNs() {
    return environment.clock().getMonotonicNs();
  }

  void sendRequest(String worker, TransferMessage.Request request) {
    environment.transport().send(worker, Transport.TrafficClass.BULK, request);
  }

  void submitWrite(Scheduler.Executor executor, Scheduler.Task write, Runnable onCompletion) {
    pacer.execute(
        executor,
        write,
        () -> {
          hasNewCapacity = true;
          onCompletion.run();
        });
  }

  private Download downloadFromWorker(
      String worker, TransferMessage.Request openRequest, SnapshotSink sink) {
    List<String> workers = List.of(worker);
    return new Download(
        this, StreamRoute.createUnvoted(workers, List.of()), workers, openRequest, sink);
  }

  long createId() {
    return environment.random().nextLong();
  }
}
