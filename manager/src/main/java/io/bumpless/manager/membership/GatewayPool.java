package io.bumpless.manager.membership;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.membership.GatewayAvailability.State;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The zone, state and group count of each gateway, and the choice of a spare among them. */
final class GatewayPool {
  private final Map<String, State> states;
  private final List<String> drainedNodes;
  private final Map<String, String> zonesByGateway = new LinkedHashMap<>();
  private final Map<String, Integer> groupCountsByGateway = new HashMap<>();

  GatewayPool(Topology topology, DesiredState desired, Map<String, State> states) {
    this.states = states;
    drainedNodes = desired.drainedNodes();
    topology.nodes().stream()
        .filter(node -> node.role() == NodeRole.GATEWAY)
        .forEach(node -> zonesByGateway.put(node.name(), node.zone()));
    desired
        .deployment()
        .groups()
        .values()
        .forEach(group -> addGroupCounts(group.targetMembership().gateways(), 1));
  }

  State getState(String gateway) {
    return states.getOrDefault(gateway, State.ABANDONED);
  }

  boolean isDrained(String gateway) {
    return drainedNodes.contains(gateway);
  }

  int getGatewayCount() {
    return zonesByGateway.size();
  }

  int getGroupCount(String gateway) {
    return groupCountsByGateway.getOrDefault(gateway, 0);
  }

  /** Returns the sum of the members of all groups. */
  int countMembers() {
    return groupCountsByGateway.values().stream().mapToInt(Integer::intValue).sum();
  }

  long countZones(List<String> gateways) {
    return gateways.stream().map(zonesByGateway::get).distinct().count();
  }

  /** Counts a planned change, so that the next spare is chosen for the load after it. */
  void moveGroup(List<String> oldMembers, List<String> newMembers) {
    addGroupCounts(oldMembers, -1);
    addGroupCounts(newMembers, 1);
  }

  /** Prefers a zone without one of {@code members}, then one that is not slow, then few groups. */
  Optional<String> findSpare(List<String> members, List<String> excluded) {
    return listSpares(excluded)
        .min(
            Comparator.<String, Boolean>comparing(gateway -> !isInOtherZone(gateway, members))
                .thenComparing(gateway -> getState(gateway) == State.SLOW)
                .thenComparing(this::getGroupCount));
  }

  Stream<String> listSpares(List<String> excluded) {
    return zonesByGateway.keySet().stream()
        .filter(gateway -> getState(gateway).isUp() && !excluded.contains(gateway))
        .filter(gateway -> !isDrained(gateway));
  }

  /** A drained gateway that runs is better than no third member. */
  Optional<String> findDrainedSpare(List<String> members) {
    return findSpare(members, members).isPresent()
        ? Optional.empty()
        : drainedNodes.stream()
            .filter(node -> getState(node).isUp() && !members.contains(node))
            .findFirst();
  }

  /** A spare shares a zone with a member only if no other zone is about to have one again. */
  boolean mayJoin(String spare, List<String> members) {
    return isInOtherZone(spare, members)
        || zonesByGateway.keySet().stream()
            .filter(gateway -> isInOtherZone(gateway, members) && !isDrained(gateway))
            .allMatch(gateway -> getState(gateway) == State.ABANDONED);
  }

  private boolean isInOtherZone(String gateway, List<String> members) {
    String zone = requireNonNull(zonesByGateway.get(gateway));
    return members.stream().noneMatch(member -> zone.equals(zonesByGateway.get(member)));
  }

  private void addGroupCounts(List<String> gateways, int count) {
    gateways.forEach(gateway -> groupCountsByGateway.merge(gateway, count, Integer::sum));
  }
}
