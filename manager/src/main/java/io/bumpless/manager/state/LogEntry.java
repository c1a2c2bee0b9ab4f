package io.bumpless.manager.state;

import io.bumpless.model.Since;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.codec.Removed;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the managers' log. One may be applied late or twice, so each takes effect only if the
 * state that it was proposed for still holds.
 */
public sealed interface LogEntry {

  /** Who asked, and when by the leader's clock. */
  record Origin(String user, long unixUs) {
    /** The user of the steps that the manager takes by itself. */
    public static final String MANAGER = "";

    public String formatUser() {
      return user.equals(MANAGER) ? "the managers" : user;
    }
  }

  /**
   * A complete cut of one region.
   *
   * @param digests the digest of the snapshot of each component that runs at {@code tick}
   * @param maxStateBytes the size of the largest of those states
   * @param isPipelined whether the region's fragments trust their own pipeline alone
   */
  record Cut(
      long tick,
      List<Integer> streamIds,
      List<Integer> groupIds,
      @Since(2) Map<Integer, Integer> digests,
      @Since(2) long maxStateBytes,
      @Since(2) boolean isPipelined) {}

  /** Queues a change. */
  record Submit(ChangeRequest request, Origin origin) implements LogEntry {}

  /**
   * Queues a change without a base, whose network is the running one with the edits of {@code
   * edits}. It is void unless {@code runningEpoch} runs.
   *
   * @param contentSha256 that of the request for the whole network
   */
  @Since(4)
  record SubmitDifference(
      ChangeRequest edits, long runningEpoch, String contentSha256, Origin origin)
      implements LogEntry {}

  /**
   * Queues the undoing of an applied change, ahead of the uncommitted ones that it overlaps.
   *
   * @param logVersion the log format whose rules the revert follows, also in a replay; 0 before
   *     format 3
   * @param selectedNames the only entries to revert; empty for the whole change
   */
  record Revert(
      RevertRequest request,
      Origin origin,
      @Since(3) int logVersion,
      @Since(3) List<String> selectedNames)
      implements LogEntry {
    public Revert(RevertRequest request, Origin origin) {
      this(request, origin, FormatVersions.MANAGER_LOG, List.of());
    }
  }

  /**
   * Starts to prepare a queued change that waits for no other.
   *
   * @param originsByStream the new components that start from a saved state
   * @param baseVersion that of the desired state for which it was planned. It is void if another
   *     change has started since, or a rewiring one has been applied
   */
  record Prepare(
      Transition transition,
      SortedMap<Integer, SavedStates.Snapshot> originsByStream,
      SavedStates.@Nullable RestorePoint restorePoint,
      @Since(3) List<String> warnings,
      @Since(4) long baseVersion)
      implements LogEntry {}

  /** Lets the changes behind the uncommitted one of {@code epoch} overtake it. */
  @Since(4)
  record Defer(long epoch) implements LogEntry {}

  /** Puts the deferred change of {@code epoch} behind the others again, for its rehearsal. */
  @Since(4)
  record Resume(long epoch) implements LogEntry {}

  /**
   * An operator's commit of a held change. If that is deferred, the managers commit it once they
   * have rehearsed it again.
   */
  @Since(4)
  record Approve(String changeId, Origin origin) implements LogEntry {}

  /** Leaves the prepared change of {@code epoch} to an operator's decision. */
  record Hold(long epoch, List<ChangeStatus.Rehearsal> rehearsals) implements LogEntry {}

  /**
   * From this entry on, the change of {@code epoch} only rolls forward.
   *
   * @param warnings the replicas that it did not wait for
   */
  record Commit(long epoch, Origin origin, @Since(4) List<String> warnings) implements LogEntry {}

  /**
   * Every group in the scope has sealed the go for {@code epoch}.
   *
   * @param failingNames see {@link Change.Details}
   * @param earlierEpochs the numbers of those that have activated at the same tick, ascending
   */
  record Apply(
      Epoch epoch,
      @Removed(firstVersion = 3, lastVersion = 3) long unixUs,
      @Since(3) List<String> failingNames,
      @Since(4) List<Long> earlierEpochs)
      implements LogEntry {
    /** Returns an entry for each of the changes, in the order of their epochs. */
    List<Apply> splitByEpoch() {
      return Stream.concat(earlierEpochs.stream(), Stream.of(epoch.number()))
          .map(
              number ->
                  new Apply(
                      new Epoch(number, epoch.activationTick()), unixUs, failingNames, List.of()))
          .toList();
    }
  }

  /**
   * Refuses a queued change, or rolls back an uncommitted one.
   *
   * @param disputedRegion see {@link Change.Result}
   */
  record Abort(
      String changeId, String reason, Origin origin, @Since(4) @Nullable String disputedRegion)
      implements LogEntry {
    public Abort(String changeId, String reason, Origin origin) {
      this(changeId, reason, origin, null);
    }
  }

  /**
   * Changes hosts and records cuts, as planned for the desired state of {@code baseVersion}.
   * Changes that have advanced since do not discard it, because its effect is the same before or
   * after them.
   *
   * @param savedSnapshots the saved states whose digest or holders change
   * @param replacedHostings the hostings from which {@code hostings} were planned. If one differs
   *     by now, none is replaced. Null discards the entry after any newer version
   */
  record Maintain(
      long baseVersion,
      Map<Integer, Hosting> hostings,
      List<Cut> cuts,
      @Since(3) List<SavedStates.Snapshot> savedSnapshots,
      @Since(4) @Nullable Map<Integer, Hosting> replacedHostings)
      implements LogEntry {
    public Maintain(
        long baseVersion,
        Map<Integer, Hosting> hostings,
        List<Cut> cuts,
        List<SavedStates.Snapshot> savedSnapshots) {
      this(baseVersion, hostings, cuts, savedSnapshots, null);
    }
  }

