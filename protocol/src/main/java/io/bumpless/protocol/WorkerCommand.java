package io.bumpless.protocol;

import io.bumpless.model.ComponentDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a manager to a worker. */
public sealed interface WorkerCommand extends Message {

  /**
   * Asks for a {@link WorkerReport.Status}.
   *
   * @param sequence the time of the sender's monotonic clock, in nanoseconds
   * @param isPauseMasked false while any worker is down or recovering
   * @param knownStatusId that of the sender's newest status of this worker, on which a {@link
   *     WorkerReport.StatusDelta} may build
   * @param isClusterNew true if the cluster has never had a network, so that no worker has a
   *     snapshot
   * @param heartbeatCount how many further statuses to send, {@link #INTERVAL_NS} apart, unless
   *     another poll arrives
   */
  record Poll(
      long sequence,
      boolean isPauseMasked,
      long knownStatusId,
      boolean isClusterNew,
      int heartbeatCount)
      implements WorkerCommand {
    public static final long NO_STATUS_ID = 0;

    /** A leader expects a status this often. */
    public static final long INTERVAL_NS = 200_000_000;

    /** Asks for a complete status. */
    public Poll(long sequence, boolean isPauseMasked) {
      this(sequence, isPauseMasked, NO_STATUS_ID, false, 0);
    }
  }

  /** Asks for a {@link WorkerReport.Inspection} of definitions that a change proposes. */
  record Inspect(long requestId, List<Candidate> candidates) implements WorkerCommand {}

  /**
   * A proposed definition, with the running one whose state it would take over.
   *
   * @param previousRecordCounts those of the tables of that state; empty if none has grown
   */
  record Candidate(
      ComponentDefinition definition,
      @Nullable ComponentDefinition previous,
      String previousStateFormat,
      List<Long> previousRecordCounts) {}

  /** Asks for a {@link WorkerReport.StateReply}. */
  record StateRequest(long requestId, StateOperation operation) implements WorkerCommand {}

  /** Starts a shadow run, unless it is running. */
  record StartShadow(ShadowPlan plan) implements WorkerCommand {}

  /** Asks for a {@link WorkerReport.ShadowStatus}. A run ends when nobody asks any more. */
  record PollShadow(ShadowPlan.Id id) implements WorkerCommand {}

  /** Ends a shadow run. */
  record StopShadow(ShadowPlan.Id id) implements WorkerCommand {}
}
