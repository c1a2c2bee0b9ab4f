package io.bumpless.manager.planning;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.GatewayAssignment;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The stream of each name in a new network. A name keeps its stream unless it was removed in
 * between, or its state is reset.
 */
final class StreamIds {
  private final Map<String, Integer> idsByName = new HashMap<>();
  private int nextId;

  StreamIds(DesiredState desired, NetworkGraph graph, Set<String> resetNames) {
    nextId = desired.nextId();
    for (DeployedComponent component : desired.deployment().listRunningComponents()) {
      if (graph.findComponent(component.spec().name()) != null) {
        idsByName.put(component.spec().name(), component.streamId());
      }
    }
    resetNames.forEach(idsByName::remove);
    for (GatewayAssignment.GroupPlan group : desired.deployment().groups().values()) {
      for (GatewayAssignment.SubstationPlan substation :
          group.revisions().getLast().substations()) {
        if (graph.findSubstation(substation.name()) != null) {
          idsByName.put(substation.name(), substation.inputStreamId());
        }
      }
    }
  }

  int get(String name) {
    return idsByName.computeIfAbsent(name, _ -> allocate());
  }

  /** Returns an identifier that no stream or group has had. */
  int allocate() {
    return nextId++;
  }

  int getNextId() {
    return nextId;
  }
}
