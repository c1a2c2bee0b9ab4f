package io.bumpless.protocol;

import io.bumpless.model.ComponentDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a manager to a worker. */
public sealed interface WorkerCommand extends Message {

  /** An encoded {@link WorkerAssignment}, which the worker decodes off the cycle path. */
  record Assign(long version, byte[] assignment) implements WorkerCommand {}

  /**
   * Asks for a {@link WorkerReport.Status}.
   *
   * @param cuts the worker's checkpoint instructions; empty if they are unchanged
   */
  record Poll(long sequence, List<Cut> cuts) implements WorkerCommand {}

  /**
   * Checkpoint instructions for the components of one region.
   *
   * @param tick the last complete cut, or 0; older snapshots are no longer needed
   * @param intervalTicks snapshots are taken after the ticks whose remainder by this is {@code
   *     phaseTicks}
   */
  record Cut(long tick, long intervalTicks, long phaseTicks, int[] streamIds) {}

  /** Asks for a {@link WorkerReport.Inspection} of definitions that a change proposes. */
  record Inspect(long requestId, List<Candidate> candidates) implements WorkerCommand {}

  /** A proposed definition, with the running one whose state it would take over. */
  record Candidate(
      ComponentDefinition definition,
      @Nullable ComponentDefinition previous,
      String previousStateFormat) {}

  /** Asks for a {@link WorkerReport.StateReply}. */
  record StateRequest(long requestId, StateOperation operation) implements WorkerCommand {}

  /** Part of a JAR; {@code totalBytes} is -1 if the leader does not have it. */
  record ArtifactChunk(String sha256, int totalBytes, int offset, byte[] bytes)
      implements WorkerCommand {}

  /** The worker's snapshot with {@code digest} differs from the equal ones of a majority. */
  record RejectSnapshot(int streamId, long tick, int digest) implements WorkerCommand {}

  /** The replicas' snapshots of {@code tick} differ, with no majority. */
  record RecomputeSnapshot(int streamId, long tick) implements WorkerCommand {}
}
