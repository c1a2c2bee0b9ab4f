package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.TickRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One substation of a client: where its inputs go, and the guard of its actuators. */
final class Substation {

  /** The substation's membership of one input group. */
  record Route(Substation substation, SubstationRequest.Binding binding, Group group) {}

  /** An input group and the sessions with its gateways, which are fixed for the group's life. */
  record Group(int groupId, List<GatewaySession> sessions) {
    /** Avoids the generated equals of records, whose first call would stall the event loop. */
    boolean isSameGroup(Group other) {
      return groupId == other.groupId && sessions.equals(other.sessions);
    }
  }

  /** Keeps deferred reports within a gateway's rate limit. */
  private static final int MAX_REPORTS_PER_BATCH = 200;

  /** A cycle that is found this long after its deadline may be one of thousands, after a pause. */
  private static final long BACKLOG_AGE_US = 1_000_000;

  final String name;

  /** Numbers the client's substations from 0. */
  final int index;

  final ActuatorGuard guard;

  /** The ticks of the sent cycles whose final result has been reported. */
  final TickRanges finishedTicks = new TickRanges();

  /** Null while the running network has no such substation, as far as the client knows. */
  @Nullable Route route;

  /** The version of the locations that {@link #route} comes from. */
  long locationVersion;

  /** Late cycles of a backlog, or from while no gateway of the group was connected. */
  private long unreportedLateCount;

  Substation(String name, int index, ActuatorGuard guard) {
    this.name = name;
    this.index = index;
    this.guard = guard;
  }

  void reportLateCycle(Route cycleRoute, long overdueUs) {
    for (GatewaySession session : cycleRoute.group().sessions()) {
      if (session.isConnected() && overdueUs < BACKLOG_AGE_US) {
        addLateCycle(cycleRoute);
        return;
      }
    }
    unreportedLateCount++;
  }

  /**
   * Sends a batch of deferred reports, if {@code attached} is a session of this substation's group.
   */
  void sendDeferredReports(GatewaySession attached) {
    if (unreportedLateCount > 0 && route != null && route.group().sessions().contains(attached)) {
      for (int count = 0; count < MAX_REPORTS_PER_BATCH && unreportedLateCount > 0; count++) {
        unreportedLateCount--;
        addLateCycle(route);
      }
    }
  }

  private static void addLateCycle(Route route) {
    for (GatewaySession session : route.group().sessions()) {
      session.addLateCycle(route.binding().handle());
    }
  }
}
