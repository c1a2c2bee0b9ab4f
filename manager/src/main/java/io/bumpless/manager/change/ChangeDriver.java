package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Plan;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes the first change of the queue through its life cycle. Each step follows from the replicated
 * state and the nodes' reports alone, so a new leader continues wherever the last one stopped.
 */
public final class ChangeDriver {
  private static final long PROPOSAL_RETRY_NS = 1_000_000_000;
  private static final int MAX_REASON_COUNT = 20;

  /** How long a change that could be committed waits for the slowest nodes. */
  private static final long STRAGGLER_TIMEOUT_NS = 3_000_000_000L;

  /** The same for the first network, when no cycle waits and every node runs cold code. */
  private static final long FIRST_STRAGGLER_TIMEOUT_NS = 30_000_000_000L;

  /** How long the first network must run without a lagging replica before it is applied. */
  private static final long WARM_UP_NS = 2_000_000_000L;

  private final LeaderContext context;
  private final PlanningService planning;
  private @Nullable Change observedHead;
  private long stateStartNs;
  private long lastObstacleNs;
  private long nextProposalNs;
  private boolean isPlanning;

  public ChangeDriver(LeaderContext context, PlanningService planning) {
    this.context = context;
    this.planning = planning;
  }

  /**
   * Proposes the next step if it is due. {@code layout} is that of the current desired state, or
   * null while that is being built, during which only planning goes on.
   */
  @SuppressWarnings(
      "ReferenceEquality") // The queue replaces the record of a change with each step.
  public void advance(@Nullable Layout layout) {
    Change head = context.getState().getChanges().getHead();
    if (layout == null && (head == null || head.state() != ChangeState.QUEUED)) {
      return;
    }
    if (head != observedHead) {
      observedHead = head;
      stateStartNs = getMonotonicNs();
      lastObstacleNs = stateStartNs;
      nextProposalNs = 0;
      requestActivation();
    }
    if (head == null || getMonotonicNs() < nextProposalNs) {
      return;
    }
    if (!head.isCommitted() && context.getState().getAdministration().isFrozenFor(head)) {
      abort(head, "a change freeze is in force");
      return;
    }
    switch (head.state()) {
      case QUEUED -> startPlanning(head);
      case PREPARING, HELD -> checkPreparation(head, requireNonNull(layout));
      case COMMITTED ->
          checkActivation(requireNonNull(context.getState().getDesired().transition()));
      case APPLIED, REFUSED, ROLLED_BACK -> {}
    }
  }

  /** Asks the deciding group to activate the committed change. Returns false if there is none. */
  public boolean requestActivation() {
    Change head = context.getState().getChanges().getHead();
    if (head == null || !head.isCommitted()) {
      return false;
    }
    DesiredState desired = context.getState().getDesired();
    List<GroupPlan> scope = requireNonNull(desired.transition()).groups();
    GatewayCommand.Activate request =
        new GatewayCommand.Activate(
            desired.lastEpoch(),
            scope.getFirst().groupId(),
            scope.stream().mapToInt(GroupPlan::groupId).toArray(),
            desired.deployment().getEpoch().activationTick() + 1);
    scope
        .getFirst()
        .gateways()
        .forEach(gateway -> context.environment().transport().send(gateway, request));
    return true;
  }

  private void startPlanning(Change change) {
    long epoch = context.getState().getDesired().deployment().getEpoch().number();
    Long baseEpoch = change.request() == null ? null : change.request().baseEpoch();
    // The first placement lasts, so it waits for nodes that are still starting.
    if (isPlanning || (epoch == 0 && context.monitor().hasUndecidedNodes())) {
      return;
    }
    Network network = context.getState().resolveNetwork(change);
    if (network == null) {
      abort(
          change,
          change.submission().revertedId()
              + " is not one of the last "
              + ChangeQueue.MAX_REVERTIBLE_COUNT
              + " applied changes");
    } else if (baseEpoch != null && baseEpoch != epoch) {
      abort(
          change,
          "the change was planned against epoch "
              + baseEpoch
              + ", but epoch "
              + epoch
              + " is running");
    } else {
      planNetwork(change, network);
    }
  }

