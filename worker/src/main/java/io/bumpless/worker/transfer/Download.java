package io.bumpless.worker.transfer;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.transfer.ChunkPuller;
import io.bumpless.runtime.transfer.LinkProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transfer of snapshots that several sources have opened. It reads from the first to answer,
 * which is usually the nearest, and continues at another if that one is slow or fails.
 *
 * <p>The trust rule for states: it completes only if the digests of what it has written are those
 * of a quorum of the route. A stored snapshot has one source, whose digest the request prescribes.
 */
public final class Download implements Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Download.class);

  /** Counted in timeout checks, which a pause of this process does not advance. */
  private static final int MAX_UNANSWERED_CHECK_COUNT = 15;

  /** A source that has never answered, or has not reached the tick, is given up sooner. */
  private static final int MAX_UNOPENED_CHECK_COUNT = 10;

  private static final long RATE_INTERVAL_NS = 1_000_000_000;

  /** Below this rate, which moves 2 GiB in 32 s, a source that may be faster takes over. */
  private static final long MIN_BYTES_PER_INTERVAL = 64 << 20;

  private static final class Source {
    final LinkProgress link;
    TransferMessage.@Nullable Opened status;
    int unansweredCheckCount;
    long bytesPerInterval = Long.MAX_VALUE;

    Source(LinkProgress link) {
      this.link = link;
    }
  }

  private final SnapshotClient client;
  private final StreamRoute route;
  private final TransferMessage.Request openRequest;
  private final SnapshotSink sink;
  private final Map<String, Source> sources = new LinkedHashMap<>();
  private final List<String> openedSources = new ArrayList<>();

  /** The votes. One still counts after its source has failed. */
  private final Map<String, List<Integer>> digestsByWorker = new HashMap<>();

  private @Nullable ChunkReader reader;
  private long intervalStartNs;
  private long intervalStartBytes;
  private boolean isClosed;

  Download(
      SnapshotClient client,
      StreamRoute route,
      List<String> workers,
      TransferMessage.Request openRequest,
      SnapshotSink sink) {
    this.client = client;
    this.route = route;
    this.openRequest = openRequest;
    this.sink = sink;
    client.addExchange(openRequest.transferId(), this);
    for (String worker : workers) {
      sources.put(worker, new Source(client.watchLink(worker)));
      client.sendRequest(worker, openRequest);
    }
  }

  /** Returns the snapshots, from {@link SnapshotSink#handleOpened} on. */
  List<TransferMessage.Snapshot> getSnapshots() {
    return requireNonNull(reader).getSnapshots();
  }

  /** Ends the transfer and frees the sources' snapshots. The sink gets no further callback. */
  public void close() {
    isClosed = true;
    if (reader != null) {
      reader.puller.cancelRequests();
    }
    List.copyOf(sources.keySet()).forEach(this::removeSource);
    client.removeExchange(openRequest.transferId());
  }

  @Override
  public void handleReply(String sender, TransferMessage.Reply reply) {
    Source source = sources.get(sender);
    if (source == null) {
      return;
    }
    switch (reply) {
      case TransferMessage.Chunk chunk -> {
        source.unansweredCheckCount = 0;
        requireNonNull(reader).puller.handleChunk(sender, chunk.firstBlock(), chunk.bytes());
      }
      case TransferMessage.Opened status when !status.snapshots().isEmpty() -> {
        if (source.status == null) {
          openedSources.add(sender);
        }
        source.status = status;
        if (!status.digests().isEmpty()) {
          digestsByWorker.put(sender, status.digests());
        }
        source.unansweredCheckCount = 0;
        advance();
      }
      case TransferMessage.Opened _ when source.status != null -> source.unansweredCheckCount = 0;
      case TransferMessage.Stepping _ -> source.unansweredCheckCount = 0;
      case TransferMessage.Refused _ -> {
        removeSource(sender);
        advance();
      }
      case TransferMessage.Opened _, TransferMessage.Position _, TransferMessage.ArchivePage _ -> {}
    }
  }

  @Override
  public void checkTimeouts(long nowNs) {
    for (String worker : List.copyOf(sources.keySet())) {
      Source source = getSource(worker);
      if (source.link.checkProgress()) {
        source.unansweredCheckCount = 0;
      }
      if (++source.unansweredCheckCount
          > (source.status == null ? MAX_UNOPENED_CHECK_COUNT : MAX_UNANSWERED_CHECK_COUNT)) {
        removeSource(worker);
      } else if (source.status == null) {
        client.sendRequest(worker, openRequest);
      } else {
        client.sendRequest(
            worker,
            new TransferMessage.KeepOpen(
                openRequest.transferId(),
                reader == null ? 0 : reader.puller.getReceivedEndBlock(),
                getDigests(worker).isEmpty()));
      }
    }
    advance();
    if (reader != null && !isClosed) {
      var _ = reader.puller.repeatIfStalled();
      checkRate(reader.puller, nowNs);
    }
  }

  @Override
  public void requestChunks() {
    // Small snapshots wait for the vote, which is quick, so that a wrong source is never read
    // twice.
    if (reader != null
        && (reader.isLarge() || isConfirmed(getDigests(reader.puller.getSource())))) {
      reader.puller.requestChunks();
    }
  }

  /**
   * Starts, completes or fails the transfer, or replaces its source, as the sources' answers allow.
   */
  private void advance() {
    if (isClosed) {
      return;
    }
    if (reader == null) {
      startIfOpened();
      return;
    }
    List<Integer> written = reader.getDigests();
    if (isConfirmed(written)) {
      close();
      sink.handleCompletion();
    } else if (!written.isEmpty() && !mayBeConfirmed(written)) {
      LOGGER.warn(
          "No quorum confirms the state copied from {}: {}",
          reader.puller.getSource(),
          reader.getSnapshots().getFirst());
      fail();
    } else if (written.isEmpty() && !isUsable(reader.puller.getSource())) {
      findFastestSource().ifPresentOrElse(reader.puller::switchSource, this::fail);
    }
  }

  private void startIfOpened() {
    if (!route.hasQuorum(sources::containsKey)) {
      fail();
    } else if (route.hasQuorum(openedSources::contains)) {
      String first = openedSources.getFirst();
      reader =
          new ChunkReader(
              client,
              openRequest.transferId(),
              new BlockMap(requireNonNull(getSource(first).status).snapshots()),
              first,
              sink,
              this::advance);
      intervalStartNs = client.getNowNs();
      sink.handleOpened();
      advance();
    }
  }

  private void checkRate(ChunkPuller current, long nowNs) {
    if (nowNs - intervalStartNs < RATE_INTERVAL_NS || !sources.containsKey(current.getSource())) {
      return;
    }
    long intervalBytes = current.getReceivedBytes() - intervalStartBytes;
    getSource(current.getSource()).bytesPerInterval = intervalBytes;
    intervalStartNs = nowNs;
    intervalStartBytes = current.getReceivedBytes();
    if (intervalBytes < MIN_BYTES_PER_INTERVAL) {
      findFastestSource()
          .filter(worker -> !worker.equals(current.getSource()))
          .ifPresent(current::switchSource);
    }
  }

  private Optional<String> findFastestSource() {
    return openedSources.stream()
        .filter(this::isUsable)
        .max(Comparator.comparingLong(worker -> getSource(worker).bytesPerInterval));
  }

  private boolean isConfirmed(List<Integer> digests) {
    return !digests.isEmpty() && route.hasQuorum(worker -> getDigests(worker).equals(digests));
  }

  private boolean isUsable(String worker) {
    return openedSources.contains(worker)
        && requireNonNull(getSource(worker).status)
            .snapshots()
            .equals(requireNonNull(reader).getSnapshots())
        && mayBeConfirmed(getDigests(worker));
  }

  /**
   * Returns true if a quorum has {@code digests} or may still report them. Empty ones stand for
   * any.
   */
  private boolean mayBeConfirmed(List<Integer> digests) {
    return route.hasQuorum(
        worker ->
            getDigests(worker).isEmpty()
                ? sources.containsKey(worker)
                : digests.isEmpty() || getDigests(worker).equals(digests));
  }

  private List<Integer> getDigests(String worker) {
    return digestsByWorker.getOrDefault(worker, List.of());
  }

  private Source getSource(String worker) {
    return requireNonNull(sources.get(worker));
  }

  private void removeSource(String worker) {
    sources.remove(worker);
    openedSources.remove(worker);
    client.sendRequest(worker, new TransferMessage.Close(openRequest.transferId()));
  }

  private void fail() {
    close();
    sink.handleFailure();
  }
}
