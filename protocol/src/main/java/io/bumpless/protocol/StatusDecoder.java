package io.bumpless.protocol;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Restores the statuses that the {@link StatusEncoder} of each worker has sent. */
public final class StatusDecoder {
  private final Map<String, WorkerReport.Status> statusesByWorker = new HashMap<>();

  /** Returns the id of the newest status of {@code worker}, for a {@link WorkerCommand.Poll}. */
  public long getStatusId(String worker) {
    WorkerReport.Status status = statusesByWorker.get(worker);
    return status == null ? WorkerCommand.Poll.NO_STATUS_ID : status.id();
  }

  /**
   * Returns the status that {@code message} stands for. The parts that a delta leaves unchanged are
   * the same objects as in the previous status.
   *
   * @return null for any other message, and for a delta that is malformed or follows a lost status
   */
  public WorkerReport.@Nullable Status decodeStatus(String worker, Message message) {
    WorkerReport.Status status =
        switch (message) {
          case WorkerReport.Status complete -> complete;
          case WorkerReport.StatusDelta delta -> applyDelta(statusesByWorker.get(worker), delta);
          default -> null;
        };
    if (status != null) {
      statusesByWorker.put(worker, status);
    }
    return status;
  }

  private static WorkerReport.@Nullable Status applyDelta(
      WorkerReport.@Nullable Status base, WorkerReport.StatusDelta delta) {
    if (base == null || base.id() != delta.baseId()) {
      return null;
    }
    try {
      return StatusEncoder.CODEC.applyChanges(base, delta.changedFields());
    } catch (RuntimeException _) {
      // The next poll does not acknowledge it, so the worker sends a complete status.
      return null;
    }
  }
}
