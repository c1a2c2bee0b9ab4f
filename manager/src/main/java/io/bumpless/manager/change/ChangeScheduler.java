package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.api.ChangeState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ChangeDriver} for each unfinished change that waits for no other. */
public final class ChangeScheduler {
  private final LeaderContext context;
  private final PlanningService planning;

  private final CommitQueue commits;
  private final EpochThrottle throttle = new EpochThrottle();

  private Map<String, ChangeDriver> driversById = new LinkedHashMap<>();
  private List<ActivationBatch> batches = List.of();
  private List<ActivationBatch> requestedBatches = List.of();
  private boolean isYielding;

  public ChangeScheduler(LeaderContext context, PlanningService planning) {
    this.context = context;
    this.planning = planning;
    commits = new CommitQueue(context, planning);
  }

  /**
   * Proposes each step that is due.
   *
   * @param isMaintenanceWaiting a single change goes on all the same, because it may be the remedy
   * @param layout the newest that has been built, if any.
   */
  public void advance(@Nullable Layout layout, boolean isMaintenanceWaiting) {
    ClusterState state = context.getState();
    isYielding = isMaintenanceWaiting && state.getChanges().getUnfinished().size() > 1;
    batches = ActivationBatch.createAll(state.getCommittedTransitions());
    if (!selectReadyBatches().equals(requestedBatches)) {
      requestActivations();
    }
    Map<String, ChangeDriver> drivers = new LinkedHashMap<>();
    for (Change change : state.getChanges().getUnfinished()) {
      if (change.state() != ChangeState.QUEUED
          || state.getAdministration().isFrozenFor(change)
          || state.getOrder().findBlocker(change) == null) {
        ChangeDriver driver = driversById.get(change.getId());
        drivers.put(
            change.getId(), driver != null && driver.isFor(change) ? driver : createDriver(change));
      }
    }
    driversById = drivers;
    context.waitReasonsByQueuedChange().keySet().retainAll(drivers.keySet());
    drivers.values().forEach(driver -> driver.advance(layout));
  }

  /** Asks for the activation of the committed changes. */
  public void requestActivations() {
    batches = ActivationBatch.createAll(context.getState().getCommittedTransitions());
    requestedBatches = selectReadyBatches();
    Deployment deployment = context.getState().getDesired().deployment();
    for (ActivationBatch batch : requestedBatches) {
      GatewayCommand.Activate request =
          batch.createRequest(batch.findMinimumTick(deployment, context.monitor()::observe));
      for (String gateway : batch.getDecidingGroup(deployment).gateways()) {
        context.environment().transport().send(gateway, request);
      }
    }
  }

  /** Commits the held change {@code changeId} for {@code user}. */
  public void proposeApproval(String changeId, String user) {
    Transition transition =
        requireNonNull(context.getState().getDesired().findTransition(changeId));
    LogEntry approval = new LogEntry.Approve(changeId, context.createOrigin(user));
    if (transition.isDeferred()) {
      context.propose(approval);
    } else {
      commits.addCommit(transition, approval);
    }
  }

  EpochThrottle getThrottle() {
    return throttle;
  }

  CommitQueue getCommits() {
    return commits;
  }

  /** Returns true if {@code change} must not be placed or committed now. A revert always may. */
  boolean isSuspended(Change change) {
    return isYielding && !change.isRevert();
  }

  /** Returns the batch that {@code transition} is the first of, if any. */
  Optional<ActivationBatch> findBatch(Transition transition) {
    return batches.stream()
        .filter(batch -> batch.transitions().getFirst().epoch() == transition.epoch())
        .findFirst();
  }

  /** Placement allocates identifiers and counts all other transitions, so one runs at a time. */
  boolean isPlacing() {
    return driversById.values().stream()
        .anyMatch(driver -> driver instanceof PlanningDriver planner && planner.isPlacing());
  }

  /**
   * Returns the driver of a change ahead of {@code driver}'s that {@code planned} must wait for.
   */
  @Nullable PlanningDriver findReservation(PlanningDriver driver, Transition planned) {
    for (ChangeDriver other : driversById.values()) {
      if (other.equals(driver)) {
        break;
      }
      if (other instanceof PlanningDriver earlier && earlier.reservesRegionsOf(planned)) {
        return earlier;
      }
    }
    return null;
  }

  /** Returns the drivers of the changes that cannot be committed before {@code transition}. */
  List<PreparationDriver> listSuccessors(Transition transition) {
    return context.getState().getDesired().listSuccessors(transition).stream()
        .map(successor -> driversById.get(successor.changeId()))
        .filter(PreparationDriver.class::isInstance)
        .map(PreparationDriver.class::cast)
        .toList();
  }

  boolean isCurrent(ChangeDriver driver) {
    return driversById.containsValue(driver);
  }

  private List<ActivationBatch> selectReadyBatches() {
    return batches.stream()
        .flatMap(batch -> batch.selectPrefix(this::mayActivate).stream())
        .toList();
  }

  private boolean mayActivate(Transition transition) {
    return context
        .getState()
        .getSignals()
        .getBarriers()
        .findBarrier(transition.changeId())
        .map(barrier -> InitialValueDelivery.isComplete(transition, barrier, context.monitor()))
        .orElse(true);
  }

  private ChangeDriver createDriver(Change change) {
    return change.state() == ChangeState.QUEUED
        ? new PlanningDriver(context, planning, this, change)
        : change.isCommitted()
            ? new ActivationDriver(context, this, change)
            : new PreparationDriver(context, this, change);
  }
}
