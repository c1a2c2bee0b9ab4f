package io.bumpless.manager.shadow;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.protocol.ShadowPlan;
import io.bumpless.protocol.TransferMessage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses the worker of a shadow run, and the workers that supply its states. */
record ShadowPlacement(Layout layout, Observation observation, Topology topology) {

  /** Returns the memory for the copies of the states. One that migrates exists in both formats. */
  long getRequiredBytes(ShadowScope scope) {
    return scope.getMembers().stream().mapToLong(this::getPeakBytes).sum();
  }

  /** Returns the memory that live replicas leave on each worker that is up and not drained. */
  Map<String, Long> computeSpareBytes() {
    Map<String, Long> usedBytes = sumBytesByHost(layout.getOverlap().components().values());
    Map<String, Long> spareBytes = new LinkedHashMap<>();
    for (Topology.Node node : topology.nodes()) {
      if (observation.workers().containsKey(node.name())
          && !layout.getDesired().drainedNodes().contains(node.name())) {
        spareBytes.put(node.name(), node.memoryBytes() - usedBytes.getOrDefault(node.name(), 0L));
      }
    }
    return spareBytes;
  }

  /**
   * Returns a worker that has room for the run. It prefers the one that hosts most of the state,
   * which then crosses no link.
   *
   * @param reservedBytes the memory of other shadow runs, by worker
   */
  Optional<String> chooseWorker(ShadowScope scope, Map<String, Long> reservedBytes) {
    Map<String, Long> spareBytes = computeSpareBytes();
    Map<String, Long> localBytes = sumBytesByHost(scope.getMembers());
    long requiredBytes = getRequiredBytes(scope);
    return spareBytes.entrySet().stream()
        .filter(
            spare ->
                reservedBytes.getOrDefault(spare.getKey(), 0L) + requiredBytes <= spare.getValue())
        .map(Map.Entry::getKey)
        .min(
            Comparator.comparingLong(
                (String worker) ->
                    reservedBytes.getOrDefault(worker, 0L) - localBytes.getOrDefault(worker, 0L)));
  }

  /** Returns nothing while a member has no caught-up replica. */
  Optional<ShadowPlan> createPlan(ShadowScope scope, ShadowPlan.Id id, String worker) {
    Map<Integer, ShadowPlan.StateSource> sources = new HashMap<>();
    for (DeployedComponent member : scope.getMembers()) {
      boolean isNew = scope.isNew(member);
      TransferMessage.Selector savedState = isNew ? layout.findBaseSnapshot(member) : null;
      if (isNew && savedState == null) {
        continue;
      }
      List<String> holders =
          (savedState == null
                  ? member.hosting().hosts().stream()
                      .filter(host -> observation.isCaughtUp(host, member.streamId()))
                  : observation.workers().keySet().stream()
                      .filter(
                          host -> !observation.listDigests(List.of(host), savedState).isEmpty()))
              .toList();
      if (holders.isEmpty()) {
        return Optional.empty();
      }
      sources.put(
          member.streamId(),
          new ShadowPlan.StateSource(
              holders.contains(worker) ? worker : holders.getFirst(),
              member.trust().generation(),
              savedState));
    }
    return Optional.of(scope.createPlan(id, layout.getDesired().getTiming(), sources));
  }

  private Map<String, Long> sumBytesByHost(Collection<DeployedComponent> components) {
    Map<String, Long> bytesByHost = new HashMap<>();
    for (DeployedComponent component : components) {
      long sizeBytes = getPeakBytes(component);
      component.hosting().hosts().forEach(host -> bytesByHost.merge(host, sizeBytes, Long::sum));
    }
    return bytesByHost;
  }

  private long getPeakBytes(DeployedComponent component) {
    DeployedComponent running =
        layout.getDesired().deployment().components().get(component.streamId());
    boolean isMigrating =
        running != null
            && !running.profile().stateFormat().equals(component.profile().stateFormat());
    return CostModel.getPeakBytes(observation.getStateBytes(component) * (isMigrating ? 2 : 1));
  }
}
