package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.RehearsalScope;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.PreparationReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the nodes and replicas that a change can do without, but waits for a bounded time. */
final class StragglerSearch {
  /** The fewest replicas whose results can be compared. */
  private static final int COMPARED_COUNT = 2;

  private final Layout layout;
  private final Deployment overlap;
  private final RehearsalScope scope;
  private final Observation observation;
  private final ReplicaReadiness readiness;

  StragglerSearch(
      Layout layout, RehearsalScope scope, Observation observation, ReplicaReadiness readiness) {
    this.layout = layout;
    overlap = layout.getOverlap();
    this.scope = scope;
    this.observation = observation;
    this.readiness = readiness;
  }

  /** Returns the straggler whose absence costs the most. */
  Optional<Straggler> findStraggler() {
    List<Transition.Edit> edits =
        scope.getTransition().edits().stream()
            .filter(edit -> !readiness.areAllReady(overlap.getComponent(edit.streamId())))
            .toList();
    Optional<String> outdatedNode =
        findOutdatedNode(observation.gateways().keySet())
            .or(() -> findOutdatedNode(observation.workers().keySet()));
    return findMissingRehearsal(edits)
        .map(reason -> new Straggler(Straggler.Kind.SECOND_REHEARSAL, reason))
        .or(
            () ->
                edits.stream()
                    .flatMap(edit -> findUnreadyReplica(edit).stream())
                    .findFirst()
                    .or(this::findDelayedCheck)
                    .or(() -> outdatedNode.flatMap(_ -> findDelayedLinkWithoutPlan()))
                    .map(reason -> new Straggler(Straggler.Kind.REPLICA, reason)))
        .or(() -> outdatedNode.map(reason -> new Straggler(Straggler.Kind.SPARE, reason)))
        .or(
            () ->
                findThirdRehearsal(edits)
                    .map(reason -> new Straggler(Straggler.Kind.THIRD_REHEARSAL, reason)));
  }

  /**
   * Two rehearsals find what a third would, since a single differing one is tolerated anyway. A
   * worker that cannot store the plan would never rehearse, so it counts as a lesser straggler.
   */
  private Optional<String> findMissingRehearsal(List<Transition.Edit> edits) {
    for (Transition.Edit edit : edits) {
      int streamId = edit.streamId();
      if (edit.revision() == null
          || edit.isRewiredOnly()
          || !scope.getStreamIds().contains(streamId)) {
        continue;
      }
      List<String> hosts =
          readiness.listReachableHosts(overlap.getComponent(streamId), List.of()).stream()
              .filter(readiness::hasPlan)
              .toList();
      long readyCount = hosts.stream().filter(host -> readiness.isReady(host, streamId)).count();
      if (readyCount < Math.min(COMPARED_COUNT, hosts.size())) {
        return findUnreadyHost(streamId, hosts);
      }
    }
    return Optional.empty();
  }

  private Optional<String> findUnreadyReplica(Transition.Edit edit) {
    DeployedComponent component = overlap.getComponent(edit.streamId());
    return findOutdatedNode(component.hosting().hosts())
        .or(
            () ->
                findUnreadyHost(
                    edit.streamId(),
                    readiness.listReachableHosts(component, edit.targets()).stream()
                        .filter(host -> !readiness.lacksOnlyRehearsal(host, edit.streamId()))
                        .toList()));
  }

  /** Such a replica can step from the activation tick on, so its absence costs no redundancy. */
  private Optional<String> findThirdRehearsal(List<Transition.Edit> edits) {
    return edits.stream()
        .flatMap(
            edit ->
                findUnreadyHost(
                    edit.streamId(),
                    readiness.listReachableHosts(
                        overlap.getComponent(edit.streamId()), edit.targets()))
                    .stream())
        .findFirst();
  }

  /** A delayed input couples no regions, so its consumer delays a change only as a straggler. */
  private Optional<String> findDelayedCheck() {
    for (Map.Entry<String, PreparationReport> worker : readiness.getReportsByWorker().entrySet()) {
      for (int streamId : worker.getValue().checkingStreamIds()) {
        DeployedComponent component = overlap.components().get(streamId);
        if (component != null
            && !component.hosting().hasQuorum(host -> readiness.hasChecked(host, streamId))) {
          return Optional.of(worker.getKey() + " is checking the consumer of a delayed input");
        }
      }
    }
    return Optional.empty();
  }

  /** The gateways and consumers of a delayed input may be in any region, and need the plan too. */
  private Optional<String> findDelayedLinkWithoutPlan() {
    Predicate<List<String>> lacksPlan =
        nodes ->
            nodes.stream().filter(readiness::hasPlan).count()
                < Math.min(COMPARED_COUNT, nodes.size());
    Stream<List<String>> consumerHosts =
        layout.getHostings().stream().map(Hosting::hosts).noneMatch(lacksPlan)
            ? Stream.empty()
            : overlap.listRunningComponents().stream()
                .filter(component -> !component.spec().definition().delayedInputs().isEmpty())
                .map(component -> component.hosting().hosts());
    return Stream.concat(
            overlap.groups().values().stream().map(GatewayAssignment.GroupPlan::gateways),
            consumerHosts)
        .filter(lacksPlan)
        .flatMap(nodes -> findOutdatedNode(nodes).stream())
        .findFirst();
  }

  private Optional<String> findOutdatedNode(Collection<String> nodes) {
    return readiness.findOutdatedNode(nodes).map(node -> node + " has not stored the plan yet");
  }

  private Optional<String> findUnreadyHost(int streamId, List<String> hosts) {
    return hosts.stream()
        .filter(host -> !readiness.isReady(host, streamId))
        .findFirst()
        .map(
            host ->
                "%s on %s is loading or rehearsing"
                    .formatted(overlap.getComponent(streamId).spec().name(), host));
  }
}
