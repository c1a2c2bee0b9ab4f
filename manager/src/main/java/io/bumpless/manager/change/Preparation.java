package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.SavedStateLayout;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How far the nodes are with preparing a transition. An unmet precondition prevents the commit. A
 * straggler delays it only briefly, and a node that is down not at all: both catch up later.
 */
public final class Preparation {
  private static final long LARGE_STATE_BYTES = 64 << 20;

  /** The fewest replicas whose results can be compared. */
  private static final int COMPARED_COUNT = 2;

  private final Layout layout;
  private final Transition transition;
  private final Observation observation;
  private final Set<Integer> rehearsedStreamIds;
  private final Set<Integer> differingStreamIds;
  private final Map<String, PreparationReport> reportsByWorker = new LinkedHashMap<>();

  public Preparation(Layout layout, Transition transition, Observation observation) {
    this.layout = layout;
    this.transition = transition;
    this.observation = observation;
    rehearsedStreamIds = new HashSet<>(transition.rehearsedStreamIds());
    observation
        .workers()
        .forEach(
            (worker, status) ->
                reportsByWorker.computeIfAbsent(
                    worker, _ -> status.findPreparation(transition.epoch())));
    differingStreamIds = RehearsalVote.findDifferingStreamIds(reportsByWorker.values());
    differingStreamIds.retainAll(rehearsedStreamIds);
  }

  /**
   * Returns why the change must be rolled back, if it must.
   *
   * @param hasRecentStatus accepts the workers whose status is later than the change's submission
   */
  Optional<String> findFailure(Predicate<String> hasRecentStatus) {
    for (Map.Entry<String, WorkerReport.Status> worker : observation.workers().entrySet()) {
      for (WorkerReport.Failure failure : worker.getValue().failures()) {
        if (failure.epoch() == transition.epoch()) {
          return Optional.of(
              getName(failure.streamId()) + " on " + worker.getKey() + ": " + failure.reason());
        }
      }
    }
    return findFirst(differingStreamIds, streamId -> collectDigests(streamId).findFailure())
        .or(
            () ->
                findFirst(
                    getTargetsByStream().keySet(),
                    streamId -> findMissingOrigin(streamId, hasRecentStatus)));
  }

  private Optional<String> findMissingOrigin(int streamId, Predicate<String> hasRecentStatus) {
    SavedStateLayout saved = layout.getSavedStates();
    TransferMessage.Selector origin = saved.findOrigin(streamId);
    if (origin == null
        || layout.getOverlap().getComponent(streamId).creationEpoch() != transition.epoch()) {
      return Optional.empty();
    }
    SavedStateId id = SavedStateId.ofSelector(origin);
    String subject = "the saved state of " + getName(streamId);
    if (saved.isLost(id, observation)) {
      return Optional.of(subject + " is lost: no worker has a copy");
    }
    return saved.isIncompleteImport(id, observation)
            && saved.getHolders(id).stream().allMatch(hasRecentStatus)
        ? Optional.of(subject + " is on no worker: its upload has not completed")
        : Optional.empty();
  }

  /** Returns what prevents the commit, if anything. */
  public Optional<String> findUnmetPrecondition() {
    return findFirst(transition.groups(), this::findUnmetPrecondition)
        .or(
            () ->
                findFirst(
                    getTargetsByStream().entrySet(),
                    targets -> findUnmetPrecondition(targets.getKey(), targets.getValue())))
        .or(
            () ->
                findFirst(
                    differingStreamIds,
                    streamId -> collectDigests(streamId).findUnmetPrecondition()))
        .or(this::findComponentWithoutPlan);
  }

  /** A worker steps no input of an unknown epoch, so unedited components need the plan too. */
  private Optional<String> findComponentWithoutPlan() {
    return layout.getRegions().stream()
        .filter(region -> !region.findGroupIds(transition.epoch()).isEmpty())
        .flatMap(region -> region.components().stream())
        .filter(
            component ->
                !observation.currentNodes().containsAll(component.hosting().hosts())
                    && !component.isRemoved()
                    && !component.hosting().hasQuorum(observation.currentNodes()::contains))
        .findFirst()
        .map(
            component ->
                "no quorum of the replicas of " + component.spec().name() + " has the plan");
  }

