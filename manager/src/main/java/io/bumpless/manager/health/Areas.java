package io.bumpless.manager.health;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.model.plan.TopologicalOrder;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a region into areas, one for each input group. A component belongs to the only group
 * whose commands depend on it, or else to the only group whose inputs it depends on. Any other is
 * shared by the region.
 */
final class Areas {
  /** Stands for several groups, and for none. */
  static final String SHARED = "";

  private final Map<Integer, String> sourcesByStream = new HashMap<>();
  private final Map<Integer, String> destinationsByStream = new HashMap<>();

  Areas(List<GroupHealth> groups, List<ComponentHealth> components) {
    for (GroupHealth group : groups) {
      for (SubstationPlan substation : group.getSubstations()) {
        addGroup(sourcesByStream, substation.inputStreamId(), group.getName());
        addGroup(destinationsByStream, substation.commandStreamId(), group.getName());
      }
    }
    List<DeployedComponent> sorted =
        TopologicalOrder.sort(
            components.stream().map(ComponentHealth::component).toList(),
            component -> component.spec().name(),
            component -> component.spec().definition().inputs());
    for (DeployedComponent component : sorted) {
      for (int inputId : component.revisions().getLast().inputStreamIds()) {
        copyGroup(sourcesByStream, inputId, component.streamId());
      }
    }
    for (DeployedComponent component : sorted.reversed()) {
      for (int inputId : component.revisions().getLast().inputStreamIds()) {
        copyGroup(destinationsByStream, component.streamId(), inputId);
      }
    }
  }

  /** Returns the name of the component's group, or {@link #SHARED}. */
  String findArea(DeployedComponent component) {
    String destination = destinationsByStream.getOrDefault(component.streamId(), SHARED);
    return destination.equals(SHARED)
        ? sourcesByStream.getOrDefault(component.streamId(), SHARED)
        : destination;
  }

  private static void copyGroup(Map<Integer, String> groupsByStream, int fromId, int toId) {
    String group = groupsByStream.get(fromId);
    if (group != null) {
      addGroup(groupsByStream, toId, group);
    }
  }

  private static void addGroup(Map<Integer, String> groupsByStream, int streamId, String group) {
    groupsByStream.merge(streamId, group, (known, added) -> known.equals(added) ? known : SHARED);
  }
}
