package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How far the nodes are with preparing a transition. A node that is down, or an old replica that
 * lags, is left behind: it catches up later, and neither delays nor fails the change.
 */
public record Preparation(Layout layout, Transition transition, Observation observation) {

  /** Returns why the change must be rolled back, if it must. */
  Optional<String> findFailure() {
    for (Map.Entry<String, WorkerReport.Status> worker : observation.workers().entrySet()) {
      for (WorkerReport.Failure failure : worker.getValue().failures()) {
        if (failure.epoch() == transition.epoch()) {
          return Optional.of(
              getName(failure.streamId()) + " on " + worker.getKey() + ": " + failure.reason());
        }
      }
    }
    return Optional.empty();
  }

  /** Returns what the commit still waits for, if anything. */
  public Optional<String> findObstacle() {
    return Stream.concat(
            observation.gateways().keySet().stream(), observation.workers().keySet().stream())
        .filter(node -> !observation.currentNodes().contains(node))
        .findFirst()
        .map(node -> node + " has not stored the plan yet")
        .or(
            () ->
                transition.groups().stream()
                    .flatMap(group -> findObstacle(group).stream())
                    .findFirst())
        .or(
            () ->
                transition.edits().stream()
                    .flatMap(edit -> findObstacle(edit.streamId(), edit.targets()).stream())
                    .findFirst())
        .or(
            () ->
                transition.rehearsedStreamIds().stream()
                    .flatMap(streamId -> findObstacle(streamId, List.of()).stream())
                    .findFirst());
  }

  private Optional<String> findObstacle(GroupPlan group) {
    boolean hasMajority = observation.getVoters(group).size() > group.gateways().size() / 2;
    return hasMajority
        ? Optional.empty()
        : Optional.of("group " + group.name() + " has no majority of its gateways");
  }

  private Optional<String> findObstacle(int streamId, List<String> targets) {
    boolean hasReadyReplica = false;
    for (String host : layout.getOverlap().getComponent(streamId).hosting().hosts()) {
      boolean isCaughtUp = observation.isCaughtUp(host, streamId);
      if (isCaughtUp && observation.isPrepared(host, streamId)) {
        hasReadyReplica = true;
      } else if (isCaughtUp || (targets.contains(host) && observation.isUp(host))) {
        return Optional.of(
            getName(streamId)
                + " on "
                + host
                + (isCaughtUp
                    ? " is loading, migrating or rehearsing"
                    : " is receiving its state"));
      }
    }
    return hasReadyReplica
        ? Optional.empty()
        : Optional.of(getName(streamId) + " has no replica that is up and caught up");
  }

  public List<ChangeStatus.Transfer> getTransfers() {
    List<ChangeStatus.Transfer> transfers = new ArrayList<>();
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (WorkerReport.Transfer transfer : status.transfers()) {
                transfers.add(
                    new ChangeStatus.Transfer(
                        getName(transfer.streamId()),
                        worker,
                        transfer.isMigration(),
                        transfer.completedBytes(),
                        transfer.totalBytes()));
              }
            });
    return transfers;
  }

  /** Returns one passed rehearsal per component. */
  List<ChangeStatus.Rehearsal> getRehearsals() {
    Map<String, ChangeStatus.Rehearsal> rehearsals = new TreeMap<>();
    for (WorkerReport.Status status : observation.workers().values()) {
      for (WorkerReport.Rehearsal passed : status.rehearsals()) {
        rehearsals.computeIfAbsent(
            getName(passed.streamId()),
            name ->
                new ChangeStatus.Rehearsal(
                    name, passed.stepCount(), passed.differingStepCount(), passed.stepTimeNs()));
      }
    }
    return List.copyOf(rehearsals.values());
  }

  private String getName(int streamId) {
    DeployedComponent component = layout.getOverlap().components().get(streamId);
    return component == null ? "stream " + streamId : component.spec().name();
  }
}
