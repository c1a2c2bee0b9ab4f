package io.bumpless.gateway.delivery.log;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.ResultPeerMessage.FetchedResults;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs the {@link ResultRepair} of every hosted or ended group, and serves those of peers. */
public final class ResultRepairs {

  private final Environment environment;
  private final ResultLog log;
  private final Map<Integer, ResultRepair> repairsByGroupId = new TreeMap<>();
  private final HistoryDownloader downloader;
  private final HistoryServer historyServer;

  public ResultRepairs(Environment environment, ResultLog log, InputHistory inputs) {
    this.environment = environment;
    this.log = log;
    this.downloader = new HistoryDownloader(environment, log, inputs, repairsByGroupId);
    this.historyServer = new HistoryServer(environment, log, inputs);
  }

  public void start() {
    downloader.requestNextPage();
  }

  public void applyAssignment(GatewayAssignment assignment) {
    Map<Integer, ResultRepair> assigned = new TreeMap<>();
    for (GatewayAssignment.GroupPlan group : assignment.groups()) {
      assigned.put(group.groupId(), getRepair(group.groupId(), group.gateways()));
    }
    for (GatewayAssignment.EndedGroup group : assignment.endedGroups()) {
      log.addInactiveRange(group.groupId(), group.endTick(), Long.MAX_VALUE);
      ResultRepair repair = getRepair(group.groupId(), group.gateways());
      repair.historyEndTick = group.endTick();

      assigned.put(group.groupId(), repair);
    }
    repairsByGroupId.clear();
    repairsByGroupId.putAll(assigned);
  }

  /** Reports that this gateway will deliver no tick of a hosted group before {@code tick}. */
  public void setHistoryEndTick(int groupId, long tick) {
    requireNonNull(repairsByGroupId.get(groupId)).historyEndTick = tick;
  }

  /** See {@link GatewayReport.Status#missingHistoryTickCount}. */
  public long countMissingTicks() {
    return repairsByGroupId.values().stream().mapToLong(ResultRepair::countMissingTicks).sum();
  }

  /** Asks a peer for the results of ticks whose inputs this gateway has in its seal log. */
  public void requestPendingTicks(int groupId, long firstTick, long endTick) {
    requireNonNull(repairsByGroupId.get(groupId)).requestPendingTicks(firstTick, endTick);
  }

  /** Returns true if a peer has answered the request for {@code tick} without supplying it. */
  public boolean isMissingAtPeer(int groupId, long tick) {
    return requireNonNull(repairsByGroupId.get(groupId)).isMissingAtPeer(tick);
  }

  public void serveHistory(String peer, ResultPeerMessage.FetchHistory request) {
    historyServer.serveRequest(peer, request);
  }

  public void handleHistory(String peer, ResultPeerMessage.FetchedHistory page) {
    downloader.handlePage(peer, page);
  }

  /**
   * A repeated request gets only one block, because its page may still be queued on a slow link.
   */
  public void serveRequest(String peer, FetchResults request) {
    ResultRepair repair = repairsByGroupId.get(request.groupId());
    int maxBytes =
        repair != null && repair.recordRequest(peer, request) ? 1 : ResultRepair.MAX_PAGE_BYTES;
    log.readBlocks(
        new ResultRange(request.groupId(), request.firstTick(), request.endTick(), maxBytes),
        blocks ->
            new FetchedResults(request.groupId(), request.firstTick(), request.endTick(), blocks),
        reply -> environment.transport().send(peer, Transport.TrafficClass.BULK, reply));
  }

  public void handleReply(String peer, FetchedResults reply) {
    ResultRepair repair = repairsByGroupId.get(reply.groupId());
    if (repair != null) {
      repair.handlePendingTicks(peer, reply);
    }
  }

  private ResultRepair getRepair(int groupId, List<String> gateways) {
    ResultRepair known = repairsByGroupId.get(groupId);
    ResultRepair repair = known != null ? known : new ResultRepair(environment, log, groupId);
    repair.setGateways(gateways);
    return repair;
  }
}
