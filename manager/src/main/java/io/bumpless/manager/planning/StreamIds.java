package io.bumpless.manager.planning;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.GatewayAssignment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stream of each name in a new network. A name keeps its stream unless it was removed in
 * between, or its state is reset.
 */
final class StreamIds {
  private final Map<String, Integer> idsByName = new HashMap<>();
  private final Function<String, @Nullable Integer> keptIds;
  private int nextId;

  /** {@code keptIds} gives the stream of each running component that keeps it. */
  StreamIds(DesiredState desired, NetworkGraph graph, Function<String, @Nullable Integer> keptIds) {
    this.keptIds = keptIds;
    nextId = desired.nextId();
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
    Integer keptId = keptIds.apply(name);
    return keptId != null ? keptId : idsByName.computeIfAbsent(name, _ -> allocate());
  }

  /** Returns an identifier that no stream or group has had. */
  int allocate() {
    return nextId++;
  }

  int getNextId() {
    return nextId;
  }
}