  private void planNetwork(Change change, Network network) {
    StateReplacement replacement =
        new StateReplacement(context.getState().getDesired(), change, network);
    if (!replacement.getRefusals().isEmpty()) {
      abort(change, replacement.getRefusals().getFirst());
      return;
    }
    isPlanning = true;
    planning.plan(
        change.getId(),
        network,
        replacement.getSizesByComponent(),
        plan -> finishPlanning(change, replacement, plan));
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishPlanning(Change change, StateReplacement replacement, Plan plan) {
    isPlanning = false;
    if (context.getState().getChanges().getHead() != change) {
      return; // A revert overtook the change, or an operator cancelled it.
    }
    List<String> refusals = plan.report().refusals();
    if (plan.transition() != null) {
      HolderSelector holders = context.createHolderSelector();
      var originsByStream = replacement.getOriginsByStream(plan.transition());
      originsByStream.replaceAll((_, image) -> holders.addHolders(image));
      propose(
          new LogEntry.Prepare(
              plan.transition(),
              originsByStream,
              RestorePoints.planRestorePoint(
                  change,
                  plan.transition(),
                  !plan.report().deletedState().isEmpty(),
                  context.getState().getDesired().deployment(),
                  holders)));
    } else if (refusals.size() > MAX_REASON_COUNT) {
      abort(
          change,
          String.join("\n", refusals.subList(0, MAX_REASON_COUNT))
              + "\nand "
              + (refusals.size() - MAX_REASON_COUNT)
              + " more");
    } else {
      abort(change, String.join("\n", refusals));
    }
  }

  private void checkPreparation(Change change, Layout layout) {
    Transition transition = requireNonNull(layout.getDesired().transition());
    Preparation preparation = new Preparation(layout, transition, context.monitor().observe());
    Optional<String> failure = preparation.findFailure();

    if (failure.isPresent()) {
      abort(change, failure.get());
    } else if (change.state() == ChangeState.PREPARING) {
      preparation
          .findObstacle()
          .ifPresentOrElse(
              obstacle -> checkTimeout(change, transition, obstacle),
              () -> finishPreparation(change, preparation));
    }
  }

  private void finishPreparation(Change change, Preparation preparation) {
    ClusterState state = context.getState();
    long timeoutNs = isFirstNetwork() ? FIRST_STRAGGLER_TIMEOUT_NS : STRAGGLER_TIMEOUT_NS;
    if (getMonotonicNs() - lastObstacleNs < timeoutNs && preparation.findStraggler().isPresent()) {
      return;
    }
    long epoch = preparation.transition().epoch();
    boolean isHeld =
        (change.request() != null && change.request().hold())
            || !state.getAdministration().isApprovedBy(change, LogEntry.Origin.MANAGER);
    propose(
        isHeld
            ? new LogEntry.Hold(epoch, preparation.getRehearsals())
            : new LogEntry.Commit(epoch, context.createOrigin(LogEntry.Origin.MANAGER)));
  }

  private void checkTimeout(Change change, Transition transition, String obstacle) {
    lastObstacleNs = getMonotonicNs();
    if (lastObstacleNs - stateStartNs > transition.timeoutUs() * 1000) {
      abort(
          change,
          "preparation timed out after " + transition.timeoutUs() / 1_000_000 + " s: " + obstacle);
    }
  }

  /**
   * The change is applied when every group of its scope has sealed the go and the activation tick.
   */
  private void checkActivation(Transition transition) {
    Observation observation = context.monitor().observe();
    Optional<Epoch> activated = Optional.empty();
    for (GroupPlan group : transition.groups()) {
      activated =
          observation.getMembers(group).values().stream()
              .filter(
                  member ->
                      member.epoch().number() == transition.epoch()
                          && member.sealedTick() >= member.epoch().activationTick())
              .map(GatewayReport.GroupStatus::epoch)
              .findFirst();
      if (activated.isEmpty()) {
        lastObstacleNs = getMonotonicNs();
        return;
      }
    }
    if (!isFirstNetwork() || isWarm(observation)) {
      long unixUs = context.environment().clock().getUnixUs();
      propose(new LogEntry.Apply(activated.orElseThrow(), unixUs));
    }
  }

  /**
   * Ticks flow from the activation on, with absent inputs, and workers lag while their code is
   * cold. An operator connects the substations once the network is applied, so that waits for them.
   */
  private boolean isWarm(Observation observation) {
    if (observation.workers().values().stream()
        .anyMatch(status -> status.laggingStreamIds().length > 0)) {
      lastObstacleNs = getMonotonicNs();
    }
    return getMonotonicNs() - lastObstacleNs >= WARM_UP_NS
        || getMonotonicNs() - stateStartNs >= FIRST_STRAGGLER_TIMEOUT_NS;
  }

  private boolean isFirstNetwork() {
    return context.getState().getDesired().deployment().getEpoch().number() == 0;
  }

  private void abort(Change change, String reason) {
    propose(
        new LogEntry.Abort(change.getId(), reason, context.createOrigin(LogEntry.Origin.MANAGER)));
  }

  private void propose(LogEntry entry) {
    nextProposalNs = getMonotonicNs() + PROPOSAL_RETRY_NS;
    context.propose(entry);
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}
