package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records a committed change as applied, together with the later ones of its activation tick. */
final class ActivationDriver extends ChangeDriver {
  /** How long the first network must run without a lagging replica before it is applied. */
  private static final long WARM_UP_NS = 2_000_000_000L;

  private long lastBlockedNs;

  ActivationDriver(LeaderContext context, ChangeScheduler scheduler, Change change) {
    super(context, scheduler, change);
    lastBlockedNs = stateStartNs;
  }

  @Override
  void takeNextStep(@Nullable Layout layout) {
    ActivationBatch batch = scheduler.findBatch(getTransition()).orElse(null);
    if (batch == null) {
      return;
    }
    Observation observation = context.monitor().observe();
    Deployment deployment = context.getState().getDesired().deployment();
    List<Epoch> epochs = batch.listActivatedEpochs(deployment, observation);
    if (epochs.isEmpty()) {
      lastBlockedNs = getMonotonicNs();
    } else if (!isFirstNetwork() || isWarm(observation)) {
      List<String> failingNames =
          batch.transitions().stream().anyMatch(this::isWatched)
              ? new DefectDetector(deployment, observation)
                  .findNamesFailingBefore(epochs.getLast().activationTick())
              : List.of();
      propose(
          new LogEntry.Apply(
              epochs.getLast(),
              context.environment().clock().getUnixUs(),
              failingNames,
              epochs.stream().limit(epochs.size() - 1).map(Epoch::number).toList()));
    }
  }

  private boolean isWatched(Transition transition) {
    Change batched = requireNonNull(context.getState().getChanges().find(transition.changeId()));
    return batched.submission().autoRevertMs() != 0;
  }

  /**
   * Ticks flow from the activation on, with absent inputs, and workers lag while their code is
   * cold. An operator connects the substations once the network is applied, so that waits for them.
   */
  private boolean isWarm(Observation observation) {
    if (observation.workers().values().stream()
        .anyMatch(status -> status.replicas().laggingStreamIds().length > 0)) {
      lastBlockedNs = getMonotonicNs();
    }
    return getMonotonicNs() - lastBlockedNs >= WARM_UP_NS
        || getMonotonicNs() - stateStartNs >= FIRST_NETWORK_TIMEOUT_NS;
  }
}
