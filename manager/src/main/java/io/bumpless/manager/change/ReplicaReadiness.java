package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.RehearsalScope;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.PreparationReport;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.agrona.collections.IntHashSet;

/** What the nodes have reported about one transition, by node and by replica. */
final class ReplicaReadiness {
  private final Deployment applied;
  private final Observation observation;
  private final Map<String, PreparationReport> reportsByWorker = new LinkedHashMap<>();
  private final Set<String> nodesWithPlan;

  /** The components whose replicas must load code or rehearse. */
  private final IntHashSet reportedStreamIds = new IntHashSet();

  /**
   * A node with an assignment of at least {@code planVersion} has the plan, even while a later cut
   * or change is on its way there.
   */
  ReplicaReadiness(
      Deployment applied, RehearsalScope scope, Observation observation, long planVersion) {
    Transition transition = scope.getTransition();
    this.applied = applied;
    this.observation = observation;
    nodesWithPlan = new HashSet<>(observation.currentNodes());
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              reportsByWorker.computeIfAbsent(
                  worker, _ -> status.findPreparation(transition.epoch()));
              if (status.assignmentVersion() >= planVersion) {
                nodesWithPlan.add(worker);
              }
            });
    observation
        .gateways()
        .forEach(
            (gateway, status) -> {
              if (status.assignmentVersion() >= planVersion) {
                nodesWithPlan.add(gateway);
              }
            });
    reportedStreamIds.addAll(scope.getStreamIds());
    transition.edits().stream()
        .filter(edit -> edit.revision() != null && !edit.isRemoval())
        .forEach(edit -> reportedStreamIds.add(edit.streamId()));
  }

  Map<String, PreparationReport> getReportsByWorker() {
    return reportsByWorker;
  }

  boolean hasPlan(String node) {
    return nodesWithPlan.contains(node);
  }

  /** Returns the first of {@code nodes} that is up and lacks the plan. */
  Optional<String> findOutdatedNode(Collection<String> nodes) {
    return nodes.stream().filter(node -> !hasPlan(node) && observation.isUp(node)).findFirst();
  }

  /**
   * A replica that this change moves must have caught up. Any other need not, because the change
   * may be what cures the version that it lags in.
   */
  boolean isReady(String host, int streamId) {
    PreparationReport report = reportsByWorker.get(host);
    if (reportedStreamIds.contains(streamId)
        ? report == null || !report.isReady(streamId)
        : !hasPlan(host)) {
      return false;
    }
    DeployedComponent running = applied.components().get(streamId);
    return running == null
        || running.hosting().hosts().contains(host)
        || (hasPlan(host) && observation.isCaughtUp(host, streamId));
  }

  /** Returns true if that replica runs already, and lacks only the rehearsal of its new version. */
  boolean lacksOnlyRehearsal(String host, int streamId) {
    PreparationReport report = reportsByWorker.get(host);
    return report != null && report.isLoaded(streamId) && observation.isCaughtUp(host, streamId);
  }

  /** Returns true if that replica has the plan, and lacks more than its rehearsal. */
  boolean isLoading(String host, int streamId) {
    return hasPlan(host) && !isReady(host, streamId) && !lacksOnlyRehearsal(host, streamId);
  }

  boolean areAllReady(DeployedComponent component) {
    for (String host : component.hosting().hosts()) {
      if (!isReady(host, component.streamId())) {
        return false;
      }
    }
    return true;
  }

  /** Returns true if that replica runs, and has finished any check on delayed inputs. */
  boolean hasChecked(String host, int streamId) {
    PreparationReport report = reportsByWorker.get(host);
    return report != null && !report.isChecking(streamId) && observation.isCaughtUp(host, streamId);
  }

  /** Returns the hosts that are up, without old replicas that lag. */
  List<String> listReachableHosts(DeployedComponent component, List<String> targets) {
    return component.hosting().hosts().stream()
        .filter(
            host ->
                targets.contains(host)
                    ? observation.isUp(host)
                    : observation.isCaughtUp(host, component.streamId()))
        .toList();
  }
}