  /**
   * Starts moves off slow workers, as planned for the desired state of {@code baseVersion}. Like a
   * {@link Maintain}, it outlasts changes, unless they have {@link RelocationConflicts} with it.
   */
  @Since(4)
  record Relocate(
      long baseVersion,
      Map<Integer, Hosting> hostings,
      Map<Integer, Hosting> replacedHostings,
      List<Relocation> relocations)
      implements LogEntry {}

  /**
   * A resolution: it settles what replicas cannot, if the desired state still has {@code
   * baseVersion}.
   *
   * @param descriptions the lines for the audit record
   * @param requeuedEpochs those of the reverts that are planned again after the dispute; only
   *     {@code FormatThreeEntries} reads them
   * @param cutTicks by stream, the tick of a selected state, whose digest is in {@code trusts}
   */
  @Since(2)
  record Resolve(
      long baseVersion,
      Map<Integer, Hosting> hostings,
      Map<Integer, ComponentTrust> trusts,
      List<String> descriptions,
      Origin origin,
      @Since(3) List<Long> requeuedEpochs,
      @Since(4) Map<Integer, Long> cutTicks)
      implements LogEntry {}

  /** One step in the members of a group. */
  record MemberEdit(int groupId, Membership target, Step step) {
    /** What the edit does with its target. */
    public enum Step {
      /** Makes it the next members, which host the group beside the present ones. */
      START,
      /** Releases the hosts that are not among it. */
      FINISH,
      /** Makes it all the hosts of a removed group's history. Its version is ignored. */
      MOVE_HISTORY
    }
  }

  /** Changes the members of input groups. */
  @Since(4)
  record ChangeMembers(List<MemberEdit> edits, Origin origin) implements LogEntry {}

  /** Excludes a worker or gateway from placement, or includes it again. */
  record Drain(String node, boolean isDrained, Origin origin) implements LogEntry {}

  /** Enables or disables a safeguard. */
  record SetSafeguard(SafeguardRequest request, Origin origin) implements LogEntry {}

  /** Registers a snapshot that is uploaded to the first of {@code holders}. */
  record AddImport(StateImport request, List<String> holders, Origin origin) implements LogEntry {}

  /** Deletes an uploaded snapshot. It stays stored while an unfinished change names it. */
  record DeleteImport(long id, @Removed(firstVersion = 3, lastVersion = 3) Origin origin)
      implements LogEntry {}

  /** Adds an action that changes nothing else to the audit record. */
  record Audit(String description, Origin origin) implements LogEntry {}

  /** Registers a rollout, none of whose waves has started. */
  @Since(2)
  record StartRollout(Rollout rollout) implements LogEntry {}

  /** Queues the next wave of a running rollout. */
  @Since(2)
  record StartWave(String rolloutId, int waveIndex, long unixUs) implements LogEntry {}

  /** Pauses, resumes or ends a rollout. Ending it aborts an uncommitted wave. */
  @Since(2)
  record SetRolloutState(String rolloutId, RolloutState state, String reason, Origin origin)
      implements LogEntry {}

  /** Adopts the audit record of a backup, if the cluster has had no change. */
  @Since(2)
  record RestoreAudit(AuditRecord auditRecord, Origin origin) implements LogEntry {}

  /** Announces the restore of a backup, if the cluster has no network and no unfinished change. */
  @Since(3)
  record StartRestore(RestoreRequest request) implements LogEntry {}

  /** Stores part of a JAR in the log, as releases before format 4 did. */
  record StoreArtifact(Artifacts.ArtifactChunk chunk) implements LogEntry {}

  /** Lists a JAR whose file a majority of managers has fsynced. */
  @Since(4)
  record AddArtifact(String sha256, int sizeBytes) implements LogEntry {}

  /** Queues the change of {@code epoch} again, if it is uncommitted or can no longer activate. */
  @Since(3)
  record Requeue(long epoch) implements LogEntry {}

  /**
   * One of {@code count} parts of the stored form of a large entry. The last to arrive applies it.
   */
  @Since(3)
  record Part(String entrySha256, int index, int count, byte[] bytes) implements LogEntry {}

  /**
   * The regions of an applied change did not run from {@code firstTick} to {@code endTick}. Equal
   * ticks record only that no earlier outage is missing.
   *
   * @param isOpen true if the outage lasts until the next such entry
   */
  @Since(3)
  record RecordOutage(String changeId, long firstTick, long endTick, boolean isOpen)
      implements LogEntry {}

  /**
   * Offers a value of a signal for {@code tick}, or for the first one after its earlier values,
   * unless the log has its id.
   */
  @Since(4)
  record SendSignal(
      SignalStatus.Submission submission, byte[] payload, long tick, long timeoutTicks)
      implements LogEntry {}

  /** What became of an offer. If it was missed, the next one may be for {@code retryTick}. */
  record SignalAnswer(SignalOffer offer, SignalOffer.Outcome outcome, long retryTick) {}

  /** Takes the gateways' answers to those offers of signals that have none yet. */
  @Since(4)
  record SettleSignals(List<SignalAnswer> answers) implements LogEntry {}

  /** Offers the current value of {@code signal} again, if a consumer is still known to lack it. */
  @Since(4)
  record RefreshSignal(String signal, long tick, long timeoutTicks, long unixUs)
      implements LogEntry {}
}
