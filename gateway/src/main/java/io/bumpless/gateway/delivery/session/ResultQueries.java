package io.bumpless.gateway.delivery.session;

import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.gateway.delivery.log.ResultRange;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.runtime.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * Answers clients from the result log. A query that finds no room is dropped; clients repeat it.
 */
final class ResultQueries {
  static final int MAX_REPLY_BYTES = 512 * 1024;
  static final int MAX_LINKS_PER_REPLY = 4_096;
  private static final int MAX_HISTORY_CLIENT_COUNT = 8;
  private static final int MAX_SCANNED_BYTES = 4 << 20;
  private static final int MAX_RUNNING_COUNT = 512;
  private static final int MAX_RUNNING_COUNT_PER_CLIENT = 32;

  private final Transport transport;
  private final ResultLog log;
  private final HostedGroups groups;
  private final UnhashedAnswers unhashedAnswers;
  private final Map<String, Integer> runningCountsByClient = new HashMap<>();
  private final BatchBuffer pendingCycles = new BatchBuffer();
  private final Set<String> historyClients = new HashSet<>();
  private int runningCount;

  ResultQueries(
      Transport transport, ResultLog log, HostedGroups groups, UnhashedAnswers unhashedAnswers) {
    this.transport = transport;
    this.log = log;
    this.groups = groups;
    this.unhashedAnswers = unhashedAnswers;
  }

  void readCycles(String client, SubstationRequest.ReadCycles request)
      throws RequestRejectedException {
    checkRange(request.firstTick(), request.endTick(), SubstationRequest.MAX_TICKS_PER_READ);
    if (request.bindings().stream().map(SubstationRequest.Binding::groupId).distinct().count()
        != 1) {
      throw new RequestRejectedException("bindings must name exactly one groupId");
    }
    int groupId = request.bindings().getFirst().groupId();
    if (startQuery(client)) {
      groups.writePendingCycles(groupId, request, pendingCycles);
      if (pendingCycles.getSizeBytes() > 0) {
        sendReply(
            client, new SubstationReply.Results(request.sessionId(), pendingCycles.takeBytes()));
      }
      log.readBlocks(
          new ResultRange(groupId, request.firstTick(), request.endTick(), MAX_SCANNED_BYTES),
          blocks -> BlockReplies.createResults(request, blocks),
          reply -> finishQuery(client, reply));
    }
  }

  void readAbsentLinks(String client, SubstationRequest.ReadAbsentLinks request)
      throws RequestRejectedException {
    checkRange(request.firstTick(), request.endTick(), Long.MAX_VALUE);
    if (startQuery(client)) {
      log.readBlocks(
          new ResultRange(
              request.groupId(), request.firstTick(), request.endTick(), MAX_SCANNED_BYTES),
          blocks -> BlockReplies.createAbsentLinks(request, blocks),
          reply -> finishQuery(client, reply));
    }
  }

  /** Searches every logged group, because the substation may have been removed or moved since. */
  void explainCycle(String client, SubstationRequest.Explain request)
      throws RequestRejectedException {
    checkRange(request.tick(), request.tick() + 1, 1);
    if (startQuery(client)) {
      searchNextGroup(client, request, log.findGroupIds(request.tick()).iterator());
    }
  }

  /** Scans whole segments of the seal log, so a client has one such query at a time. */
  void retrieveHistory(String client, SubstationRequest.RetrieveHistory request)
      throws RequestRejectedException {
    int groupId = request.groupId();
    long firstTick = request.firstTick();
    checkRange(firstTick, request.endTick(), SubstationRequest.MAX_TICKS_PER_READ);
    if (historyClients.contains(client)
        || historyClients.size() == MAX_HISTORY_CLIENT_COUNT
        || !startQuery(client)) {
      return;
    }
    historyClients.add(client);
    log.readBlocks(
        new ResultRange(groupId, firstTick, request.endTick(), 4 * MAX_REPLY_BYTES),
        blocks -> blocks,
        blocks ->
            groups.readRecords(
                groupId,
                firstTick,
                blocks.isEmpty() ? firstTick : blocks.getLast().endTick(),
                records -> {
                  historyClients.remove(client);
                  finishQuery(client, BlockReplies.createHistory(request, blocks, records));
                }));
  }

  private void searchNextGroup(
      String client, SubstationRequest.Explain request, Iterator<Integer> groupIds) {
    String substation = request.substation();
    long tick = request.tick();
    if (!groupIds.hasNext()) {
      finishQuery(client, new SubstationReply.Explanation(substation, tick, null));
      return;
    }
    log.readBlocks(
        new ResultRange(groupIds.next(), tick, tick + 1, MAX_SCANNED_BYTES),
        blocks -> BlockReplies.findCycle(request, blocks),
        cycle -> {
          if (cycle.isPresent()) {
            finishQuery(client, new SubstationReply.Explanation(substation, tick, cycle.get()));
          } else {
            searchNextGroup(client, request, groupIds);
          }
        });
  }

  private static void checkRange(long firstTick, long endTick, long maxTickCount)
      throws RequestRejectedException {
    if (firstTick < 0 || endTick <= firstTick || endTick - firstTick > maxTickCount) {
      throw new RequestRejectedException(
          "firstTick=%d and endTick=%d are not a range of 1 to %d non-negative ticks"
              .formatted(firstTick, endTick, maxTickCount));
    }
  }

  private boolean startQuery(String client) {
    if (runningCount == MAX_RUNNING_COUNT
        || runningCountsByClient.getOrDefault(client, 0) == MAX_RUNNING_COUNT_PER_CLIENT
        || !transport.isWritable(client, Transport.TrafficClass.BULK)) {
      return false;
    }
    runningCount++;
    runningCountsByClient.merge(client, 1, Integer::sum);
    return true;
  }

  private void finishQuery(String client, SubstationReply reply) {
    runningCount--;
    runningCountsByClient.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
    sendReply(client, reply);
  }

  private void sendReply(String client, SubstationReply reply) {
    transport.send(
        client,
        Transport.TrafficClass.BULK,
        reply instanceof SubstationReply.Results results
            ? unhashedAnswers.adaptResults(client, results)
            : reply);
  }
}