  /** Returns the straggler whose absence costs the most. */
  public Optional<Straggler> findStraggler() {
    Optional<String> outdatedNode =
        Stream.concat(
                observation.gateways().keySet().stream(), observation.workers().keySet().stream())
            .filter(node -> !observation.currentNodes().contains(node))
            .findFirst();
    return findFirst(transition.edits(), this::findMissingRehearsal)
        .map(reason -> new Straggler(Straggler.Kind.SECOND_REHEARSAL, reason))
        .or(
            () ->
                findFirst(transition.edits(), this::findUnpreparedReplica)
                    .or(
                        () ->
                            findFirst(
                                transition.rehearsedStreamIds(),
                                streamId ->
                                    findUncomparedRehearsal(
                                        streamId, getParticipants(streamId, List.of()))))
                    .or(this::findDelayedCheck)
                    .or(() -> outdatedNode.flatMap(_ -> findDelayedLinkWithoutPlan()))
                    .map(reason -> new Straggler(Straggler.Kind.REPLICA, reason)))
        .or(
            () ->
                outdatedNode.map(
                    node -> new Straggler(Straggler.Kind.PLAN_COPY, describeOutdated(node))));
  }

  /**
   * A worker that cannot store the plan would never rehearse, so it counts as a lesser straggler.
   */
  private Optional<String> findMissingRehearsal(Transition.Edit edit) {
    int streamId = edit.streamId();
    if (edit.revision() == null || edit.isRewiredOnly() || !rehearsedStreamIds.contains(streamId)) {
      return Optional.empty();
    }
    return findUncomparedRehearsal(
        streamId,
        getParticipants(streamId, List.of()).stream()
            .filter(observation.currentNodes()::contains)
            .toList());
  }

  private Optional<String> findUnpreparedReplica(Transition.Edit edit) {
    return findOutdatedNode(layout.getOverlap().getComponent(edit.streamId()).hosting().hosts())
        .or(
            () ->
                findUnreadyHost(edit.streamId(), getParticipants(edit.streamId(), edit.targets())));
  }

  /** Two rehearsals find what a third would, since a single differing one is tolerated anyway. */
  private Optional<String> findUncomparedRehearsal(int streamId, List<String> participants) {
    return participants.stream().filter(host -> isReady(host, streamId)).count() >= COMPARED_COUNT
        ? Optional.empty()
        : findUnreadyHost(streamId, participants);
  }

  /** The gateways and consumers of a delayed input may be in any region, and need the plan too. */
  private Optional<String> findDelayedLinkWithoutPlan() {
    Deployment overlap = layout.getOverlap();
    return Stream.concat(
            overlap.groups().values().stream().map(GroupPlan::gateways),
            overlap.listRunningComponents().stream()
                .filter(component -> !component.spec().definition().delayedInputs().isEmpty())
                .map(component -> component.hosting().hosts()))
        .filter(
            nodes ->
                nodes.stream().filter(observation.currentNodes()::contains).count()
                    < COMPARED_COUNT)
        .flatMap(nodes -> findOutdatedNode(nodes).stream())
        .findFirst();
  }

  private Optional<String> findOutdatedNode(List<String> nodes) {
    return nodes.stream()
        .filter(node -> observation.isUp(node) && !observation.currentNodes().contains(node))
        .findFirst()
        .map(Preparation::describeOutdated);
  }

  private static String describeOutdated(String node) {
    return node + " has not stored the plan yet";
  }

  /** A delayed input couples no regions, so its consumer delays a change only as a straggler. */
  private Optional<String> findDelayedCheck() {
    return reportsByWorker.entrySet().stream()
        .filter(worker -> worker.getValue().checkingStreamIds().length > 0)
        .findFirst()
        .map(worker -> worker.getKey() + " is checking the consumer of a delayed input");
  }

  private Optional<String> findUnmetPrecondition(GroupPlan group) {
    long readyCount =
        observation.getVoters(group).stream().filter(observation.currentNodes()::contains).count();
    return readyCount >= group.getMajorityCount()
        ? Optional.empty()
        : Optional.of("no majority of the gateways of group " + group.name() + " has the plan");
  }

  private Optional<String> findUnmetPrecondition(int streamId, List<String> targets) {
    DeployedComponent component = layout.getOverlap().getComponent(streamId);
    List<String> participants = getParticipants(streamId, targets);
    for (String host : participants) {
      if (observation.isTransferring(host, streamId) && !isReady(host, streamId)) {
        return Optional.of(
            getName(streamId) + " on " + host + " is receiving or migrating its state");
      }
    }
    Optional<String> missingOrigin =
        component.creationEpoch() == transition.epoch() ? checkOrigin(streamId) : Optional.empty();
    if (missingOrigin.isPresent()) {
      return missingOrigin;
    }
    // Initializing a large state reports no progress, but takes too long to finish after the
    // commit.
    boolean isLarge = component.profile().stateBytes() >= LARGE_STATE_BYTES && !targets.isEmpty();
    List<String> readyHosts =
        component.hosting().hosts().stream().filter(host -> isReady(host, streamId)).toList();
    StreamRoute route = component.hosting().createRoute(false, 0);
    if (!route.hasQuorum(readyHosts::contains)
        || (isLarge && !readyHosts.containsAll(participants))) {
      int requiredCount = Math.max(route.quorum(), isLarge ? participants.size() : 0);
      return Optional.of(
          "%s has %d of %d required replicas up, caught up and prepared"
              .formatted(getName(streamId), readyHosts.size(), requiredCount));
    }
    // A move to workers that cannot run the component must not be reported as applied.
    if (!targets.isEmpty()
        && !Hosting.NONE
            .addTargets(targets)
            .hasQuorum(host -> readyHosts.contains(host) || !observation.isUp(host))) {
      return Optional.of(
          getName(streamId)
              + " has too few replicas on its new workers that are up, caught up and prepared");
    }
    return Optional.empty();
  }

