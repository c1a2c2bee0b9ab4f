package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change that is applied in waves of regions.
 *
 * @param edits a request with a base for all waves together; null once the rollout has ended
 * @param contentSha256 identifies the request, so that it can be repeated
 */
public record Rollout(
    String id,
    LogEntry.Origin origin,
    String comment,
    String contentSha256,
    @Nullable ChangeRequest edits,
    long waitMs,
    List<Wave> waves,
    int startedWaveCount,
    RolloutState state,
    String reason,
    @Since(3) @Nullable RequestDigest digest) {
  /** The regions of one wave, and the components and substations that it edits. */
  public record Wave(List<String> regionNames, List<String> entryNames) {}

  public String getChangeId(int waveIndex) {
    return id + "-wave-" + (waveIndex + 1);
  }

  public RolloutStatus createStatus(ChangeQueue changes) {
    List<RolloutStatus.Wave> statuses = new ArrayList<>();
    for (int index = 0; index < waves.size(); index++) {
      String changeId = getChangeId(index);
      Change change = index < startedWaveCount ? changes.find(changeId) : null;
      statuses.add(
          new RolloutStatus.Wave(
              changeId,
              waves.get(index).regionNames(),
              change == null ? null : change.state(),
              changes.findEffectiveRevert(changeId).isPresent()));
    }
    return new RolloutStatus(
        id, state, origin.user(), origin.unixUs(), comment, reason, waitMs, statuses);
  }

  ChangeRequest createNextWave() {
    ChangeRequest all = requireNonNull(edits);
    NetworkDiff wave =
        NetworkDiff.compute(requireNonNull(all.base()), all.network())
            .selectEntries(Set.copyOf(waves.get(startedWaveCount).entryNames()));
    return new ChangeRequest(
            getChangeId(startedWaveCount),
            wave.createNewEntries(),
            null,
            all.hold(),
            comment,
            all.importedStates(),
            all.saveState(),
            wave.createOldEntries(),
            all.allowsUnproven(),
            Math.max(waitMs, all.autoRevertMs()))
        .withDeletableComponents(all.deletableComponents())
        .withInputLoss(all.allowsInputLoss());
  }

  Rollout withNextWaveStarted() {
    return new Rollout(
        id,
        origin,
        comment,
        contentSha256,
        edits,
        waitMs,
        waves,
        startedWaveCount + 1,
        state,
        reason,
        digest);
  }

  Rollout withState(RolloutState newState, String newReason) {
    return new Rollout(
        id,
        origin,
        comment,
        contentSha256,
        newState.isFinal() ? null : edits,
        waitMs,
        newState.isFinal()
            ? waves.stream().map(wave -> new Wave(wave.regionNames(), List.of())).toList()
            : waves,
        startedWaveCount,
        newState,
        newReason,
        digest);
  }
}
