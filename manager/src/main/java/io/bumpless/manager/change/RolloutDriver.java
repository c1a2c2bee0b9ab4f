package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Rollout;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.Safeguard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the waves of rollouts, and ends them. It keeps no state, so a new leader simply continues.
 */
public final class RolloutDriver {
  /** Time for a defect in the last tick of a wait to be detected and reported. */
  private static final long DETECTION_TIME_MS = 2000;

  private final LeaderContext context;

  public RolloutDriver(LeaderContext context) {
    this.context = context;
  }

  /**
   * Proposes each step that is due.
   *
   * @param defectsByChange by change id, a defect that began within its automatic revert period
   */
  public void advance(Map<String, String> defectsByChange) {
    context
        .getState()
        .getRollouts()
        .getUnfinished()
        .forEach(rollout -> advanceRollout(rollout, defectsByChange));
  }

  private void advanceRollout(Rollout rollout, Map<String, String> defectsByChange) {
    ChangeQueue changes = context.getState().getChanges();
    List<Change> waves =
        IntStream.range(0, rollout.startedWaveCount())
            .mapToObj(rollout::getChangeId)
            .flatMap(id -> Stream.ofNullable(changes.find(id)))
            .toList();
    Optional<String> failure =
        waves.stream()
            .flatMap(wave -> findFailure(wave, defectsByChange.get(wave.getId())).stream())
            .findFirst();
    LogEntry.Origin origin = context.createOrigin(LogEntry.Origin.MANAGER);
    if (failure.isPresent()) {
      context.propose(
          new LogEntry.SetRolloutState(rollout.id(), RolloutState.FAILED, failure.get(), origin));
    } else if (rollout.state() == RolloutState.RUNNING
        && (waves.isEmpty() || hasWaitElapsed(waves.getLast(), rollout.waitMs()))) {
      if (rollout.startedWaveCount() == rollout.waves().size()) {
        context.propose(
            new LogEntry.SetRolloutState(rollout.id(), RolloutState.COMPLETED, "", origin));
      } else if (changes.hasCapacity(false)
          && !context.getState().getAdministration().isEnabled(Safeguard.FREEZE)) {
        context.propose(
            new LogEntry.StartWave(rollout.id(), rollout.startedWaveCount(), origin.unixUs()));
      }
    }
  }

  private Optional<String> findFailure(Change wave, @Nullable String defect) {
    if (wave.state().isFinal() && wave.state() != ChangeState.APPLIED) {
      return Optional.of("change " + wave.getId() + " was not applied: " + wave.result().reason());
    }
    return context.getState().getChanges().findReverts(wave.getId()).stream()
        .findFirst()
        .map(
            revert ->
                "change %s by %s reverts %s: %s"
                    .formatted(
                        revert.getId(),
                        revert.submission().origin().formatUser(),
                        wave.getId(),
                        revert.submission().comment()))
        .or(
            () ->
                Optional.ofNullable(defect)
                    .map(text -> "after change " + wave.getId() + ", " + text));
  }

  /**
   * Counts the ticks that the wave's groups have sealed, so no wrong clock shortens the wait. If
   * none of them is left, any group counts.
   */
  private boolean hasWaitElapsed(Change wave, long waitMs) {
    if (wave.state() != ChangeState.APPLIED) {
      return false;
    }
    DesiredState desired = context.getState().getDesired();
    long endTick =
        wave.result().epoch().activationTick()
            + desired.getTiming().countTicks(1000 * (waitMs + DETECTION_TIME_MS));
    Observation observation = context.monitor().observe();
    Predicate<GroupPlan> hasSealedEnd =
        group ->
            observation.getMembers(group).values().stream()
                .anyMatch(member -> member.sealedTick() >= endTick);
    List<GroupPlan> runningGroups =
        desired.deployment().groups().values().stream()
            .filter(group -> !group.revisions().getLast().substations().isEmpty())
            .toList();
    List<GroupPlan> waveGroups = selectWaveGroups(wave, runningGroups);
    return waveGroups.isEmpty()
        ? runningGroups.isEmpty() || runningGroups.stream().anyMatch(hasSealedEnd)
        : waveGroups.stream().allMatch(hasSealedEnd);
  }

  private static List<GroupPlan> selectWaveGroups(Change wave, List<GroupPlan> groups) {
    Set<String> regionNames = Set.copyOf(wave.regionNames());
    Change.Details details = wave.result().details();
    Set<String> substations = details == null ? Set.of() : Set.copyOf(details.substations());
    return groups.stream()
        .filter(
            group ->
                regionNames.contains(group.name())
                    || group.revisions().getLast().substations().stream()
                        .anyMatch(substation -> substations.contains(substation.name())))
        .toList();
  }
}
