package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Reads the results of overdue cycles from the gateways' result logs. */
final class CycleResolver {
  private static final int MAX_TICKS_PER_REQUEST = 128;

  private final long sessionId;
  private final RandomGenerator random;
  private final Map<Integer, Deque<Cycle>> queuesByGroupId = new TreeMap<>();

  CycleResolver(long sessionId, RandomGenerator random) {
    this.sessionId = sessionId;
    this.random = random;
  }

  void addCycle(Cycle cycle) {
    queuesByGroupId
        .computeIfAbsent(cycle.getRoute().group().groupId(), _ -> new ArrayDeque<>())
        .add(cycle);
  }

  /** Sends one request for each group that has unresolved cycles. */
  void sendRequests() {
    for (Deque<Cycle> queue : queuesByGroupId.values()) {
      while (!queue.isEmpty() && !queue.getFirst().isUnresolved()) {
        queue.removeFirst();
      }
      if (!queue.isEmpty()) {
        requestNextRange(queue);
      }
    }
  }

  /** Requested cycles move to the tail, so that those which no gateway has block no others. */
  private void requestNextRange(Deque<Cycle> queue) {
    List<GatewaySession> sessions = queue.getFirst().getRoute().group().sessions();
    long firstTick = queue.getFirst().tick;
    long lastTick = firstTick;
    Map<Integer, SubstationRequest.Binding> bindings = new TreeMap<>();
    for (int count = queue.size(); count > 0; count--) {
      Cycle cycle = queue.getFirst();
      if (cycle.isUnresolved()) {
        long span = Math.max(lastTick, cycle.tick) - Math.min(firstTick, cycle.tick);
        if (span >= MAX_TICKS_PER_REQUEST) {
          break;
        }
        firstTick = Math.min(firstTick, cycle.tick);
        lastTick = Math.max(lastTick, cycle.tick);
        bindings.put(cycle.getRoute().binding().handle(), cycle.getRoute().binding());
        queue.addLast(cycle);
      }
      queue.removeFirst();
    }
    sessions
        .get(random.nextInt(sessions.size()))
        .sendQuery(
            new SubstationRequest.ReadCycles(
                sessionId, firstTick, lastTick + 1, List.copyOf(bindings.values())));
  }
}