  private Optional<String> checkOrigin(int streamId) {
    TransferMessage.Selector origin = layout.getSavedStates().findOrigin(streamId);
    if (origin == null) {
      return Optional.empty();
    }
    List<Integer> digests =
        observation.listDigests(
            layout.getSavedStates().getHolders(SavedStateId.ofSelector(origin)), origin);
    if (digests.size() < layout.getRequiredCopyCount()) {
      return Optional.of(
          "the saved state of %s is on %d of %d required disks"
              .formatted(getName(streamId), digests.size(), layout.getRequiredCopyCount()));
    }
    return Set.copyOf(digests).size() > 1
        ? Optional.of("the copies of the saved state of " + getName(streamId) + " differ")
        : Optional.empty();
  }

  /**
   * A replica that this change moves must have caught up. Any other need not, because the change
   * may be what cures the version that it lags in.
   */
  private boolean isReady(String host, int streamId) {
    DeployedComponent applied = layout.getDesired().deployment().components().get(streamId);
    boolean isMoved = applied != null && !applied.hosting().hosts().contains(host);
    PreparationReport report = reportsByWorker.get(host);
    return observation.currentNodes().contains(host)
        && (report == null ? !rehearsedStreamIds.contains(streamId) : !report.isPending(streamId))
        && (!isMoved || observation.isCaughtUp(host, streamId));
  }

  private Optional<String> findUnreadyHost(int streamId, List<String> hosts) {
    return hosts.stream()
        .filter(host -> !isReady(host, streamId))
        .findFirst()
        .map(host -> getName(streamId) + " on " + host + " is loading or rehearsing");
  }

  /** Returns the hosts that are up, without old replicas that lag. */
  private List<String> getParticipants(int streamId, List<String> targets) {
    return layout.getOverlap().getComponent(streamId).hosting().hosts().stream()
        .filter(
            host ->
                targets.contains(host)
                    ? observation.isUp(host)
                    : observation.isCaughtUp(host, streamId))
        .toList();
  }

  /** Returns the edited and rehearsed components, with their new hosts if the placement changes. */
  private Map<Integer, List<String>> getTargetsByStream() {
    Map<Integer, List<String>> targets = new LinkedHashMap<>();
    transition.edits().forEach(edit -> targets.put(edit.streamId(), edit.targets()));
    transition.rehearsedStreamIds().forEach(streamId -> targets.putIfAbsent(streamId, List.of()));
    return targets;
  }

  private static <T> Optional<String> findFirst(
      Collection<T> elements, Function<T, Optional<String>> check) {
    return elements.stream().flatMap(element -> check.apply(element).stream()).findFirst();
  }

  public List<ChangeStatus.Transfer> getTransfers() {
    List<ChangeStatus.Transfer> transfers = new ArrayList<>();
    Set<Integer> streamIds = transition.collectStreamIds();
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (WorkerReport.Transfer transfer : status.transfers()) {
                if (!streamIds.contains(transfer.streamId())) {
                  continue;
                }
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
    Set<Integer> streamIds = transition.collectStreamIds();
    for (PreparationReport report : reportsByWorker.values()) {
      for (WorkerReport.Rehearsal passed : report.rehearsals()) {

        if (!streamIds.contains(passed.streamId())) {
          continue;
        }
        rehearsals.computeIfAbsent(
            getName(passed.streamId()),
            name ->
                new ChangeStatus.Rehearsal(
                    name, passed.stepCount(), passed.differingStepCount(), passed.stepTimeNs()));
      }
    }
    return List.copyOf(rehearsals.values());
  }

  private RehearsalVote collectDigests(int streamId) {
    return RehearsalVote.collectDigests(
        layout.getOverlap().getComponent(streamId), observation, reportsByWorker);
  }

  private String getName(int streamId) {
    DeployedComponent component = layout.getOverlap().components().get(streamId);
    return component == null ? "stream " + streamId : component.spec().name();
  }
}
