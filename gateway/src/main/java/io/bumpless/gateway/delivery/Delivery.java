package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.gateway.delivery.log.ResultRepairs;
import io.bumpless.gateway.delivery.log.ResultRetention;
import io.bumpless.gateway.delivery.session.HostedGroups;
import io.bumpless.gateway.delivery.session.OutputServer;
import io.bumpless.gateway.delivery.session.SessionTable;
import io.bumpless.gateway.delivery.session.SubstationServer;
import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The side of a gateway that faces substations: it takes their inputs, answers them from the sealed
 * ticks, delivers their commands, and keeps both in the result log.
 */
public final class Delivery {
  static final int CHECKS_PER_SECOND = 4;
  private static final int MAX_INPUT_PAGE_BYTES = 2 << 20;
  private static final long SECOND_NS = 1_000_000_000;

  private final DeliveryContext context;
  private final SubstationServer server;
  private final OutputServer outputServer;
  private final Int2ObjectHashMap<GroupDelivery> groupsById = new Int2ObjectHashMap<>();
  private final List<GroupDelivery> groups = new ArrayList<>();
  private boolean isSyncDue;
  private long checkCount;

  public Delivery(
      Environment environment, StreamHub hub, Sealer sealer, ResultRetention retention) {
    SessionTable sessions = new SessionTable(environment.transport(), environment);
    ResultLog log = new ResultLog(environment, retention, sealer.getInputHistory()::runWhenDurable);
    this.context =
        new DeliveryContext(
            environment,
            hub,
            new CommandGaps(),
            sealer,
            sessions,
            log,
            new ResultRepairs(environment, log, sealer.getInputHistory()),
            new CycleCountStore(environment),
            new WindowBudget(),
            new LoadShedder(),
            new ArrayDeque<>());
    outputServer = new OutputServer(environment, hub);
    server =
        new SubstationServer(
            environment.transport(), sessions, log, new GroupAccess(), outputServer);
  }

  /** Opens the result log and starts the timers. Call it before the first assignment. */
  public void start() throws IOException {
    context.log().recoverFiles();
    context.counts().loadCounts();
    context
        .environment()
        .scheduler()
        .scheduleRepeating(SECOND_NS / CHECKS_PER_SECOND, this::checkTimeouts);
    context.repairs().start();
  }

  /**
   * Takes a new assignment, whose routes the stream hub and whose groups the sealer already have.
   */
  public void applyAssignment(GatewayAssignment assignment, long assignmentVersion) {
    context.gaps().setGaps(assignment.gaps());
    context.repairs().applyAssignment(assignment);
    context.counts().setGroups(assignment.groups());
    Set<Integer> retiredGroupIds = new TreeSet<>(groupsById.keySet());
    for (GatewayAssignment.GroupPlan plan : assignment.groups()) {
      GroupDelivery group = groupsById.get(plan.groupId());
      if (group == null) {
        group = new GroupDelivery(context, plan);
        groupsById.put(plan.groupId(), group);
        groups.add(group);
      }
      group.applyPlan(plan);
      retiredGroupIds.remove(plan.groupId());
    }
    for (int groupId : retiredGroupIds) {
      GroupDelivery group = groupsById.remove(groupId);
      groups.remove(group);
      group.close();
    }
    server.applyAssignment(assignment, assignmentVersion);
  }

  /** Reports that the sealer has released or loaded ticks of a group. It calls nothing back. */
  public void handleReleasedTicks(int groupId) {
    GroupDelivery group = groupsById.get(groupId);
    if (group != null) {
      group.requestTurn();
    }
  }

  public void handleRequest(String client, SubstationRequest request) {
    server.handleRequest(client, request);
  }

  /** See {@link SubstationProbe#pingSubstation}. */
  public long pingSubstation(String substation) {
    return context.sessions().pingSubstation(substation);
  }

  public void handlePeerMessage(String peer, ResultPeerMessage message) {
    switch (message) {
      case ResultPeerMessage.FetchHistory request -> context.repairs().serveHistory(peer, request);
      case ResultPeerMessage.FetchedHistory page -> context.repairs().handleHistory(peer, page);
      case ResultPeerMessage.CycleCounts counts -> context.counts().mergePeerCounts(counts);
      case ResultPeerMessage.FetchResults request -> context.repairs().serveRequest(peer, request);
      case ResultPeerMessage.FetchedResults results -> {
        context.repairs().handleReply(peer, results);
        GroupDelivery group = groupsById.get(results.groupId());
        if (group != null) {
          group.skipLoggedTicks();
        }
      }
    }
  }

