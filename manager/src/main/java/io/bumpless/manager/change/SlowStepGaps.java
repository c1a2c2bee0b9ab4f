package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The ticks at which the slow components whose rate a change edits have no step running. The first
 * step of the new rate needs their state, and a cycle may wait for that step.
 */
final class SlowStepGaps {
  /** Covers the age of a gateway's status, and the lead that gateways give an activation. */
  private static final long LEAD_US = 750_000;

  /** A committed change holds up its region's other changes, so it waits no longer for a gap. */
  private static final long MAX_COMMITTED_WAIT_US = 1_000_000;

  /** A step shares its core, so it can last this many times as long as its CPU time. */
  private static final int SLOWDOWN_FACTOR = 3;

  /** Steps that leave no common gap are given up after this many delays. */
  private static final int MAX_DELAY_COUNT = 4;

  private final Timing timing;
  private final List<ComponentDefinition> runningDefinitions = new ArrayList<>();

  SlowStepGaps(Deployment deployment, List<Transition> transitions) {
    timing = deployment.network().timing();
    for (Transition transition : transitions) {
      for (Transition.Edit edit : transition.edits()) {
        DeployedComponent running = deployment.components().get(edit.streamId());
        if (running != null
            && running.spec().hasLongPeriod()
            && !running.spec().definition().rate().equals(edit.spec().definition().rate())) {
          runningDefinitions.add(running.spec().definition());
        }
      }
    }
  }

  boolean isEmpty() {
    return runningDefinitions.isEmpty();
  }

  /** Returns why a commit now would have to wait for long, if it would. */
  Optional<String> findCommitDelay(Observation observation, GroupPlan group) {
    long gapTick = findGapTick(observation, group);
    return gapTick
            > findReachableTick(observation, group) + timing.countTicks(MAX_COMMITTED_WAIT_US)
        ? Optional.of(
            "a step of %s may run until tick %d, and its new rate needs that step's state"
                .formatted(runningDefinitions.getFirst().name(), gapTick))
        : Optional.empty();
  }

  /** Returns the first such tick that an activation in {@code group} can reach, or 0. */
  long findGapTick(Observation observation, GroupPlan group) {
    long tick = findReachableTick(observation, group);
    for (int count = 0; count <= MAX_DELAY_COUNT; count++) {
      long previousTick = tick;
      for (ComponentDefinition definition : runningDefinitions) {
        tick = Math.max(tick, findStepEndTick(definition, tick));
      }
      if (tick == previousTick) {
        return tick;
      }
    }
    return 0;
  }

  private long findReachableTick(Observation observation, GroupPlan group) {
    return timing.countTicks(LEAD_US)
        + observation.getMembers(group).values().stream()
            .mapToLong(GatewayReport.GroupStatus::sealedTick)
            .max()
            .orElse(0);
  }

  /** Returns the tick by which the last step before {@code tick} has ended. */
  private long findStepEndTick(ComponentDefinition definition, long tick) {
    StepRate rate = definition.rate();
    long stepTicks = timing.countTicks(timing.deadlineUs() + SLOWDOWN_FACTOR * definition.wcetUs());
    return rate.findReleaseTick(tick)
        - rate.periodTicks()
        + Math.min(stepTicks, rate.latencyTicks());
  }
}
