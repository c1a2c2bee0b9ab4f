package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.TickRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One substation of a client: where its inputs go, and the guard of its actuators. */
final class Substation {

  /** The substation's membership of one input group. */
  record Route(Substation substation, SubstationRequest.Binding binding, Group group) {}

  /**
   * An input group and the sessions with its gateways, as of one location. A change of them makes a
   * new route.
   */
  record Group(int groupId, List<GatewaySession> sessions) {
    /** Avoids the generated equals of records, whose first call would stall the event loop. */
    boolean isSameGroup(Group other) {
      return groupId == other.groupId && sessions.equals(other.sessions);
    }
  }

  /** Keeps a request within a gateway's size limit. */
  private static final int MAX_REPORTS_PER_BATCH = 200;

  /** The reports per second for a backlog, besides one for each tick. */
  private static final int MAX_BACKLOG_REPORTS_PER_SECOND = 600;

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

  /** The newest tick whose command has arrived. */
  long newestCommandTick;

  /** What operators are shown about it; empty if nothing. */
  String alarm = "";

  private long unreportedLateCount;

  /** The reports that were sent in this second. */
  private int sentReportCount;

  Substation(String name, int index, ActuatorGuard guard) {
    this.name = name;
    this.index = index;
    this.guard = guard;
  }

  /**
   * Defers the report until a gateway answers a heartbeat. No report is confirmed, and a dead
   * connection accepts writes until its timeout.
   */
  void reportLateCycle(Route cycleRoute) {
    unreportedLateCount++;
    cycleRoute.group().sessions().forEach(GatewaySession::requestStatus);
  }

  /**
   * Sends a batch of deferred reports, if {@code attached} is a session of this substation's group.
   */
  void sendDeferredReports(GatewaySession attached, int rateHz) {
    if (unreportedLateCount > 0 && route != null && route.group().sessions().contains(attached)) {
      int maxCount =
          Math.min(
              MAX_REPORTS_PER_BATCH, rateHz + MAX_BACKLOG_REPORTS_PER_SECOND - sentReportCount);
      for (int count = 0; count < maxCount && unreportedLateCount > 0; count++) {
        unreportedLateCount--;
        sentReportCount++;
        addLateCycle(route);
      }
    }
  }

  void repeatAlarm() {
    if (!alarm.isEmpty() && route != null) {
      var report = new SubstationRequest.Alarm(route.binding().handle(), alarm);
      route.group().sessions().forEach(session -> session.addAlarm(report));
    }
  }

  void startNextSecond() {
    sentReportCount = 0;
  }

  private static void addLateCycle(Route route) {
    for (GatewaySession session : route.group().sessions()) {
      session.addLateCycle(route.binding().handle());
    }
  }
}
