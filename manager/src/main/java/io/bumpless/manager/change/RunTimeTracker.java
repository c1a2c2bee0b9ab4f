package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.health.GroupHealth;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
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

  /** The components that cannot show a defect, or null until this observation needs them. */
  private @Nullable Set<String> skippedNames;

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
    skippedNames = null;
    Map<String, Long> ticksByChange = new HashMap<>();
    // An outage after the period would move later defects back into it.
    BiConsumer<Change, Long> observeWithinPeriod =
        (change, periodMs) -> {
          String id = change.getId();
          long periodTicks = timing.countTicks(1000 * periodMs);
          boolean isWatched = periodMs > 0 && countRunTicks(change) < periodTicks;
          ticksByChange.computeIfAbsent(
              id,
              _ -> {
                logProgress(change, periodTicks);
                return isWatched
                    ? observeChange(change, observation)
                    : observedTicksByChange.get(id);
              });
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
    boolean isFailing =
        change.selectGroups(context.getState().getDesired().deployment()).stream()
                .anyMatch(group -> failsEveryCycle(group, observation))
            || editsSkippedComponent(change, observation);
    // The last cut, from which a new leader starts, is older also without an outage.
    long maxGapUs = MAX_GAP_US + (observedTick == null ? getMaxCutAgeUs() : 0);
    if (change.result().hasOpenOutage()) {
      knownTick = change.result().outageEndTick();
      if (isFailing) {
        return knownTick;
      }
    } else if (sealedTick.getAsLong() - knownTick
        <= context.getState().getDesired().getTiming().countTicks(maxGapUs)) {
      // While cycles fail, the gap grows and is logged, so the defect that follows is still in the
      // period.
      if (isFailing) {
        return observedTick;
      }
      return Math.max(knownTick, sealedTick.getAsLong());
    }
    context.propose(
        new LogEntry.RecordOutage(change.getId(), knownTick, sealedTick.getAsLong(), isFailing));
    return knownTick;
  }

  /**
   * Logs the observed tick when the period ends, and while no cut follows it. A new leader would
   * otherwise count the time since the last cut as an outage.
   */
  private void logProgress(Change change, long periodTicks) {
    Long observedTick = observedTicksByChange.get(change.getId());
    Change.Result result = change.result();
    if (observedTick == null || result.countRunTicks(result.outageEndTick()) >= periodTicks) {
      return;
    }
    DesiredState desired = context.getState().getDesired();
    if (result.countRunTicks(observedTick) >= periodTicks
        || observedTick - getLoggedTick(change, change.findCutTick(desired.deployment()).orElse(0))
            > desired.getTiming().countTicks(getMaxCutAgeUs())) {
      context.propose(new LogEntry.RecordOutage(change.getId(), observedTick, observedTick, false));
    }
  }

  private long getMaxCutAgeUs() {
    return 2000 * context.settings().checkpointInterval().toMillis();
  }

  private long getKnownTick(Change change) {
    Long observedTick = observedTicksByChange.get(change.getId());
    return getLoggedTick(
        change,
        observedTick != null ? observedTick : change.findCutTick(initialDeployment).orElse(0));
  }

  /** Returns the later of {@code tick} and the last tick that the log has for {@code change}. */
  private static long getLoggedTick(Change change, long tick) {
    return Math.max(
        tick, Math.max(change.result().epoch().activationTick(), change.result().outageEndTick()));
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
    DefectDetector detector = new DefectDetector(deployment, observation);
    List<String> failingNames =
        detector.findSustainedFailures().stream().map(defect -> defect.component().name()).toList();
    List<String> stoppedNames = detector.findStoppedNames();
    if (failingNames.isEmpty() && stoppedNames.isEmpty()) {
      return Set.of();
    }
    NetworkGraph graph = new NetworkGraph(deployment.network());
    Set<String> names = new HashSet<>(graph.findDownstream(failingNames));
    failingNames.forEach(names::remove);
    names.addAll(graph.findDownstream(stoppedNames));
    return names;
  }

  private boolean editsSkippedComponent(Change change, Observation observation) {
    Set<String> names = skippedNames == null ? findSkippedNames(observation) : skippedNames;
    skippedNames = names;
    Change.Details details = change.result().details();
    return details != null
        && details.diff().components().stream()
            .anyMatch(edit -> names.contains(edit.name()) && edit.changesDefinition());
  }
}
