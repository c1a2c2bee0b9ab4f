package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Plan;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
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

  private final LeaderContext context;
  private final PlanningService planning;
  private @Nullable Change observedHead;
  private long stateStartNs;
  private long nextProposalNs;
  private boolean isPlanning;

  public ChangeDriver(LeaderContext context, PlanningService planning) {
    this.context = context;
    this.planning = planning;
  }

  /** Proposes the next step if it is due. {@code layout} is that of the current desired state. */
  @SuppressWarnings(
      "ReferenceEquality") // The queue replaces the record of a change with each step.
  public void advance(Layout layout) {
    Change head = context.getState().getChanges().getHead();
    if (head != observedHead) {
      observedHead = head;
      stateStartNs = getMonotonicNs();
      nextProposalNs = 0;
      requestActivation();
    }
    if (head == null || getMonotonicNs() < nextProposalNs) {
      return;
    }
    switch (head.state()) {
      case QUEUED -> startPlanning(head);
      case PREPARING -> checkPreparation(head, layout);
      case COMMITTED -> checkActivation(requireNonNull(layout.getDesired().transition()));
      case HELD, APPLIED, REFUSED, ROLLED_BACK -> {}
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
    if (isPlanning) {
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
      isPlanning = true;
      planning.plan(change.getId(), network, plan -> finishPlanning(change, plan));
    }
  }

  private void finishPlanning(Change change, Plan plan) {
    isPlanning = false;
    List<String> refusals = plan.report().refusals();
    if (plan.transition() != null) {
      propose(new LogEntry.Prepare(plan.transition()));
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
    Optional<String> obstacle = preparation.findObstacle();
    if (failure.isPresent()) {
      abort(change, failure.get());
    } else if (obstacle.isEmpty()) {
      boolean isHeld = change.request() != null && change.request().hold();
      propose(
          isHeld
              ? new LogEntry.Hold(transition.epoch(), preparation.getRehearsals())
              : new LogEntry.Commit(transition.epoch(), context.createOrigin("")));
    } else if (getMonotonicNs() - stateStartNs > transition.timeoutUs() * 1000) {
      abort(
          change,
          "preparation timed out after "
              + transition.timeoutUs() / 1_000_000
              + " s: "
              + obstacle.get());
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
        return;
      }
    }
    propose(new LogEntry.Apply(activated.orElseThrow(), context.environment().clock().getUnixUs()));
  }

  private void abort(Change change, String reason) {
    propose(new LogEntry.Abort(change.getId(), reason, context.createOrigin("")));
  }

  private void propose(LogEntry entry) {
    nextProposalNs = getMonotonicNs() + PROPOSAL_RETRY_NS;
    context.propose(entry);
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}
