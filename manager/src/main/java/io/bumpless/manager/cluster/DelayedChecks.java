package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the unchanged components that read a rehearsed one as a delayed input. */
final class DelayedChecks {
  private final Map<Long, Set<Integer>> rehearsedIdsByEpoch = new TreeMap<>();

  DelayedChecks(List<Transition> transitions) {
    for (Transition transition : transitions) {
      rehearsedIdsByEpoch.put(transition.epoch(), Set.copyOf(transition.rehearsedStreamIds()));
    }
  }

  List<WorkerAssignment.DelayedCheck> planChecks(Region region) {
    List<WorkerAssignment.DelayedCheck> checks = new ArrayList<>();
    rehearsedIdsByEpoch.forEach(
        (epoch, rehearsedIds) -> {
          Map<Integer, Integer> producerIdsByLink = findLinks(region, rehearsedIds);
          for (DeployedComponent component : region.components()) {
            WorkerAssignment.Revision newest = component.revisions().getLast();
            if (producerIdsByLink.isEmpty()
                || rehearsedIdsByEpoch.containsKey(newest.epoch())
                || newest.inputStreamIds().stream().noneMatch(producerIdsByLink::containsKey)) {
              continue;
            }
            Map<Integer, Integer> producerIdsByInput = new TreeMap<>();
            for (int inputId : newest.inputStreamIds()) {
              int producerId = producerIdsByLink.getOrDefault(inputId, inputId);
              if (rehearsedIds.contains(producerId)) {
                producerIdsByInput.put(inputId, producerId);
              }
            }
            checks.add(
                new WorkerAssignment.DelayedCheck(epoch, component.streamId(), producerIdsByInput));
          }
        });
    return checks;
  }

  /**
   * Returns by sealed stream the producer of each delayed link, if it is in {@code producerIds}.
   */
  private static Map<Integer, Integer> findLinks(Region region, Set<Integer> producerIds) {
    Map<Integer, Integer> producerIdsByLink = new HashMap<>();
    for (GatewayAssignment.GroupPlan group : region.groups()) {
      for (GatewayAssignment.DelayedLink link : group.revisions().getLast().delayedLinks()) {
        if (producerIds.contains(link.producerStreamId())) {
          producerIdsByLink.put(link.sealedStreamId(), link.producerStreamId());
        }
      }
    }
    return producerIdsByLink;
  }
}
