package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks for the activation of a committed change, and records it as applied. */
final class ActivationDriver extends ChangeDriver {
  /** How long the first network must run without a lagging replica before it is applied. */
  private static final long WARM_UP_NS = 2_000_000_000L;

  private boolean hasRequestedActivation;
  private long lastBlockedNs;

  ActivationDriver(LeaderContext context, ChangeScheduler scheduler, Change change) {
    super(context, scheduler, change);
    lastBlockedNs = stateStartNs;
  }

  /**
   * The change is applied when every group of its scope has sealed the go and the activation tick.
   */
  @Override
  void takeNextStep(@Nullable Layout layout) {
    Transition transition = getTransition();
    if (!hasRequestedActivation) {
      hasRequestedActivation = true;
      scheduler.requestActivation(transition);
    }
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
        lastBlockedNs = getMonotonicNs();
        return;
      }
    }
    if (!isFirstNetwork() || isWarm(observation)) {
      long unixUs = context.environment().clock().getUnixUs();
      Epoch epoch = activated.orElseThrow();
      List<String> failingNames =
          change.submission().autoRevertMs() == 0
              ? List.of()
              : new DefectDetector(context.getState().getDesired().deployment(), observation)
                  .findNamesFailingBefore(epoch.activationTick());
      propose(new LogEntry.Apply(epoch, unixUs, failingNames));
    }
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
