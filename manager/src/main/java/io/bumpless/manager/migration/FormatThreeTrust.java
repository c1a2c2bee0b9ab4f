package io.bumpless.manager.migration;

import io.bumpless.manager.dispute.Candidates;
import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.dispute.DisputeRecord;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.model.Since;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.CommandGap;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import io.bumpless.protocol.codec.Replaces;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@link ComponentTrust} in log formats 2 and 3, whose resolutions logged the outputs that a replay
 * could not compute again. This release can neither finish such a dispute nor use those outputs. So
 * the conversion only marks them, until later entries of the same log end them, and {@link
 * LogMigration#checkStoredLog} refuses a log that ends before that.
 */
public record FormatThreeTrust(
    @Nullable Integer cutDigest,
    long cutStateBytes,
    boolean wasPipelined,
    boolean isStateLost,
    long generation,
    @Nullable Recomputation dispute,
    List<Failure> failures,
    @Since(3) boolean isCollectingOutputs,
    @Since(3) boolean isCutUnvoted)
    implements Replaces.Predecessor<ComponentTrust> {

  record Recomputation(
      long tick,
      boolean isOverSnapshots,
      int retryCount,
      @Since(3) boolean isUnpipelined,
      @Since(3) long handoverTick,
      @Since(3) boolean isHandoverChecked,
      @Since(3) boolean isUnfenced) {}

  record Failure(
      long firstTick,
      long lastEpoch,
      @Since(3) @Nullable Outputs outputs,
      @Since(3) boolean hasPlaceholderState) {}

  record Outputs(int streamId, long firstTick, List<Output> outputs, List<String> holders) {}

  record Output(long endTick, ValueKind kind, byte[] payload, boolean isReference) {}

  @Override
  public ComponentTrust convertToSuccessor() {
    // A cut drops a gap under the same condition as it dropped the outputs.
    List<CommandGap> loggedTicks =
        failures.stream()
            .flatMap(failure -> Stream.ofNullable(failure.outputs()))
            .filter(logged -> !logged.outputs().isEmpty())
            .map(
                logged ->
                    new CommandGap(
                        0,
                        logged.streamId(),
                        logged.firstTick(),
                        logged.outputs().getLast().endTick() - 1))
            .toList();
    return new ComponentTrust(
        cutDigest,
        cutStateBytes,
        wasPipelined,
        isStateLost,
        failures.stream()
            .filter(failure -> failure.lastEpoch() != 0)
            .map(
                failure ->
                    new ForcedFailure(
                        failure.firstTick(),
                        failure.lastEpoch(),
                        failure.hasPlaceholderState()
                            ? ForcedFailure.Cause.LOST_STATE
                            : ForcedFailure.Cause.NONDETERMINISM))
            .toList(),
        new DisputeRecord(convertDispute(), generation, generation, 0, loggedTicks));
  }

  /** A recomputation without pipelines confirms new hosts, in both formats. */
  private @Nullable Dispute convertDispute() {
    if (dispute == null) {
      return null;
    }
    return dispute.isUnpipelined()
        ? new Dispute.Recomputing(
            dispute.tick(), 0, 0, 0, List.of(), new Candidates(List.of(), 0, null))
        : new Dispute.Comparing(dispute.tick());
  }
}
