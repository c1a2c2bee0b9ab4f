package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.health.GroupHealth;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Rollout;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ChangeState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the ticks for which the regions of watched changes have run, and logs their outages. It
 * counts sealed ticks, so no wrong clock shortens a period.
 */
public final class RunTimeTracker {
  /** A longer time between two observations of a running region is an outage. */
  private static final long MAX_GAP_US = 3_000_000;

  private final LeaderContext context;
  private final Deployment initialDeployment;
  private Map<String, Long> observedTicksByChange = new HashMap<>();

  /** The components downstream of a failing one, as of the last observation. */
  private Set<String> skippedNames = Set.of();

  public RunTimeTracker(LeaderContext context) {
    this.context = context;
    initialDeployment = context.getState().getDesired().deployment();
  }

  /**
   * Observes the changes within their automatic revert period, and the last wave of each rollout.
   */
  public void observeChanges() {
    ClusterState state = context.getState();
    Timing timing = state.getDesired().getTiming();
    Observation observation = context.monitor().observe();
    skippedNames = findSkippedNames(observation);
    Map<String, Long> ticksByChange = new HashMap<>();
    // An outage after the period would move later defects back into it.
    BiConsumer<Change, Long> observeWithinPeriod =
        (change, periodMs) -> {
          String id = change.getId();
          boolean isWatched =
              periodMs > 0 && countRunTicks(change) < timing.countTicks(1000 * periodMs);
          ticksByChange.computeIfAbsent(
              id,
              _ -> isWatched ? observeChange(change, observation) : observedTicksByChange.get(id));
        };
    for (Rollout rollout : state.getRollouts().getUnfinished()) {
      Change wave = state.getChanges().find(rollout.getChangeId(rollout.startedWaveCount() - 1));
      if (wave != null && wave.state() == ChangeState.APPLIED) {
        observeWithinPeriod.accept(
            wave,
            Math.max(
                wave.submission().autoRevertMs(),
                rollout.waitMs() + RolloutDriver.DETECTION_TIME_MS));
      }
    }
    for (Change change : state.getChanges().getRevertible()) {
      observeWithinPeriod.accept(change, change.submission().autoRevertMs());
    }
    observedTicksByChange = ticksByChange;
  }

  long countRunTicks(Change applied) {
    return applied.result().countRunTicks(getKnownTick(applied));
  }

  /**
   * Returns the tick up to which this leader has seen the regions of {@code change} run, if any.
   */
  private @Nullable Long observeChange(Change change, Observation observation) {
    Long observedTick = observedTicksByChange.get(change.getId());
    OptionalLong sealedTick = findSealedTick(change, observation);
    long knownTick = getKnownTick(change);
    if (sealedTick.isEmpty()) {
      return observedTick;
    }
    // The last cut, from which a new leader starts, is older also without an outage.
    long maxGapUs =
        MAX_GAP_US
            + (observedTick == null
                ? 2000 * context.settings().checkpointInterval().toMillis()
                : 0);
    if (sealedTick.getAsLong() - knownTick
        <= context.getState().getDesired().getTiming().countTicks(maxGapUs)) {
      // While cycles fail, the gap grows and is logged, so the defect that follows is still in the
      // period.
      boolean isFailing =
          change.selectGroups(context.getState().getDesired().deployment()).stream()
              .anyMatch(group -> failsEveryCycle(group, observation));
      if (isFailing || editsSkippedComponent(change)) {
        return observedTick;
      }
      return Math.max(knownTick, sealedTick.getAsLong());
    }
    context.propose(new LogEntry.RecordOutage(change.getId(), knownTick, sealedTick.getAsLong()));
    return knownTick;
  }

  private long getKnownTick(Change change) {
    Long observedTick = observedTicksByChange.get(change.getId());
    long tick =
        observedTick != null
            ? observedTick
            : change.selectGroups(initialDeployment).stream()
                .mapToLong(GroupPlan::cutTick)
                .min()
                .orElseGet(this::findNewestInitialCutTick);
    return Math.max(
        tick, Math.max(change.result().epoch().activationTick(), change.result().outageEndTick()));
  }

  private long findNewestInitialCutTick() {
    return initialDeployment.groups().values().stream()
        .mapToLong(GroupPlan::cutTick)
        .max()
        .orElse(0);
  }

  /**
   * Returns nothing while a group of {@code change} is stalled. If none is left, any group counts.
   */
  private OptionalLong findSealedTick(Change change, Observation observation) {
    Deployment deployment = context.getState().getDesired().deployment();
    ToLongFunction<GroupPlan> sealedTick =
        group ->
            observation.getMembers(group).values().stream()
                .mapToLong(GatewayReport.GroupStatus::sealedTick)
                .max()
                .orElse(0);
    List<GroupPlan> groups = change.selectGroups(deployment);
    if (groups.isEmpty()) {
      return deployment.groups().values().stream().mapToLong(sealedTick).max();
    }
    return groups.stream().anyMatch(group -> GroupHealth.isStalled(group, observation))
        ? OptionalLong.empty()
        : groups.stream().mapToLong(sealedTick).min();
  }

  /** The steps after a failed one are skipped, so they show no defect. */
  private static boolean failsEveryCycle(GroupPlan group, Observation observation) {
    List<GatewayReport.RecentCycles> reports =
        observation.getMembers(group).values().stream()
            .map(member -> member.cycles().recent())
            .toList();
    return reports.stream().allMatch(recent -> recent.onTimeCount() == 0)
        && reports.stream().anyMatch(recent -> recent.failedCount() > 0);
  }

  private Set<String> findSkippedNames(Observation observation) {
    Deployment deployment = context.getState().getDesired().deployment();
    List<String> failingNames =
        new DefectDetector(deployment, observation)
            .findSustainedFailures().stream().map(defect -> defect.component().name()).toList();
    if (failingNames.isEmpty()) {
      return Set.of();
    }
    Set<String> names =
        new HashSet<>(new NetworkGraph(deployment.network()).findDownstream(failingNames));
    failingNames.forEach(names::remove);
    return names;
  }

  private boolean editsSkippedComponent(Change change) {
    Change.Details details = change.result().details();
    return details != null
        && details.diff().components().stream()
            .anyMatch(edit -> skippedNames.contains(edit.name()) && edit.changesDefinition());
  }
}
