package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Repairs lost messages between the gateways of a group. One that makes no progress asks for the
 * decided records, and a peer that has none retransmits its estimates instead.
 */
final class DecisionFetcher {
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  /** A gateway that has sent no heartbeat for this long is no longer asked. */
  private static final long SOURCE_TIMEOUT_NS = 250_000_000;

  /** An estimate is overdue after a round trip and this time. */
  private static final long MIN_TIMEOUT_NS = 10_000_000;

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** Halving the timeout at every decision would make a slow group repeat every record. */
  private static final long TIMEOUT_HALVING_INTERVAL_NS = 1_000_000_000;

  private static final int MAX_REPLY_TICKS = 256;
  private static final int MAX_REPLY_BYTES = 64 * 1024;

  /** Large records exceed that size until a reply has the ticks of this many round trips. */
  private static final int ROUND_TRIPS_PER_REPLY = 4;

  private static final int MAX_LARGE_REPLY_BYTES = 2 << 20;

  private final Members members;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final Consensus consensus;

  /** The tick that each gateway asked for while it was still being read from disk. */
  private final Map<String, Long> deferredTicksByGateway = new TreeMap<>();

  /** The requested tick of the last reply to each gateway. */
  private final Map<String, Long> answeredTicksByGateway = new HashMap<>();

  /** The last gateway that had decided more than this one, and its decided end tick. */
  private String sourceGateway = "";

  private long sourceEndTick;
  private long sourceExpiryNs;

  /** When to ask that gateway, unless this one has caught up. */
  private long nextFetchNs;

  private long lastFetchNs = Long.MIN_VALUE;

  /** The tick of the last request to all members, and when that was sent. */
  private long requestedTick;

  private long requestNs;
  private long nextHalvingNs;
  private int timeoutCount;

  DecisionFetcher(
      Members members, DecidedLog decided, GroupTimeline timeline, Consensus consensus) {
    this.timeline = timeline;
    this.members = members;
    this.decided = decided;
    this.consensus = consensus;
  }

  /** Notes that {@code gateway} has decided the ticks before {@code endTick}. */
  void recordProgress(String gateway, long endTick, long nowNs) {
    if (endTick > decided.getEndTick()) {
      if (!isBehind(nowNs)) {
        // A member usually decides the same ticks as soon as its own fsync ends.
        long delayNs = consensus.mayVote(decided.getEndTick()) ? MIN_TIMEOUT_NS : 0;
        nextFetchNs = Math.max(nowNs + delayNs, lastFetchNs + RETRY_INTERVAL_NS);
      }
      sourceGateway = gateway;
      sourceEndTick = endTick;
      sourceExpiryNs = nowNs + SOURCE_TIMEOUT_NS;
    }
  }

  /**
   * Sends the requests that are due.
   *
   * @return the monotonic time of the next timeout, or {@link Long#MAX_VALUE}
   */
  long poll(long nowNs) {
    long tick = decided.getEndTick();
    if (nowNs >= nextHalvingNs) {
      nextHalvingNs = nowNs + TIMEOUT_HALVING_INTERVAL_NS;
      timeoutCount = Math.max(0, timeoutCount - 1);
    }
    if (!isBehind(nowNs)) {
      return requestIfOverdue(tick, nowNs);
    }
    if (nowNs >= nextFetchNs) {
      sendFetch(sourceGateway, nowNs);
    }
    return nextFetchNs;
  }

  void handleFetch(String gateway, long requestedFirstTick, long nowNs) {
    if (requestedFirstTick >= decided.getEndTick()) {
      deferredTicksByGateway.remove(gateway);
      consensus.retransmitEstimates(nowNs);
    } else {
      sendDecided(gateway, requestedFirstTick);
    }
  }

  /** Answers the requests whose records were not in memory. */
  void handleLoadedRecords() {
    new TreeMap<>(deferredTicksByGateway).forEach(this::sendDecided);
  }

  void handleDecided(String gateway, GroupMessage.Decided reply, long nowNs) {
    long previousEndTick = decided.getEndTick();
    if (reply.baseState() != null && reply.firstTick() > previousEndTick) {
      decided.skipTo(reply.firstTick(), reply.baseState());
    }
    for (SealRecord sealed : reply.records()) {
      if (sealed.tick() == decided.getEndTick()) {
        decided.appendCopy(sealed);
      } else if (sealed.tick() < decided.getEndTick()
          && decided.getEndTick() < sealed.getEndTick()) {
        decided.appendCopy(SealRecord.createEmpty(decided.getEndTick(), sealed.getEndTick()));
      }
    }
    if (decided.getEndTick() > previousEndTick) {
      sendFetch(gateway, nowNs);
    }
  }

  private boolean isBehind(long nowNs) {
    return sourceEndTick > decided.getEndTick() && nowNs < sourceExpiryNs;
  }

  private long requestIfOverdue(long tick, long nowNs) {
    long waitStartNs = consensus.getWaitStartNs();
    if (waitStartNs == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long timeoutNs = (2 * members.getMaxDelayNs() + MIN_TIMEOUT_NS) << timeoutCount;
    long dueNs =
        (tick == requestedTick ? Math.max(waitStartNs, requestNs) : waitStartNs) + timeoutNs;
    if (nowNs < dueNs) {
      return dueNs;
    }
    members.sendToMembers(tick, new GroupMessage.FetchDecided(tick));
    requestedTick = tick;
    requestNs = nowNs;
    nextHalvingNs = nowNs + TIMEOUT_HALVING_INTERVAL_NS;
    timeoutCount = Math.min(timeoutCount + 1, MAX_TIMEOUT_DOUBLINGS);
    return nowNs + timeoutNs;
  }

  private void sendDecided(String gateway, long requestedFirstTick) {
    long firstTick = Math.max(requestedFirstTick, decided.getFirstTick());
    // The reply to a repeated request may still be queued on a slow link. If it was lost, one
    // record makes the gateway ask for the rest.
    int maxTickCount =
        requestedFirstTick == answeredTicksByGateway.getOrDefault(gateway, 0L)
            ? 1
            : MAX_REPLY_TICKS;
    long minTickCount =
        timeline
            .getTiming()
            .countTicks(ROUND_TRIPS_PER_REPLY * 2 * members.getDelayNs(gateway) / 1000);
    List<SealRecord> records = new ArrayList<>();
    long sizeBytes = 0;
    long tick = firstTick;
    for (SealRecord next;
        records.size() < maxTickCount
            && sizeBytes < (records.size() < minTickCount ? MAX_LARGE_REPLY_BYTES : MAX_REPLY_BYTES)
            && (next = decided.read(tick)) != null; ) {
      records.add(next);
      tick = next.getEndTick();
      sizeBytes += next.payloads().length;
    }
    boolean isExpired = requestedFirstTick < firstTick;
    deferredTicksByGateway.remove(gateway);
    if (isExpired || !records.isEmpty()) {
      answeredTicksByGateway.put(gateway, requestedFirstTick);
      members.send(
          gateway,
          new GroupMessage.Decided(firstTick, isExpired ? decided.getBaseState() : null, records));
    } else if (firstTick < decided.getEndTick()) {
      deferredTicksByGateway.put(gateway, firstTick);
    }
  }

  private void sendFetch(String gateway, long nowNs) {
    lastFetchNs = nowNs;
    nextFetchNs = nowNs + RETRY_INTERVAL_NS;
    members.send(gateway, new GroupMessage.FetchDecided(decided.getEndTick()));
  }
}
