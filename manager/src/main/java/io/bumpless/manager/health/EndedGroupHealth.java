package io.bumpless.manager.health;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The health of the results and inputs that gateways retain of removed groups. */
record EndedGroupHealth(
    List<GatewayAssignment.EndedGroup> endedGroups,
    Topology topology,
    Deployment deployment,
    Observation observation) {
  /** {@link GroupHealth} judges the peers that share a running group with {@code node}. */
  Optional<String> findStopRefusal(String node) {
    return listDeficits(gateways -> gateways.contains(node)).entrySet().stream()
        .filter(deficit -> !deficit.getKey().equals(node))
        .findFirst()
        .map(
            deficit ->
                "the history of a removed group needs its other gateways: " + deficit.getValue());
  }

  /** Returns the deficit of each gateway that has no running group, and copies history. */
  Map<String, String> listCopyingGateways() {
    Map<String, String> deficits = listDeficits(_ -> true);
    deficits.keySet().retainAll(observation.currentNodes());
    return deficits;
  }

  private Map<String, String> listDeficits(Predicate<List<String>> isSelectedGroup) {
    Set<String> gateways = new TreeSet<>();
    endedGroups.stream()
        .filter(GatewayAssignment.EndedGroup::hasHistory)
        .map(GatewayAssignment.EndedGroup::gateways)
        .filter(isSelectedGroup)
        .forEach(gateways::addAll);
    deployment.groups().values().stream()
        .map(GatewayAssignment.GroupPlan::gateways)
        .filter(isSelectedGroup)
        .forEach(gateways::removeAll);
    gateways.retainAll(topology.getNames(NodeRole.GATEWAY));
    Map<String, String> deficits = new TreeMap<>();
    for (String gateway : gateways) {
      GatewayReport.Status status = observation.gateways().get(gateway);
      if (status == null) {
        deficits.put(gateway, gateway + " is down");
      } else if (!observation.currentNodes().contains(gateway)) {
        deficits.put(gateway, gateway + " lacks its assignment");
      } else {
        GroupHealth.findHistoryDeficit(gateway, status)
            .ifPresent(deficit -> deficits.put(gateway, deficit));
      }
    }
    return deficits;
  }
}
