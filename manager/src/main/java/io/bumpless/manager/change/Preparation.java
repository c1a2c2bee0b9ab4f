package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.RehearsalScope;
import io.bumpless.manager.cluster.SavedStateLayout;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.plan.Replication;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How far the nodes are with preparing a transition. An unmet precondition prevents the commit. A
 * straggler delays it only briefly, and a node that is down not at all: both catch up later.
 */
public final class Preparation {
  private static final long LARGE_STATE_BYTES = 64 << 20;

  private final Layout layout;
  private final RehearsalScope scope;
  private final Transition transition;
  private final Observation observation;
  private final ReplicaReadiness readiness;
  private final Set<Integer> differingStreamIds;

  /** Only a node with the newest assignment counts as having the plan. */
  public Preparation(Layout layout, RehearsalScope scope, Observation observation) {
    this(layout, scope, observation, Long.MAX_VALUE);
  }

  /** Every assignment from {@code planVersion} on has the plan. */
  Preparation(Layout layout, RehearsalScope scope, Observation observation, long planVersion) {
    this.layout = layout;
    this.scope = scope;
    transition = scope.getTransition();
    this.observation = observation;
    readiness =
        new ReplicaReadiness(layout.getDesired().deployment(), scope, observation, planVersion);
    differingStreamIds =
        RehearsalVote.findDifferingStreamIds(readiness.getReportsByWorker().values());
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
                    transition.edits(),
                    edit -> findMissingOrigin(edit.streamId(), hasRecentStatus)));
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

  /**
   * Returns why the commit of {@code change} would lose accepted inputs without consent: a
   * successor takes over the state of a version that cannot be loaded to replay them. A prepared
   * replica has tried that load again.
   */
  public Optional<String> findInputLoss(Change change) {
    if (change.request() != null && change.request().allowsInputLoss()) {
      return Optional.empty();
    }
    return findFirst(
        transition.edits(),
        edit -> {
          DeployedComponent running =
              layout.getDesired().deployment().components().get(edit.streamId());
          return running != null
                  && edit.revision() != null
                  && !edit.isRemoval()
                  && running.hosting().hasQuorum(host -> hasLoadFailure(host, running))
              ? Optional.of(
                  "the workers of %s cannot load its running version, so its successor would lack the inputs since the last checkpoint; remove the cause that `bumpless status` names and restart them, or apply the new version with --allow-input-loss"
                      .formatted(edit.spec().name()))
              : Optional.empty();
        });
  }

  private boolean hasLoadFailure(String host, DeployedComponent running) {
    return observation.listLoadFailures(host, running.streamId()).stream()
        .anyMatch(failure -> failure.epoch() == running.revisions().getLast().epoch());
  }

  /** Returns the running slow step that the commit waits for, with no timeout, if there is one. */
  public Optional<String> findRunningSlowStep() {
    var gaps = new SlowStepGaps(layout.getDesired().deployment(), List.of(transition));
    return gaps.isEmpty()
        ? Optional.empty()
        : gaps.findCommitDelay(observation, getCurrentGroup(transition.groups().getFirst()));
  }

  /** Returns what prevents the commit, if anything. */
  public Optional<String> findUnmetPrecondition() {
    return scope
        .findAwaitedPredecessor()
        .map(
            other ->
                "change " + other.changeId() + " alters a delayed input, and must finish first")
        .or(() -> findFirst(transition.groups(), this::findUnmetPrecondition))
        .or(
            () ->
                findFirst(
                    transition.edits(),
                    edit -> findUnmetPrecondition(edit.streamId(), edit.targets())))
        .or(this::findUnrehearsedComponent)
        .or(
            () ->
                findFirst(
                    differingStreamIds,
                    streamId -> collectDigests(streamId).findUnmetPrecondition()))
        .or(this::findComponentWithoutPlan);
  }

  /** In a connected grid, most components may be rehearsed, and only a few hosts are not ready. */
  private Optional<String> findUnrehearsedComponent() {
    for (int streamId : scope.getStreamIds()) {
      Optional<String> reason =
          readiness.areAllReady(layout.getOverlap().getComponent(streamId))
              ? Optional.empty()
              : findUnmetPrecondition(streamId, List.of());
      if (reason.isPresent()) {
        return reason;
      }
    }
    return Optional.empty();
  }

  /** A worker steps no input of an unknown epoch, so unedited components need the plan too. */
  private Optional<String> findComponentWithoutPlan() {
    if (layout.getHostings().stream().allMatch(hosting -> hosting.hasQuorum(readiness::hasPlan))) {
      return Optional.empty();
    }
    return layout.getRegions().stream()
        .filter(region -> !region.findGroupIds(transition).isEmpty())
        .flatMap(region -> region.components().stream())
        .filter(
            component ->
                !component.hosting().hosts().stream().allMatch(readiness::hasPlan)
                    && !component.isRemoved()
                    && !component.hosting().hasQuorum(readiness::hasPlan))
        .findFirst()
        .map(
            component ->
                "no quorum of the replicas of " + component.spec().name() + " has the plan");
  }

  /**
   * Returns true while a replica of an edited component loads code, or copies or migrates state.
   */
  boolean isLoading() {
    return transition.edits().stream()
        .anyMatch(
            edit ->
                readiness
                    .listReachableHosts(
                        layout.getOverlap().getComponent(edit.streamId()), edit.targets())
                    .stream()
                    .anyMatch(host -> readiness.isLoading(host, edit.streamId())));
  }

  /** Returns the straggler whose absence costs the most. */
  public Optional<Straggler> findStraggler() {
    return new StragglerSearch(layout, scope, observation, readiness).findStraggler();
  }

  private Optional<String> findUnmetPrecondition(GroupPlan planned) {
    GroupPlan group = getCurrentGroup(planned);
    long readyCount = observation.getVoters(group).stream().filter(readiness::hasPlan).count();
    return readyCount >= group.getMajorityCount()
        ? Optional.empty()
        : Optional.of("no majority of the gateways of group " + planned.name() + " has the plan");
  }

  private GroupPlan getCurrentGroup(GroupPlan planned) {
    return layout.getDesired().deployment().getCurrentGroup(planned);
  }

  private Optional<String> findUnmetPrecondition(int streamId, List<String> targets) {
    DeployedComponent component = layout.getOverlap().getComponent(streamId);
    List<String> participants =
        readiness.listReachableHosts(component, targets).stream()
            .filter(host -> !isOutpaced(host, component, targets))
            .toList();
    for (String host : participants) {
      if (!readiness.isReady(host, streamId) && observation.isTransferring(host, streamId)) {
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
        component.hosting().hosts().stream()
            .filter(host -> readiness.isReady(host, streamId))
            .toList();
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

  /**
   * Returns true if a target of a move has copied less than half of the state, and all others are
   * ready. The old hosts run until it has the rest, so it is only a straggler.
   */
  private boolean isOutpaced(String host, DeployedComponent component, List<String> targets) {
    int streamId = component.streamId();
    WorkerReport.Status status = observation.workers().get(host);
    return targets.size() >= Replication.MIN_VOTING_REPLICA_COUNT
        && targets.contains(host)
        && !targets.containsAll(component.hosting().hosts())
        && status != null
        && status.transfers().stream()
            .filter(transfer -> transfer.streamId() == streamId && !transfer.isMigration())
            .anyMatch(transfer -> transfer.completedBytes() < transfer.totalBytes() / 2)
        && targets.stream()
            .allMatch(target -> target.equals(host) || readiness.isReady(target, streamId));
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

  private static <T> Optional<String> findFirst(
      Collection<T> elements, Function<T, Optional<String>> check) {
    return elements.stream().flatMap(element -> check.apply(element).stream()).findFirst();
  }

  public List<ChangeStatus.Transfer> getTransfers() {
    List<ChangeStatus.Transfer> transfers = new ArrayList<>();
    Set<Integer> streamIds = new HashSet<>(scope.getStreamIds());
    transition.edits().forEach(edit -> streamIds.add(edit.streamId()));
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
    for (PreparationReport report : readiness.getReportsByWorker().values()) {
      for (WorkerReport.Rehearsal passed : report.rehearsals()) {

        rehearsals.computeIfAbsent(
            getName(passed.streamId()),
            name ->
                new ChangeStatus.Rehearsal(
                    name, passed.stepCount(), passed.differingStepCount(), passed.stepTimeNs()));
      }
    }
    return transition.selectRehearsals(List.copyOf(rehearsals.values()));
  }

  private RehearsalVote collectDigests(int streamId) {
    return RehearsalVote.collectDigests(
        layout.getOverlap().getComponent(streamId), observation, readiness.getReportsByWorker());
  }

  private String getName(int streamId) {
    DeployedComponent component = layout.getOverlap().components().get(streamId);
    return component == null ? "stream " + streamId : component.spec().name();
  }
}
