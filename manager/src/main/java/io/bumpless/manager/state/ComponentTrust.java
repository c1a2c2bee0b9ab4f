package io.bumpless.manager.state;

import io.bumpless.model.Since;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.WorkerAssignment;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log says about a component beyond what its replicas can confirm by a quorum.
 *
 * @param cutDigest the digest of its snapshot at the cut. It is null without one, and for a cut of
 *     format version 1 until the holders' copies have been compared
 * @param cutStateBytes the size of the largest state of its region at the cut
 * @param wasPipelined true unless its region was not pipelined at the cut. A faulty worker may then
 *     have spoiled other workers' states since
 * @param isStateLost true if it restarts from its initial state, because no copy of its state was
 *     left
 * @param generation the log index of the last resolution that made its replicas start again from
 *     the cut
 * @param dispute set while its region recomputes a disputed tick
 * @param isCollectingOutputs true while workers report its recorded outputs, before it is failed
 * @param isCutUnvoted true if it was failed before the cut, or disputed at it. The cut may then
 *     name any host's snapshot
 */
public record ComponentTrust(
    @Nullable Integer cutDigest,
    long cutStateBytes,
    boolean wasPipelined,
    boolean isStateLost,
    long generation,
    @Nullable Dispute dispute,
    List<WorkerAssignment.ForcedFailure> failures,
    @Since(3) boolean isCollectingOutputs,
    @Since(3) boolean isCutUnvoted) {
  public static final ComponentTrust INITIAL =
      new ComponentTrust(null, 0, true, false, 0, null, List.of(), false, false);

  /**
   * A tick for whose outputs, or else snapshots, no quorum of replicas agrees.
   *
   * @param retryCount the earlier recomputations that a missing replica left undecided
   * @param isUnpipelined true if every fragment waited for a quorum when the recomputation started
   * @param handoverTick if not 0, the recomputation halts at this earlier tick, to compare the
   *     states that a replaced version has passed on
   * @param isHandoverChecked true once such a recomputation has ended
   * @param isUnfenced true once the outputs up to {@code handoverTick} have agreed. Gateways may
   *     then accept them, since the cut at that tick needs their results
   */
  public record Dispute(
      long tick,
      boolean isOverSnapshots,
      int retryCount,
      @Since(3) boolean isUnpipelined,
      @Since(3) long handoverTick,
      @Since(3) boolean isHandoverChecked,
      @Since(3) boolean isUnfenced) {
    public Dispute(long tick, boolean isOverSnapshots, int retryCount) {
      this(tick, isOverSnapshots, retryCount, false, 0, false, false);
    }

    public long getHaltTick() {
      return handoverTick == 0 ? tick : handoverTick;
    }

    public Dispute startHandoverCheck(long stateTick) {
      return new Dispute(tick, isOverSnapshots, retryCount, isUnpipelined, stateTick, false, false);
    }

    public Dispute removeFence() {
      return new Dispute(
          tick, isOverSnapshots, retryCount, isUnpipelined, handoverTick, isHandoverChecked, true);
    }

    public Dispute finishHandoverCheck() {
      return new Dispute(tick, isOverSnapshots, retryCount, isUnpipelined, 0, true, false);
    }

    /** Returns the dispute of a new recomputation, which is always fenced. */
    public Dispute withPipelining(boolean isPipelined) {
      return new Dispute(
          tick, isOverSnapshots, retryCount, !isPipelined, handoverTick, isHandoverChecked, false);
    }

    public Dispute addRetry() {
      return new Dispute(
          tick, isOverSnapshots, retryCount + 1, false, handoverTick, isHandoverChecked, false);
    }
  }

  public ComponentTrust withCut(
      @Nullable Integer digest,
      long stateBytes,
      boolean isPipelined,
      long firstEpoch,
      boolean isUnvoted) {
    return new ComponentTrust(
        digest,
        stateBytes,
        isPipelined,
        isStateLost && digest == null,
        generation,
        dispute,
        failures.stream()
            .filter(failure -> failure.lastEpoch() >= firstEpoch || failure.outputs() != null)
            .toList(),
        isCollectingOutputs,
        isUnvoted);
  }

  /**
   * Returns true if a failure starts after {@code cutTick} and by {@code lastTick}. The replicas'
   * states may then differ until a cut names one, also under a later revision.
   */
  public boolean hasFailureBetween(long cutTick, long lastTick) {
    return failures.stream()
        .anyMatch(failure -> failure.firstTick() > cutTick && failure.firstTick() <= lastTick);
  }

  /** Returns true if an earlier failure includes every step of {@code failure}. */
  public boolean coversFailure(WorkerAssignment.ForcedFailure failure) {
    return failures.stream()
        .anyMatch(
            known ->
                known.firstTick() <= failure.firstTick()
                    && known.lastEpoch() >= failure.lastEpoch());
  }

  /** Returns true if the revision of {@code epoch} is failed, and its true state may be lost. */
  public boolean hasPlaceholderState(long epoch) {
    return failures.stream()
        .anyMatch(
            failure ->
                epoch <= failure.lastEpoch() && (isStateLost || failure.hasPlaceholderState()));
  }

  public ComponentTrust withDispute(long newGeneration, @Nullable Dispute newDispute) {
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost,
        newGeneration,
        newDispute,
        failures,
        false,
        isCutUnvoted);
  }

  public ComponentTrust withOutputCollection(boolean isCollecting) {
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost,
        generation,
        dispute,
        failures,
        isCollecting,
        isCutUnvoted);
  }

  /**
   * Marks the state losses in the trust of a format 2 resolution, which has only {@link
   * #isStateLost} for them, and that only until the next cut.
   */
  ComponentTrust withStateLossesOf(ComponentTrust previous) {
    boolean isNewLoss = isStateLost && !previous.isStateLost;
    return withPlaceholderStates(
        failure ->
            (isNewLoss && failure.equals(failures.getLast()))
                || previous.failures.stream()
                    .anyMatch(
                        known ->
                            known.hasPlaceholderState()
                                && known.firstTick() == failure.firstTick()
                                && known.lastEpoch() >= failure.lastEpoch()));
  }

  ComponentTrust withPlaceholderStates(Predicate<WorkerAssignment.ForcedFailure> isPlaceholder) {
    return editFailures(
        failure ->
            new WorkerAssignment.ForcedFailure(
                failure.firstTick(),
                failure.lastEpoch(),
                failure.outputs(),
                failure.hasPlaceholderState() || isPlaceholder.test(failure)));
  }

  /** Drops the logged outputs that no replay from {@code cutTick} needs. */
  ComponentTrust withoutOutputsUpTo(long cutTick) {
    return editFailures(failure -> failure.withCut(cutTick));
  }

  public boolean hasLoggedOutput(long tick) {
    return failures.stream()
        .flatMap(failure -> Stream.ofNullable(failure.outputs()))
        .anyMatch(outputs -> outputs.findOutput(tick) != null);
  }

  public boolean hasOutputReferences() {
    return failures.stream()
        .flatMap(failure -> Stream.ofNullable(failure.outputs()))
        .anyMatch(RecordedOutputs::hasReferences);
  }

  public ComponentTrust withoutOutputReferences() {
    return editFailures(
        failure ->
            new WorkerAssignment.ForcedFailure(
                failure.firstTick(),
                failure.lastEpoch(),
                failure.outputs() == null ? null : failure.outputs().withoutReferences(),
                failure.hasPlaceholderState()));
  }

  public ComponentTrust withFailure(WorkerAssignment.ForcedFailure failure, boolean losesState) {
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost || losesState,
        generation,
        dispute,
        Stream.concat(failures.stream(), Stream.of(failure)).toList(),
        false,
        isCutUnvoted);
  }

  /**
   * Makes the failures of the revision of {@code lastEpoch} cover that of {@code nextEpoch} too.
   */
  ComponentTrust extendFailures(long lastEpoch, long nextEpoch) {
    return editFailures(
        failure ->
            failure.lastEpoch() == lastEpoch
                ? new WorkerAssignment.ForcedFailure(
                    failure.firstTick(),
                    nextEpoch,
                    failure.outputs(),
                    failure.hasPlaceholderState())
                : failure);
  }

  private ComponentTrust editFailures(UnaryOperator<WorkerAssignment.ForcedFailure> edit) {
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost,
        generation,
        dispute,
        failures.stream().map(edit).toList(),
        isCollectingOutputs,
        isCutUnvoted);
  }
}
