package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultPeerMessage.FetchHistory;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.ResultPeerMessage.FetchedHistory;
import io.bumpless.protocol.ResultPeerMessage.FetchedResults;
import io.bumpless.protocol.ResultPeerMessage.GroupHistory;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.substation.TickRanges;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.transfer.StallTimer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the past results and inputs that this gateway lacks from its peers, one page at a time.
 *
 * <p>A page's inputs are fsynced before its results enter the log, so the ticks in the result log
 * also say which inputs the gateway has. See journal/history-recovery.md.
 */
final class HistoryDownloader {
  private static final int MIN_PAGE_BYTES = 64 << 10;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  /**
   * Pages grow while their transfer takes less time than this, and shrink otherwise. The read time
   * is left out, because a segment's first page needs a scan of all of it.
   */
  private static final long TARGET_PAGE_TIME_NS = 500_000_000;

  private static final long MIN_TIMEOUT_NS = 1_000_000_000;

  /** The next page is twice as large, and the read time of a busy machine varies. */
  private static final int READ_TIME_FACTOR = 8;

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
  private static final long IDLE_INTERVAL_NS = 250_000_000;

  /** What decides which peer is asked. */
  private static final class Source {
    long firstInputTick;
    int timeoutCount;
    long readNs;
  }

  private record Request(long requestId, long startNs) {}

  private final Environment environment;
  private final ResultLog log;
  private final InputHistory inputs;
  private final Map<Integer, ResultRepair> repairsByGroupId;
  private final Map<String, Source> sourcesByPeer = new HashMap<>();
  private @Nullable Request outstanding;
  private int pageBytes = MIN_PAGE_BYTES;

  /** {@code repairsByGroupId} is a live view. */
  HistoryDownloader(
      Environment environment,
      ResultLog log,
      InputHistory inputs,
      Map<Integer, ResultRepair> repairsByGroupId) {
    this.environment = environment;
    this.log = log;
    this.inputs = inputs;
    this.repairsByGroupId = repairsByGroupId;
  }

  /** Requests a page if there is a gap, and arranges its own next call. */
  void requestNextPage() {
    Optional<String> peer = chooseSource(repairsByGroupId.values());
    if (peer.isEmpty() || !log.hasCapacity()) {
      environment.scheduler().schedule(IDLE_INTERVAL_NS, this::requestNextPage);
      return;
    }
    List<FetchResults> gaps =
        repairsByGroupId.values().stream()
            .flatMap(repair -> Stream.ofNullable(repair.findGap(peer.get())))
            .toList();
    long requestId = environment.random().nextLong();
    outstanding = new Request(requestId, environment.clock().getMonotonicNs());
    environment
        .transport()
        .send(
            peer.get(), Transport.TrafficClass.BULK, new FetchHistory(requestId, gaps, pageBytes));
    Source source = getSource(peer.get());
    long timeoutNs =
        READ_TIME_FACTOR * source.readNs
            + (MIN_TIMEOUT_NS << Math.min(source.timeoutCount, MAX_TIMEOUT_DOUBLINGS));
    scheduleCheck(
        requestId,
        source,
        new StallTimer(environment.transport(), peer.get(), timeoutNs, outstanding.startNs()));
  }

  void handlePage(String peer, FetchedHistory page) {
    if (outstanding == null || outstanding.requestId() != page.requestId()) {
      return;
    }
    long elapsedNs = environment.clock().getMonotonicNs() - outstanding.startNs();
    outstanding = null;
    pageBytes =
        Math.clamp(
            elapsedNs - page.readNs() < TARGET_PAGE_TIME_NS ? 2L * pageBytes : pageBytes / 2,
            MIN_PAGE_BYTES,
            MAX_PAGE_BYTES);
    getSource(peer).firstInputTick = page.firstInputTick();
    getSource(peer).timeoutCount = 0;
    getSource(peer).readNs = page.readNs();
    Map<Integer, List<SealRecord>> records = new TreeMap<>();
    List<Runnable> additions = new ArrayList<>();
    for (GroupHistory group : page.groups()) {
      ResultRepair repair = repairsByGroupId.get(group.results().groupId());
      if (repair != null && !hasBetterSource(peer, repair, group.results())) {
        TickRanges missing = InputCoverage.findTicksWithoutInputs(group);
        records.put(
            group.results().groupId(),
            group.records().stream()
                .filter(each -> missing.findPresentTick(each.tick()) >= each.getEndTick())
                .toList());
        missing.removeRange(Long.MIN_VALUE, page.firstInputTick());
        additions.add(() -> repair.addHistory(peer, group.results(), missing));
      }
    }
    inputs.storeRecords(
        records,
        () -> {
          additions.forEach(Runnable::run);
          log.startSync();
          // The pause leaves at least half of a slow link, disk or core to the cycles.
          environment.scheduler().schedule(elapsedNs, this::requestNextPage);
        });
  }

  /**
   * Returns true if {@code peer} has deleted inputs of these results that another peer may retain.
   */
  private boolean hasBetterSource(String peer, ResultRepair repair, FetchedResults results) {
    long firstInputTick = getSource(peer).firstInputTick;
    return results.blocks().stream()
            .anyMatch(block -> !block.isInactive() && block.firstTick() < firstInputTick)
        && getSource(chooseSource(List.of(repair)).orElse(peer)).firstInputTick < firstInputTick;
  }

  private Optional<String> chooseSource(Collection<ResultRepair> repairs) {
    return repairs.stream()
        .flatMap(repair -> repair.peers.stream().filter(peer -> repair.findGap(peer) != null))
        .min(
            Comparator.<String>comparingInt(peer -> getSource(peer).timeoutCount)
                .thenComparingLong(peer -> getSource(peer).firstInputTick));
  }

  private void scheduleCheck(long requestId, Source source, StallTimer timer) {
    environment
        .scheduler()
        .schedule(IDLE_INTERVAL_NS, () -> checkTimeout(requestId, source, timer));
  }

  private void checkTimeout(long requestId, Source source, StallTimer timer) {
    if (outstanding == null || outstanding.requestId() != requestId) {
      return;
    }
    if (timer.checkExpiry(environment.clock().getMonotonicNs())) {
      outstanding = null;
      source.timeoutCount++;
      pageBytes = MIN_PAGE_BYTES;
      requestNextPage();
    } else {
      scheduleCheck(requestId, source, timer);
    }
  }

  private Source getSource(String peer) {
    return sourcesByPeer.computeIfAbsent(peer, _ -> new Source());
  }
}
