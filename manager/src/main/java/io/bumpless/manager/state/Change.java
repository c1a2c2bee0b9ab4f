package io.bumpless.manager.state;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Sha256;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change, from its submission on. Once finished, it is the audit record.
 *
 * @param request null for a revert, and once the change has finished
 * @param decision who committed or aborted the change
 * @param regionNames the regions of its scope, once it is planned
 */
public record Change(
    Submission submission,
    @Nullable ChangeRequest request,
    ChangeState state,
    Origin decision,
    Result result,
    @Since(2) List<String> regionNames) {

  // Fixed versions keep stored hashes valid. Version 1 has every hashed field but the base.
  private static final Codec<ChangeRequest> NETWORK_CODEC = Codec.of(ChangeRequest.class, 1);
  private static final Codec<ChangeRequest> EDITS_CODEC = Codec.of(ChangeRequest.class, 2);

  /** What a revert does with the state of the reverted components. */
  public enum StateMode {
    KEEP,
    RESET,
    RESTORE
  }

  /**
   * What never changes. {@code revertedId} is empty unless the change is a revert, and {@code
   * contentSha256} is empty if it is. {@code rolloutId} is empty unless it is a wave.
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
      @Since(2) long autoRevertMs) {}

  /** How the change ended. {@code details} are kept for the latest applied changes only. */
  public record Result(long finishedUs, Epoch epoch, String reason, @Nullable Details details) {}

  /** The edits of an applied change, and the substations whose epoch it advanced. */
  public record Details(NetworkDiff diff, List<String> substations) {}

  static Change createQueued(
      ChangeRequest request, long sequence, Origin origin, String rolloutId, long autoRevertMs) {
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
            computeContentSha256(request),
            rolloutId,
            autoRevertMs),
        request);
  }

  static Change createQueued(RevertRequest request, long sequence, Origin origin) {
    return createQueued(
        new Submission(
            request.id(),
            sequence,
            origin,
            request.comment(),
            request.revertedId(),
            getStateMode(request),
            List.of(),
            "",
            "",
            0),
        null);
  }

  static Change createQueued(Submission submission, @Nullable ChangeRequest request) {
    return new Change(
        submission,
        request,
        ChangeState.QUEUED,
        new Origin(Origin.MANAGER, 0),
        new Result(0, new Epoch(0, 0), "", null),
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
      List<ChangeStatus.Rehearsal> rehearsals) {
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
        submission.autoRevertMs());
  }

  public Change withoutDetails() {
    return result.details() == null
        ? this
        : withResult(new Result(result.finishedUs(), result.epoch(), result.reason(), null));
  }

  Change withState(ChangeState newState, Origin newDecision) {
    return new Change(submission, request, newState, newDecision, result, regionNames);
  }

  Change withTransition(Transition transition) {
    return new Change(
        submission, request, ChangeState.PREPARING, decision, result, transition.regionNames());
  }

  Change withResult(Result newResult) {
    return new Change(submission, null, state, decision, newResult, regionNames);
  }

  /**
   * Hashes the network, the imported states and the base, which alone names removed entries. It
   * omits the base epoch, which differs when {@code apply} is repeated after its change.
   */
  public static String computeContentSha256(ChangeRequest request) {
    ChangeRequest content =
        new ChangeRequest("", request.network(), null, false, "", request.importedStates(), false)
            .withBase(request.base());
    Codec<ChangeRequest> codec = request.base() == null ? NETWORK_CODEC : EDITS_CODEC;
    return Sha256.computeHex(codec.encode(content));
  }

  private static StateMode getStateMode(RevertRequest request) {
    return request.restoreState()
        ? StateMode.RESTORE
        : request.resetState() ? StateMode.RESET : StateMode.KEEP;
  }
}