  /** Sends this turn's results, before the stream hub is flushed. Returns true if work remains. */
  public boolean finishTurn() {
    Queue<GroupDelivery> readyGroups = context.readyGroups();
    boolean hasWork = !readyGroups.isEmpty();
    for (int count = readyGroups.size(); count > 0; count--) {
      readyGroups.remove().runTurn();
    }
    context.sessions().flush(this::hasPendingTicks);
    // Right after a tick's last command, an fsync is furthest from that of the next seal record.
    if (isSyncDue && hasWork && !hasPendingTicks()) {
      startSync();
    }
    return !readyGroups.isEmpty();
  }

  /** Returns the tick up to which a hosted group's results after its cut are durable here. */
  public long getResultTick(int groupId) {
    return requireNonNull(groupsById.get(groupId)).getResultTick();
  }

  /** Returns the last command of each stream of a hosted group that this process has delivered. */
  public List<StreamReport.Delivery> listDeliveries(int groupId) {
    return requireNonNull(groupsById.get(groupId)).listDeliveries();
  }

  /**
   * Returns the commands of a hosted group that are withheld, because they do not continue the
   * delivered ones.
   */
  public List<StreamReport.Position> listForks(int groupId) {
    return requireNonNull(groupsById.get(groupId)).listForks();
  }

  /** Returns the statistics of a hosted group. */
  public GatewayReport.CycleStatistics getStatistics(int groupId) {
    return requireNonNull(groupsById.get(groupId)).getStatistics();
  }

  /** See {@link GatewayReport.Status#missingHistoryTickCount}. */
  public long countMissingHistoryTicks() {
    return context.repairs().countMissingTicks();
  }

  public OutputServer getOutputServer() {
    return outputServer;
  }

  public ResultLog getResultLog() {
    return context.log();
  }

  private boolean hasPendingTicks() {
    for (GroupDelivery group : groups) {
      if (!group.window.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void startSync() {
    isSyncDue = false;
    List<HistoryMark> marks = new ArrayList<>();
    groups.forEach(group -> group.window.feeds.collectMarks(marks));
    context.counts().storeCounts(marks);
    context.log().startSync();
  }

  private void checkTimeouts() {
    context.shedder().checkLoad(Math.max(1, server.getRateHz()));
    groups.forEach(GroupDelivery::checkTimeouts);
    if (isSyncDue) {
      startSync();
    }
    // A whole second of repaired results would overflow the heap's survivor space.
    isSyncDue = context.log().hasUnwrittenPeerBlocks();
    if (++checkCount % CHECKS_PER_SECOND == 0) {
      isSyncDue = true;
      server.startNextSecond();
      groups.forEach(group -> group.activity.finishInterval());
      context.counts().publishCounts();
    }
  }

  private final class GroupAccess implements HostedGroups {
    @Override
    public void submitInput(int groupId, String substation, long tick, Value payload) {
      context.shedder().recordInput(groupId, substation, payload.length());
      context.sealer().submitInput(groupId, substation, tick, payload);
    }

    @Override
    public void recordHeartbeat(int groupId, String substation) {
      context.sealer().recordHeartbeat(groupId, substation);
    }

    @Override
    public void readRecords(
        int groupId, long firstTick, long endTick, Consumer<List<SealRecord>> onRead) {
      context
          .sealer()
          .getInputHistory()
          .readPage(
              List.of(new ResultPeerMessage.FetchResults(groupId, firstTick, endTick)),
              MAX_INPUT_PAGE_BYTES,
              page -> onRead.accept(page.getRecords(groupId)));
    }

    @Override
    public void countLateCycle(int groupId, String substation, boolean wasBuffered) {
      GroupDelivery group = groupsById.get(groupId);
      // A binding can name any group.
      if (group != null && group.hasServed(substation)) {
        group.counters.countLateCycle(wasBuffered);
        group.activity.recordReportedMiss(substation);
        context.shedder().recordReportedMiss(groupId, substation);
      }
    }

    @Override
    public void recordAlarm(int groupId, String substation, String client, String description) {
      GroupDelivery group = groupsById.get(groupId);
      if (group != null && group.hasServed(substation)) {
        group.activity.alarms.recordAlarm(substation, client, description);
      }
    }

    @Override
    public void writePendingCycles(
        int groupId, SubstationRequest.ReadCycles request, BatchBuffer batch) {
      GroupDelivery group = groupsById.get(groupId);
      if (group != null) {
        group.window.writeCycles(request, batch);
      }
    }
  }
}
