package io.bumpless.manager.state;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.dispute.DisputeRecord;
import io.bumpless.manager.migration.FormatThreeTrust;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import io.bumpless.protocol.codec.Replaces;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log says about a component beyond what its replicas can confirm by a quorum.
 *
 * @param cutDigest the digest of its snapshot at the cut, or null without one
 * @param cutStateBytes the size of the largest state of its region at the cut
 * @param wasPipelined true unless its region was not pipelined at the cut. A faulty worker may then
 *     have corrupted other workers' states since
 * @param isStateLost true if it restarts from its initial state, because no copy of its state was
 *     left
 */
@Replaces(value = FormatThreeTrust.class, since = 4)
public record ComponentTrust(
    @Nullable Integer cutDigest,
    long cutStateBytes,
    boolean wasPipelined,
    boolean isStateLost,
    List<ForcedFailure> failures,
    DisputeRecord disputes) {
  public static final ComponentTrust INITIAL =
      new ComponentTrust(null, 0, true, false, List.of(), DisputeRecord.EMPTY);

  public @Nullable Dispute dispute() {
    return disputes.current();
  }

  /** Returns the generation of the component's route. */
  public long generation() {
    return disputes.generation();
  }

  /** Returns true if the revision of {@code epoch} is failed, and its true state may be lost. */
  public boolean hasPlaceholderState(long epoch) {
    return failures.stream()
        .anyMatch(
            failure ->
                epoch <= failure.lastEpoch() && (isStateLost || failure.hasPlaceholderState()));
  }

  /** Returns true if {@code other} differs at most in the digest and the size of the state. */
  public boolean differsOnlyInCut(ComponentTrust other) {
    return wasPipelined == other.wasPipelined
        && isStateLost == other.isStateLost
        && failures.equals(other.failures)
        && Objects.equals(disputes, other.disputes);
  }

  public ComponentTrust withCutDigest(@Nullable Integer digest) {
    return new ComponentTrust(
        digest, cutStateBytes, wasPipelined, isStateLost && digest == null, failures, disputes);
  }

  public ComponentTrust withDisputes(DisputeRecord newDisputes) {
    return new ComponentTrust(
        cutDigest, cutStateBytes, wasPipelined, isStateLost, failures, newDisputes);
  }

  public ComponentTrust withFailure(ForcedFailure failure) {
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost || failure.hasPlaceholderState(),
        appendFailure(failure),
        disputes);
  }

  public ComponentTrust withFailures(List<ForcedFailure> newFailures) {
    return new ComponentTrust(
        cutDigest, cutStateBytes, wasPipelined, isStateLost, newFailures, disputes);
  }

  /** Adds the failure of a component that starts from the state in a backup. */
  ComponentTrust withRestoredFailure(ForcedFailure failure) {
    return withFailures(appendFailure(failure));
  }

  /** Takes a cut of the region, which has retired the revisions before {@code firstEpoch}. */
  ComponentTrust withCut(LogEntry.Cut cut, int streamId, long firstEpoch) {
    Integer digest = cut.digests().get(streamId);
    return new ComponentTrust(
        digest,
        cut.maxStateBytes(),
        cut.isPipelined(),
        isStateLost && digest == null,
        failures.isEmpty()
            ? failures
            : failures.stream().filter(failure -> failure.lastEpoch() >= firstEpoch).toList(),
        disputes.withCut(cut.tick()));
  }

  /**
   * Makes the failures of the revision of {@code lastEpoch} cover that of {@code nextEpoch} too.
   */
  ComponentTrust extendFailures(long lastEpoch, long nextEpoch) {
    return withFailures(
        failures.stream()
            .map(
                failure ->
                    failure.lastEpoch() == lastEpoch
                        ? new ForcedFailure(failure.firstTick(), nextEpoch, failure.cause())
                        : failure)
            .toList());
  }

  private List<ForcedFailure> appendFailure(ForcedFailure failure) {
    return Stream.concat(failures.stream(), Stream.of(failure)).toList();
  }
}
