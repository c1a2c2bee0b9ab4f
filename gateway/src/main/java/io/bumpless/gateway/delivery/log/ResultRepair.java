package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.ResultPeerMessage.FetchedResults;
import io.bumpless.protocol.substation.TickRanges;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one group's result log lacks at this gateway, and the requests for its pending ticks. */
final class ResultRepair {
  static final int MAX_PAGE_BYTES = 256 * 1024;

  final List<String> peers = new ArrayList<>();

  /** Results before this tick come only from peers; later ones are still being delivered. */
  long historyEndTick;

  private final Transport transport;
  private final ResultLog log;
  private final int groupId;
  private final String ownName;

  /** Gaps that no peer could fill, usually because their retention time is over. */
  private final TickRanges unavailableTicks = new TickRanges();

  /** The last range of which each peer had no tick. */
  private final Map<String, FetchedResults> emptyRepliesByPeer = new HashMap<>();

  /** The ticks whose inputs each peer should retain, but has not sent. */
  private final Map<String, TickRanges> ticksWithoutInputsByPeer = new HashMap<>();

  /** The first tick of each peer's last request for pending ticks. */
  private final Map<String, Long> servedTicksByPeer = new HashMap<>();

  /** The last awaited tick of which a peer has said that it lacks the result too. */
  private long tickMissingAtPeer = -1;

  private long copiedEndTick;
  private int requestCount;

  ResultRepair(Environment environment, ResultLog log, int groupId) {
    this.transport = environment.transport();
    this.log = log;
    this.groupId = groupId;
    this.ownName = environment.nodeName();
  }

  /** Takes the gateways that host the group now. */
  void setGateways(List<String> gateways) {
    peers.clear();
    peers.addAll(gateways);
    peers.remove(ownName);
  }

  /** Asks the next peer for the results of sealed ticks that this gateway is waiting for. */
  void requestPendingTicks(long firstTick, long endTick) {
    if (!peers.isEmpty()) {
      sendRequest(peers.get(Math.floorMod(requestCount++, peers.size())), firstTick, endTick);
    }
  }

  /** Returns false while no peer has answered, because each may well have the result. */
  boolean isMissingAtPeer(long tick) {
    return peers.isEmpty() || tick == tickMissingAtPeer;
  }

  /** Adds a peer's blocks to the log, and asks for more if this gateway is far behind that peer. */
  void handlePendingTicks(String peer, FetchedResults reply) {
    // If the reply does contain that tick, nobody waits for it afterwards.
    tickMissingAtPeer = reply.firstTick();
    if (log.hasCapacity()) {
      long previousMissingTick = log.findMissingTick(groupId, reply.firstTick());
      reply.blocks().forEach(log::addPeerBlock);
      long missingTick = log.findMissingTick(groupId, reply.firstTick());
      boolean isFull =
          reply.blocks().stream().mapToLong(ResultBlock::countBytes).sum() >= MAX_PAGE_BYTES;
      if (isFull && missingTick > previousMissingTick && missingTick < reply.endTick()) {
        sendRequest(peer, missingTick, reply.endTick());
      }
    }
  }

  /** Records a peer's request. Returns true if it repeats the last one. */
  boolean recordRequest(String peer, FetchResults request) {
    Long previousTick = servedTicksByPeer.put(peer, request.firstTick());
    return previousTick != null && previousTick == request.firstTick();
  }

  /** Returns the oldest gap in the history if {@code peer} may have part of it, or null. */
  @Nullable FetchResults findGap(String peer) {
    long tick = log.findMissingTick(groupId, 0);
    while (unavailableTicks.findMissingTick(tick) > tick) {
      tick = log.findMissingTick(groupId, unavailableTicks.findMissingTick(tick));
    }
    return tick < historyEndTick
            && peers.contains(peer)
            && findEmptyEndTick(peer, tick) == tick
            && findAcceptableEndTick(peer, tick) > tick
        ? new FetchResults(
            groupId, tick, Math.min(historyEndTick, log.findPresentTick(groupId, tick)))
        : null;
  }

  /**
   * Takes the answer of {@code peer} for a gap, whose inputs are already stored. Each of {@code
   * ticksWithoutInputs} stays a gap while another peer may have its inputs.
   */
  void addHistory(String peer, FetchedResults reply, TickRanges ticksWithoutInputs) {
    getTicksWithoutInputs(peer).addRanges(ticksWithoutInputs);
    reply.blocks().forEach(block -> addAcceptableTicks(peer, block));
    long emptyEndTick =
        reply.blocks().isEmpty() ? reply.endTick() : reply.blocks().getFirst().firstTick();
    if (emptyEndTick == reply.firstTick()) {
      return;
    }
    emptyRepliesByPeer.put(
        peer, new FetchedResults(groupId, reply.firstTick(), emptyEndTick, List.of()));
    long endTick =
        peers.stream()
            .mapToLong(each -> findEmptyEndTick(each, reply.firstTick()))
            .min()
            .orElseThrow();
    if (endTick > reply.firstTick()) {
      unavailableTicks.addRange(reply.firstTick(), endTick);
    }
  }

  /**
   * Returns the count of past ticks that are yet to be copied from a peer, or fsynced after that.
   */
  long countMissingTicks() {
    TickRanges logged = log.copyLoggedTicks(groupId);
    TickRanges synced = log.copySyncedTicks(groupId);
    logged.addRanges(unavailableTicks);
    synced.addRanges(unavailableTicks);
    return peers.isEmpty()
        ? 0
        : Math.max(
            logged.countMissingTicks(historyEndTick), synced.countMissingTicks(copiedEndTick));
  }

  /** Returns the end of the ticks from {@code tick} on that {@code peer} is known to lack. */
  private long findEmptyEndTick(String peer, long tick) {
    FetchedResults reply = emptyRepliesByPeer.get(peer);
    return reply != null && reply.firstTick() <= tick ? Math.max(tick, reply.endTick()) : tick;
  }

  private void addAcceptableTicks(String peer, ResultBlock block) {
    for (long tick = block.firstTick(); tick < block.endTick(); ) {
      long endTick = Math.min(block.endTick(), findAcceptableEndTick(peer, tick));
      if (endTick > tick) {
        log.addPeerBlock(block.clipTo(tick, endTick));
        copiedEndTick = Math.max(copiedEndTick, endTick);
      }
      tick = endTick > tick ? endTick : getTicksWithoutInputs(peer).findMissingTick(tick);
    }
  }

  /**
   * Returns the end of the ticks from {@code tick} on whose inputs {@code peer} has, or no peer.
   */
  private long findAcceptableEndTick(String peer, long tick) {
    long completeEndTick = getTicksWithoutInputs(peer).findPresentTick(tick);
    return completeEndTick > tick
        ? completeEndTick
        : peers.stream()
            .mapToLong(
                each ->
                    Math.max(
                        getTicksWithoutInputs(each).findMissingTick(tick),
                        findEmptyEndTick(each, tick)))
            .min()
            .orElseThrow();
  }

  private TickRanges getTicksWithoutInputs(String peer) {
    return ticksWithoutInputsByPeer.computeIfAbsent(peer, _ -> new TickRanges());
  }

  private void sendRequest(String peer, long firstTick, long endTick) {
    transport.send(
        peer, Transport.TrafficClass.BULK, new FetchResults(groupId, firstTick, endTick));
  }
}
