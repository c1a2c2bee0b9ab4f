package io.bumpless.protocol.api;

import io.bumpless.model.ShadowReport;
import java.util.List;

/**
 * The progress and audit record of a change. Times are Unix microseconds. A number is 0, and a text
 * is empty, until it is known.
 *
 * @param sequence the position in submission order, from 1
 * @param decidedBy who committed or cancelled the change
 * @param reason why the change was refused or rolled back, or what it waits for
 * @param substations those whose epoch tag advances; empty in lists of changes
 * @param regions those of its scope, once it is planned
 * @param revertedId the change that this one reverts
 * @param rolloutId the rollout of which this change is a wave
 * @param autoRevertMs for how long after its activation a defect reverts the change
 * @param warnings those of its plan, with the state that it deletes or replaces
 * @param revertedBy the applied revert that undoes this change
 */
public record ChangeStatus(
    String id,
    long sequence,
    ChangeState state,
    String submittedBy,
    String decidedBy,
    String comment,
    String reason,
    long submittedUs,
    long committedUs,
    long finishedUs,
    long epoch,
    long activationTick,
    List<String> artifactSha256s,
    List<String> substations,
    List<Transfer> transfers,
    List<Rehearsal> rehearsals,
    List<String> regions,
    String revertedId,
    String rolloutId,
    long autoRevertMs,
    List<ShadowRun> shadowRuns,
    List<String> warnings,
    String revertedBy) {

  public ChangeStatus withShadowRuns(List<ShadowRun> runs) {
    return new ChangeStatus(
        id,
        sequence,
        state,
        submittedBy,
        decidedBy,
        comment,
        reason,
        submittedUs,
        committedUs,
        finishedUs,
        epoch,
        activationTick,
        artifactSha256s,
        substations,
        transfers,
        rehearsals,
        regions,
        revertedId,
        rolloutId,
        autoRevertMs,
        runs,
        warnings,
        revertedBy);
  }

  /** The shadow run of a held change in one region; {@code worker} is empty if it has none. */
  public record ShadowRun(String region, String worker, ShadowReport report) {}

  /** A state copy or migration in progress on {@code node}. */
  public record Transfer(
      String component, String node, boolean isMigration, long completedBytes, long totalBytes) {}

  /** A passed rehearsal, and in how many steps its output differed from the running version's. */
  public record Rehearsal(
      String component, int stepCount, int differingStepCount, long stepTimeNs) {}
}
