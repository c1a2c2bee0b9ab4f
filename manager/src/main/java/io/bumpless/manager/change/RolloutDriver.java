package io.bumpless.manager.change;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Rollout;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.Safeguard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the waves of rollouts, and ends them. It keeps no state, so a new leader simply continues.
 */
public final class RolloutDriver {
  /** Time for a defect in the last tick of a wait to be detected and reported. */
  static final long DETECTION_TIME_MS = 2000;

  private final LeaderContext context;
  private final RunTimeTracker runTimes;

  public RolloutDriver(LeaderContext context, RunTimeTracker runTimes) {
    this.runTimes = runTimes;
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

  private boolean hasWaitElapsed(Change wave, long waitMs) {
    Network network = context.getState().getDesired().deployment().network();
    return wave.state() == ChangeState.APPLIED
        && (network.substations().isEmpty()
            || runTimes.countRunTicks(wave)
                >= network.timing().countTicks(1000 * (waitMs + DETECTION_TIME_MS)));
  }
}
