package io.bumpless.manager.state;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutState;
import java.util.Locale;

/** Applies the log entries that advance, pause or end a rollout. */
record RolloutWaves(ClusterState state, ChangeSubmissions submissions, ChangeLifecycle lifecycle) {
  void startWave(long index, LogEntry.StartWave wave) {
    Rollouts rollouts = state.getRollouts();
    Rollout rollout = rollouts.find(wave.rolloutId());
    if (rollout == null
        || rollout.state() != RolloutState.RUNNING
        || rollout.startedWaveCount() != wave.waveIndex()
        || !state.getChanges().hasCapacity(false)) {
      return;
    }
    ChangeRequest request = rollout.createNextWave();
    if (state.getChanges().find(request.id()) != null) {
      rollouts.update(
          rollout.withState(RolloutState.FAILED, "another change has the id " + request.id()));
    } else {
      submissions.submitRequest(
          index, request, new Origin(rollout.origin().user(), wave.unixUs()), rollout.id());
      rollouts.update(rollout.withNextWaveStarted());
    }
  }

  void setRolloutState(long index, LogEntry.SetRolloutState update) {
    Rollout rollout = state.getRollouts().find(update.rolloutId());
    if (rollout == null || rollout.state().isFinal() || rollout.state() == update.state()) {
      return;
    }
    state.getRollouts().update(rollout.withState(update.state(), update.reason()));
    String description =
        "rollout " + rollout.id() + " " + update.state().name().toLowerCase(Locale.ROOT);
    state.getAdministration().addAction(update.origin(), description, update.reason());
    if (update.state().isFinal() && rollout.startedWaveCount() > 0) {
      lifecycle.abortChange(
          index,
          new LogEntry.Abort(
              rollout.getChangeId(rollout.startedWaveCount() - 1), description, update.origin()));
    }
  }
}
