package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Lowers the quorum of components that have too few replicas left, and restores it once enough run
 * again.
 */
final class QuorumResolver {
  private QuorumResolver() {}

  /**
   * {@code isDisputed} forbids lowering, because the survivor may be the wrong replica. So does a
   * survivor that has run for less than {@code repairDelay}: after an outage of all its replicas,
   * the others are probably starting too.
   */
  static void resolve(
      ReportIndex reports,
      List<DeployedComponent> components,
      boolean isDisputed,
      Duration repairDelay,
      Predicate<DeployedComponent> isConfirmed,
      Resolution resolution) {
    Observation observation = reports.observation;
    Set<String> crashingHosts = new HashSet<>();
    components.forEach(component -> crashingHosts.addAll(reports.getCrashes(component).keySet()));
    Set<Integer> suspectIndexes = findSuspectIndexes(reports, components, crashingHosts);
    // A worker that a step keeps crashing never reaches that uptime.
    Predicate<String> isStarting =
        host -> observation.hasStartedWithin(host, repairDelay) && !crashingHosts.contains(host);
    for (DeployedComponent component : components) {
      Hosting hosting = component.hosting();
      int streamId = component.streamId();
      Hosting declared = hosting.withVoters(List.of());
      Predicate<String> isAlive =
          host ->
              observation.isUp(host)
                  && !reports.isCutOff(host, component)
                  && (!reports.isStateless(host, streamId) || reports.hasBaseSnapshot(component));
      boolean isAvailable = hosting.hasQuorum(isAlive);
      // No replica catches up during a dispute. Voters that can end it keep the lower quorum.
      boolean isVoterCrashing =
          component.trust().dispute() != null
              && !Collections.disjoint(hosting.voters(), crashingHosts);
      if (hosting.hasUnconfirmedHosts() && (isAvailable || isDisputed)) {
        if (isConfirmed.test(component)) {
          restoreQuorum(component, resolution);
        }
      } else if (!hosting.voters().isEmpty()
          && declared.hasQuorum(
              isAvailable && !isVoterCrashing
                  ? host ->
                      observation.currentNodes().contains(host)
                          && observation.isCaughtUp(host, streamId)
                  : isAlive)) {
        restoreQuorum(component, resolution);
      } else if (!isAvailable
          && !isDisputed
          && !hosting.hasQuorum(isAlive.or(reports::isHeardOnlyByConsumers))) {
        List<String> survivors =
            hosting.hosts().stream()
                .filter(isAlive)
                .filter(host -> !suspectIndexes.contains(hosting.getReplicaIndex(host)))
                .toList();
        if (!survivors.stream().allMatch(isStarting)) {
          resolution.setHosting(component, hosting.withVoters(survivors));
          resolution.describe(
              Resolution.Kind.QUORUM_LOWERED,
              "too few replicas of %s are left to vote; trusting " + String.join(", ", survivors),
              component.spec().name());
        }
      }
    }
  }

  private static void restoreQuorum(DeployedComponent component, Resolution resolution) {
    resolution.setHosting(component, component.hosting().withVoters(List.of()));
    resolution.describe(
        Resolution.Kind.QUORUM_RESTORED, "all replicas of %s vote", component.spec().name());
  }

  /**
   * A wrong value may come from anywhere upstream in its pipeline, so suspicion covers the replica
   * index.
   */
  private static Set<Integer> findSuspectIndexes(
      ReportIndex reports, List<DeployedComponent> components, Set<String> crashingHosts) {
    // A step that crashes discards states too, but is not outvoted.
    Set<Integer> indexes = new HashSet<>();
    for (DeployedComponent component : components) {
      for (String host : component.hosting().hosts()) {
        if (reports.isSuspect(host, component.streamId())
            || (reports.observation.isDiverged(host, component.streamId())
                && !crashingHosts.contains(host))) {
          indexes.add(component.hosting().getReplicaIndex(host));
        }
      }
    }
    return indexes;
  }
}
