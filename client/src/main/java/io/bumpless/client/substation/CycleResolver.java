package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Reads the results of overdue cycles from the gateways' result logs. It asks only for those that
 * may be lost: the bulk connections of thousands of clients would keep a late gateway late.
 */
final class CycleResolver {
  private static final int MAX_TICKS_PER_REQUEST = 128;

  /** While requests resolve nothing, only one in this many asks for more than one tick. */
  private static final int FULL_REQUEST_INTERVAL = 8;

  /** Without a later command, a result counts as lost after this many rounds without any. */
  private static final int MAX_SILENT_ROUND_COUNT = 4;

  /** One group's unresolved cycles. */
  private static final class GroupQueue {
    final Deque<Cycle> cycles = new ArrayDeque<>();
    final List<Cycle> requestedCycles = new ArrayList<>();
    int failedRequestCount;

    /** The newest command of the first cycle's substation, and the rounds since that arrived. */
    long newestCommandTick;

    int silentRoundCount;

    /** Stays the same while that gateway resolves cycles. */
    int gatewayIndex;
  }

  private final long sessionId;
  private final int gatewayOffset;
  private final Map<Integer, GroupQueue> queuesByGroupId = new TreeMap<>();

  CycleResolver(long sessionId, RandomGenerator random) {
    this.sessionId = sessionId;
    this.gatewayOffset = random.nextInt();
  }

  void addCycle(Cycle cycle) {
    queuesByGroupId
        .computeIfAbsent(cycle.getRoute().group().groupId(), _ -> new GroupQueue())
        .cycles
        .add(cycle);
  }

  /** Sends one request for each group that has unresolved cycles. */
  void sendRequests() {
    for (GroupQueue group : queuesByGroupId.values()) {
      Deque<Cycle> queue = group.cycles;
      while (!queue.isEmpty() && !queue.getFirst().isUnresolved()) {
        queue.removeFirst();
      }
      if (queue.isEmpty()) {
        group.requestedCycles.clear();
        group.silentRoundCount = 0;
      } else if (!group.requestedCycles.isEmpty() || mayBeLost(group)) {
        requestNextRange(group);
      }
    }
  }

  /** Counts a round. A gateway sends a substation's commands in the order of their ticks. */
  private static boolean mayBeLost(GroupQueue group) {
    Cycle first = group.cycles.getFirst();
    long newestTick = first.substation.newestCommandTick;
    group.silentRoundCount = newestTick == group.newestCommandTick ? group.silentRoundCount + 1 : 0;
    group.newestCommandTick = newestTick;
    return newestTick > first.tick || group.silentRoundCount >= MAX_SILENT_ROUND_COUNT;
  }

  private void requestNextRange(GroupQueue group) {
    boolean hasFailed =
        !group.requestedCycles.isEmpty()
            && group.requestedCycles.stream().allMatch(Cycle::isUnresolved);
    group.failedRequestCount = hasFailed ? group.failedRequestCount + 1 : 0;
    group.requestedCycles.clear();
    group.gatewayIndex += hasFailed ? 1 : 0;
    if (group.failedRequestCount % FULL_REQUEST_INTERVAL == 0) {
      selectNextRange(group);
    } else {
      long tick = group.cycles.getFirst().tick;
      group.cycles.stream()
          .takeWhile(cycle -> cycle.tick == tick)
          .filter(Cycle::isUnresolved)
          .forEach(group.requestedCycles::add);
    }
    LongSummaryStatistics ticks = new LongSummaryStatistics();
    Map<Integer, SubstationRequest.Binding> bindings = new TreeMap<>();
    for (Cycle cycle : group.requestedCycles) {
      ticks.accept(cycle.tick);
      bindings.put(cycle.getRoute().binding().handle(), cycle.getRoute().binding());
    }
    List<GatewaySession> sessions = group.cycles.getFirst().getRoute().group().sessions();
    GatewaySession session =
        sessions.get(Math.floorMod(gatewayOffset + group.gatewayIndex, sessions.size()));
    for (var part :
        RequestParts.splitList(bindings.values(), SubstationRequest.Binding::substation)) {
      session.sendQuery(
          new SubstationRequest.ReadCycles(sessionId, ticks.getMin(), ticks.getMax() + 1, part));
    }
  }

  /** Requested cycles move to the tail, so that those which no gateway has block no others. */
  private static void selectNextRange(GroupQueue group) {
    Deque<Cycle> queue = group.cycles;
    long firstTick = queue.getFirst().tick;
    long lastTick = firstTick;
    for (int count = queue.size(); count > 0; count--) {
      Cycle cycle = queue.getFirst();
      if (cycle.isUnresolved()) {
        long span = Math.max(lastTick, cycle.tick) - Math.min(firstTick, cycle.tick);
        if (span >= MAX_TICKS_PER_REQUEST) {
          break;
        }
        firstTick = Math.min(firstTick, cycle.tick);
        lastTick = Math.max(lastTick, cycle.tick);
        queue.addLast(cycle);
        group.requestedCycles.add(cycle);
      }
      queue.removeFirst();
    }
  }
}
