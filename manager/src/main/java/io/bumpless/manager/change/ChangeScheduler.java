package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.planning.ChangeValidator;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.api.ChangeState;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ChangeDriver} for each unfinished change that waits for no other. */
public final class ChangeScheduler {
  private final LeaderContext context;
  private final PlanningService planning;

  /** Transitions whose commit this leader has proposed. It may take effect at any time. */
  private final Set<Long> committingEpochs = new HashSet<>();

  private Map<String, ChangeDriver> driversById = new LinkedHashMap<>();
  private List<ActivationBatch> batches = List.of();

  public ChangeScheduler(LeaderContext context, PlanningService planning) {
    this.context = context;
    this.planning = planning;
  }

  /**
   * Proposes each step that is due. {@code layout} is that of the current desired state, or null
   * while that is being built.
   */
  public void advance(@Nullable Layout layout) {
    ClusterState state = context.getState();
    if (!ActivationBatch.createAll(state.getCommittedTransitions()).equals(batches)) {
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
    long minimumTick = context.getState().getDesired().deployment().getEpoch().activationTick() + 1;
    for (ActivationBatch batch : batches) {
      GatewayCommand.Activate request = batch.createRequest(minimumTick);
      for (String gateway : batch.getDecidingGroup().gateways()) {
        context.environment().transport().send(gateway, request);
      }
    }
  }

  /**
   * Commits the prepared change {@code changeId}, or rolls it back if it is invalid together with
   * changes of other regions that were committed first.
   */
  public void proposeCommit(String changeId, String user, List<String> warnings) {
    DesiredState desired = context.getState().getDesired();
    Transition transition = requireNonNull(desired.findTransition(changeId));
    context
        .getState()
        .getCommittedTransitions()
        .forEach(other -> committingEpochs.add(other.epoch()));
    committingEpochs.retainAll(desired.transitions().stream().map(Transition::epoch).toList());
    List<String> errors =
        committingEpochs.add(transition.epoch()) ? validateCommits(transition) : List.of();
    if (errors.isEmpty()) {
      context.propose(
          new LogEntry.Commit(transition.epoch(), context.createOrigin(user), warnings));
    } else {
      committingEpochs.remove(transition.epoch());
      context.propose(
          new LogEntry.Abort(
              changeId,
              "after a concurrent change of another region, " + errors.getFirst(),
              context.createOrigin(LogEntry.Origin.MANAGER)));
    }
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

  boolean isCurrent(ChangeDriver driver) {
    return driversById.containsValue(driver);
  }

  private ChangeDriver createDriver(Change change) {
    return change.state() == ChangeState.QUEUED
        ? new PlanningDriver(context, planning, this, change)
        : change.isCommitted()
            ? new ActivationDriver(context, this, change)
            : new PreparationDriver(context, this, change);
  }

  private List<String> validateCommits(Transition added) {
    ClusterState state = context.getState();
    Deployment deployment = state.getDesired().deployment();
    if (committingEpochs.size() == 1 && added.baseEpoch() == deployment.getEpoch().number()) {
      return List.of();
    }
    for (Transition transition : state.getDesired().transitions()) {
      if (committingEpochs.contains(transition.epoch())) {
        Change change = requireNonNull(state.getChanges().find(transition.changeId()));
        deployment =
            deployment.merge(
                transition,
                Epoch.NOT_ACTIVATED,
                requireNonNull(state.resolveNetwork(change, deployment.network())));
      }
    }
    return ChangeValidator.validateMerged(deployment);
  }
}
