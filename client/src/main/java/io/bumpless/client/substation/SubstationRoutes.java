package io.bumpless.client.substation;

import io.bumpless.client.substation.Substation.Group;
import io.bumpless.client.substation.Substation.Route;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The client's substations, the groups that serve them, and its sessions with their gateways. */
final class SubstationRoutes {
  private final Environment environment;
  private final SubstationOptions options;
  private final SubstationListener listener;
  private final long sessionId;
  private final SeedGateways seeds;
  private final Map<String, Substation> substations = new LinkedHashMap<>();
  private final Map<String, GatewaySession> sessions = new LinkedHashMap<>();
  private final Map<Integer, Group> groupsById = new TreeMap<>();

  /** Indexed by handle. Former routes stay, because their cycles may be unresolved. */
  private final List<Route> routes = new ArrayList<>();

  private final List<String> addedNames = new ArrayList<>();

  private final Set<GatewaySession> confirmedSessions = new HashSet<>();

  /** Those that their gateway has lost since another last confirmed a kept session. */
  private final Set<GatewaySession> lostSessions = new HashSet<>();

  SubstationRoutes(
      Environment environment,
      SubstationOptions options,
      SubstationListener listener,
      long sessionId) {
    this.environment = environment;
    this.options = options;
    this.listener = listener;
    this.sessionId = sessionId;
    seeds = new SeedGateways(options.gateways(), sessionId);
    seeds.getSelected().forEach(this::getSession);
  }

  /** Returns the substation {@code name}, which is added and located if it is new. */
  Substation getSubstation(String name) {
    Substation substation = substations.get(name);
    if (substation == null) {
      if (substations.size() == SubstationRequest.MAX_SUBSTATION_COUNT) {
        throw new IllegalArgumentException(
            "substation=%s exceeds the limit of %d substations per client"
                .formatted(name, SubstationRequest.MAX_SUBSTATION_COUNT));
      }
      ActuatorGuard guard = new ActuatorGuard(name, listener, options.failSafeMissCount());
      substation = new Substation(name, substations.size(), guard);
      substations.put(name, substation);
      addedNames.add(name);
    }
    return substation;
  }

  @Nullable Route findRoute(int handle) {
    return handle >= 0 && handle < routes.size() ? routes.get(handle) : null;
  }

  /** Returns every group that has served one of the substations. */
  List<Group> getGroups() {
    return List.copyOf(groupsById.values());
  }

  GatewaySession getSession(String gateway) {
    return sessions.computeIfAbsent(
        gateway, _ -> new GatewaySession(environment, gateway, sessionId));
  }

  /** Asks {@code session} for the locations that are older than its directory version. */
  void refreshLocations(GatewaySession session, SubstationReply.SessionStatus status) {
    seeds.recordAnswer();
    trackSessionLoss(session, status.generation());
    List<String> names = new ArrayList<>();
    for (Substation substation : substations.values()) {
      if (substation.locationVersion < status.directoryVersion()) {
        names.add(substation.name);
      }
    }
    if (!names.isEmpty()) {
      session.locateSubstations(names);
    }
  }

  /**
   * Applies the locations that are newer than the known ones. Returns true if a route was added. A
   * former route stays bound for {@code unbindDelayUs}, for the commands that are in flight.
   */
  boolean applyLocations(SubstationReply.Locations locations, long unbindDelayUs) {
    seeds.recordAnswer();
    int routeCount = routes.size();
    for (GroupLocation location : locations.groups()) {
      for (String name : location.substations()) {
        setLocation(name, locations.version(), location, unbindDelayUs);
      }
    }
    for (String name : locations.unknownSubstations()) {
      setLocation(name, locations.version(), null, unbindDelayUs);
    }
    return routes.size() > routeCount;
  }

  /** See {@link ActuatorGuard#checkSilence}. */
  void checkSilence(LongUnaryOperator getOverdueTick) {
    substations.values().forEach(substation -> substation.guard.checkSilence(getOverdueTick));
  }

  void sendDeferredReports(GatewaySession attached) {
    substations
        .values()
        .forEach(substation -> substation.sendDeferredReports(attached, options.timing().rateHz()));
  }

  /** Call it once a second. */
  void sendHeartbeats() {
    substations.values().forEach(Substation::startNextSecond);
    substations.values().forEach(Substation::repeatAlarm);
    seeds.replaceRemovedGateways(environment.transport().getNodeNames(NodeRole.GATEWAY));
    seeds.updateSelection(
        substations.isEmpty()
            || substations.values().stream().anyMatch(substation -> substation.route == null));
    seeds.getSelected().forEach(this::getSession);
    for (GatewaySession session : sessions.values()) {
      if (isInUse(session)) {
        session.sendHeartbeat();
      } else {
        // The gateway will close it, which is no sign of a restart.
        confirmedSessions.remove(session);
      }
    }
  }

  void flush() {
    for (GatewaySession session : sessions.values()) {
      session.flush();
      if (!addedNames.isEmpty() && isInUse(session)) {
        session.locateSubstations(addedNames);
      }
    }
    addedNames.clear();
  }

  private boolean isInUse(GatewaySession session) {
    return session.hasBindings() || seeds.getSelected().contains(session.gateway);
  }

  /**
   * If most gateways have lost their session at once, the cluster may have restarted from older
   * data, whose versions are lower. The substations are then located as by a new client.
   */
  private void trackSessionLoss(GatewaySession session, long gatewayGeneration) {
    if (gatewayGeneration != 0) {
      confirmedSessions.add(session);
      // A gateway that has kept its session shows that the others restarted on their own.
      if (!lostSessions.contains(session)) {
        lostSessions.clear();
      }
    } else if (confirmedSessions.remove(session)
        && lostSessions.add(session)
        && haveMostGatewaysLostSessions()) {
      lostSessions.clear();
      substations.values().forEach(substation -> substation.locationVersion = 0);
    }
  }

  /** Gateways that are unreachable do not count, because they may have left the cluster. */
  private boolean haveMostGatewaysLostSessions() {
    long connectedCount =
        sessions.values().stream()
            .filter(this::isInUse)
            .filter(GatewaySession::isConnected)
            .count();
    return lostSessions.size() >= Math.min(2, sessions.size())
        && 2L * lostSessions.size() > connectedCount;
  }

  private void setLocation(
      String name, long version, @Nullable GroupLocation location, long unbindDelayUs) {
    Substation substation = substations.get(name);
    if (substation == null || version <= substation.locationVersion) {
      return;
    }
    substation.locationVersion = version;
    Route route = substation.route;
    Group group = location == null ? null : getGroup(location);
    if (route != null && (group == null || !route.group().isSameGroup(group))) {
      environment
          .scheduler()
          .schedule(
              TimeUnit.MICROSECONDS.toNanos(unbindDelayUs),
              () ->
                  route
                      .group()
                      .sessions()
                      .forEach(session -> session.removeBinding(route.binding())));
      substation.route = null;
    }
    if (substation.route == null && group != null) {
      substation.route = addRoute(substation, group);
    }
  }

  private Route addRoute(Substation substation, Group group) {
    var binding = new SubstationRequest.Binding(routes.size(), group.groupId(), substation.name);
    for (GatewaySession session : group.sessions()) {
      session.addBinding(binding);
    }
    routes.add(new Route(substation, binding, group));
    return routes.getLast();
  }

  private Group getGroup(GroupLocation location) {
    Group group =
        new Group(location.groupId(), location.gateways().stream().map(this::getSession).toList());
    groupsById.put(group.groupId(), group);
    return group;
  }
}
