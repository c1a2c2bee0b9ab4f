package io.bumpless.manager.state;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change, from its submission on. Once finished, it is the audit record.
 *
 * @param request null for a revert, and once the change has finished
 * @param decision who committed or aborted the change
 * @param regionNames the regions of its scope, once it is planned
 * @param warnings those of its plan and its commit
 */
public record Change(
    Submission submission,
    @Nullable ChangeRequest request,
    ChangeState state,
    Origin decision,
    Result result,
    @Since(2) List<String> regionNames,
    @Since(3) List<String> warnings) {

  /** What a revert does with the state of the reverted components. */
  public enum StateMode {
    KEEP,
    RESET,
    RESTORE
  }

  /**
   * What never changes. {@code revertedId} is empty unless the change is a revert, and {@code
   * contentSha256} is empty if it is. {@code rolloutId} is empty unless it is a wave.
   *
   * @param logVersion that of a revert's {@link LogEntry.Revert}
   * @param restoredNames the components whose state a revert restores
   * @param selectedNames those of a revert's {@link LogEntry.Revert}
   * @param overtakingWarnings they name the edits that reverts have removed from the request
   */
  public record Submission(
      String id,
      long sequence,
      Origin origin,
      String comment,
      String revertedId,
      StateMode stateMode,
      List<String> artifactSha256s,
      String contentSha256,
      @Since(2) String rolloutId,
      @Since(2) long autoRevertMs,
      @Since(3) int logVersion,
      @Since(3) List<String> restoredNames,
      @Since(3) @Nullable RequestDigest digest,
      @Since(3) List<String> selectedNames,
      @Since(4) List<String> overtakingWarnings) {

    private Submission withArtifactsAndWarnings(List<String> newSha256s, List<String> newWarnings) {
      return new Submission(
          id,
          sequence,
          origin,
          comment,
          revertedId,
          stateMode,
          newSha256s,
          contentSha256,
          rolloutId,
          autoRevertMs,
          logVersion,
          restoredNames,
          digest,
          selectedNames,
          newWarnings);
    }
  }

  /**
   * How the change ended. {@code details} are kept for the latest applied changes only.
   *
   * @param outageTickCount the ticks before {@code outageEndTick} that do not count towards its
   *     automatic revert period
   * @param outageEndTick at least the activation tick; 0 if an earlier release applied the change,
   *     and no outage followed
   * @param hasOpenOutage true if the ticks from {@code outageEndTick} on do not count either
   * @param disputedRegion the region for whose dispute the change has waited until its timeout
   */
  public record Result(
      long finishedUs,
      Epoch epoch,
      String reason,
      @Nullable Details details,
      @Since(3) long outageTickCount,
      @Since(3) long outageEndTick,
      @Since(3) boolean hasOpenOutage,
      @Since(4) @Nullable String disputedRegion) {
    public Result(long finishedUs, Epoch epoch, String reason, @Nullable Details details) {
      this(finishedUs, epoch, reason, details, 0, 0, false, null);
    }

    static Result ofAbort(LogEntry.Abort abort) {
      return new Result(
          abort.origin().unixUs(),
          new Epoch(0, 0),
          abort.reason(),
          null,
          0,
          0,
          false,
          abort.disputedRegion());
    }

    static Result ofActivation(LogEntry.Apply apply, Details details) {
      return new Result(
          apply.unixUs(),
          apply.epoch(),
          "",
          details,
          0,
          apply.epoch().activationTick(),
          false,
          null);
    }

    /** Returns the ticks from the activation to {@code tick}, without outages. */
    public long countRunTicks(long tick) {
      return (hasOpenOutage ? Math.min(tick, outageEndTick) : tick)
          - epoch.activationTick()
          - outageTickCount;
    }

    /** Returns false while an earlier release's rule decides when the edits are dropped. */
    boolean followsFormatThree() {
      return outageEndTick != 0;
    }

    Result withOutage(LogEntry.RecordOutage outage) {
      long addedCount = outage.endTick() - Math.max(outage.firstTick(), outageEndTick);
      return addedCount < 0
          ? this
          : new Result(
              finishedUs,
              epoch,
              reason,
              details,
              outageTickCount + addedCount,
              outage.endTick(),
              outage.isOpen(),
              disputedRegion);
    }
  }

  /**
   * The edits of an applied change, and the substations whose epoch it advanced.
   *
   * @param keepsLaterEdits false if an earlier release applied it, which dropped later edits of the
   *     same entries during its automatic revert period
   * @param failingNames if it has such a period, the components that had a sustained failure before
   *     its activation
   */
  public record Details(
      NetworkDiff diff,
      List<String> substations,
      @Since(3) boolean keepsLaterEdits,
      @Since(3) List<String> failingNames) {}

  static Change createQueued(
      ChangeRequest request,
      String contentSha256,
      long sequence,
      Origin origin,
      String rolloutId,
      long autoRevertMs) {
    List<String> sha256s =
        Artifacts.collectSha256s(
            request.network().components().stream().map(ComponentSpec::definition));
    return createQueued(
        new Submission(
            request.id(),
            sequence,
            origin,
            request.comment(),
            "",
            StateMode.KEEP,
            sha256s,
            contentSha256,
            rolloutId,
            autoRevertMs,
            0,
            List.of(),
            RequestDigest.of(request),
            List.of(),
            List.of()),
        request);
  }

  static Change createQueued(
      LogEntry.Revert entry, long sequence, long autoRevertMs, List<String> restoredNames) {
    RevertRequest request = entry.request();
    return createQueued(
        new Submission(
            request.id(),
            sequence,
            entry.origin(),
            request.comment(),
            request.revertedId(),
            getStateMode(request),
            List.of(),
            "",
            "",
            autoRevertMs,
            entry.logVersion(),
            restoredNames,
            null,
            entry.selectedNames(),
            List.of()),
        null);
  }

  static Change createQueued(Submission submission, @Nullable ChangeRequest request) {
    return new Change(
        submission,
        request,
        ChangeState.QUEUED,
        new Origin(Origin.MANAGER, 0),
        new Result(0, new Epoch(0, 0), "", null),
        List.of(),
        List.of());
  }

  public String getId() {
    return submission.id();
  }

  public boolean isRevert() {
    return !submission.revertedId().isEmpty();
  }

  public boolean isAutomaticRevert() {
    return isRevert() && submission.origin().user().equals(Origin.MANAGER);
  }

  public boolean isPartialRevert() {
    return !submission.selectedNames().isEmpty();
  }

  RevertRules getRevertRules() {
    return isRevert() ? LogMigration.getRevertRules(submission.logVersion()) : RevertRules.CURRENT;
  }

  public boolean hasSameContent(RevertRequest other) {
    return submission.revertedId().equals(other.revertedId())
        && submission.stateMode() == getStateMode(other);
  }

  public boolean isCommitted() {
    return state == ChangeState.COMMITTED || state == ChangeState.APPLIED;
  }

  /** Describes the change to an operator, with what an unfinished one is waiting for. */
  public ChangeStatus createStatus(
      String waitReason,
      List<ChangeStatus.Transfer> transfers,
      List<ChangeStatus.Rehearsal> rehearsals,
      String revertedBy) {
    return new ChangeStatus(
        getId(),
        submission.sequence(),
        state,
        submission.origin().user(),
        decision.user(),
        submission.comment(),
        state.isFinal() ? result.reason() : waitReason,
        submission.origin().unixUs(),
        isCommitted() ? decision.unixUs() : 0,
        result.finishedUs(),
        result.epoch().number(),
        result.epoch().activationTick(),
        submission.artifactSha256s(),
        result.details() == null ? List.of() : result.details().substations(),
        transfers,
        rehearsals,
        regionNames,
        submission.revertedId(),
        submission.rolloutId(),
        submission.autoRevertMs(),
        List.of(),
        Stream.concat(submission.overtakingWarnings().stream(), warnings.stream()).toList(),
        revertedBy);
  }

  /** Returns the groups of the regions that this applied change has edited. */
  public List<GroupPlan> selectGroups(Deployment deployment) {
    Set<String> names = Set.copyOf(regionNames);
    Details details = result.details();
    Set<String> substations = details == null ? Set.of() : Set.copyOf(details.substations());
    return deployment.groups().values().stream()
        .filter(
            group ->
                group.revisions().getLast().substations().stream()
                    .anyMatch(
                        substation ->
                            names.contains(group.name())
                                || substations.contains(substation.name())))
        .toList();
  }

  /** Returns the oldest cut of {@link #selectGroups}, or else the newest of any group. */
  public OptionalLong findCutTick(Deployment deployment) {
    List<GroupPlan> groups = selectGroups(deployment);
    return groups.isEmpty()
        ? deployment.groups().values().stream().mapToLong(GroupPlan::cutTick).max()
        : groups.stream().mapToLong(GroupPlan::cutTick).min();
  }

  /** Outages extend the period, and a region's cut does not advance during one. */
  boolean mayBeWatched(DesiredState desired, long unixUs) {
    long periodUs = 1000 * submission.autoRevertMs();
    if (periodUs == 0 || !result.followsFormatThree()) {
      return periodUs > 0 && unixUs <= result.finishedUs() + periodUs;
    }
    long cutTick = findCutTick(desired.deployment()).orElse(Long.MAX_VALUE);
    return result.countRunTicks(cutTick) < desired.getTiming().countTicks(periodUs);
  }

  public Change withoutDetails() {
    return result.details() == null
        ? this
        : withResult(new Result(result.finishedUs(), result.epoch(), result.reason(), null));
  }

  Change withState(ChangeState newState, Origin newDecision) {
    return new Change(submission, request, newState, newDecision, result, regionNames, warnings);
  }

  Change withCommit(Origin newDecision, List<String> addedWarnings) {
    List<String> allWarnings = Stream.concat(warnings.stream(), addedWarnings.stream()).toList();
    return new Change(
        submission, request, ChangeState.COMMITTED, newDecision, result, regionNames, allWarnings);
  }

  Change withPreparation(LogEntry.Prepare prepare) {
    return new Change(
        submission,
        request,
        ChangeState.PREPARING,
        decision,
        result,
        prepare.transition().regionNames(),
        prepare.warnings());
  }

  /** A revert names its JARs only once it is resolved. */
  Change withArtifactsOf(Network entries) {
    Submission completed =
        submission.withArtifactsAndWarnings(
            Artifacts.collectSha256s(entries.components().stream().map(ComponentSpec::definition)),
            submission.overtakingWarnings());
    return new Change(completed, request, state, decision, result, regionNames, warnings);
  }

  /** Returns this queued change with what a revert has left of its request. */
  Change withRemainingRequest(ChangeRequest remaining, Optional<String> warning) {
    List<String> allWarnings =
        Stream.concat(submission.overtakingWarnings().stream(), warning.stream()).toList();
    return createQueued(
        submission.withArtifactsAndWarnings(submission.artifactSha256s(), allWarnings), remaining);
  }

  Change withResult(Result newResult) {
    return new Change(submission, null, state, decision, newResult, regionNames, warnings);
  }

  private static StateMode getStateMode(RevertRequest request) {
    return request.restoreState()
        ? StateMode.RESTORE
        : request.resetState() ? StateMode.RESET : StateMode.KEEP;
  }
}
