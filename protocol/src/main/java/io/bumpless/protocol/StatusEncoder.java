package io.bumpless.protocol;

import io.bumpless.protocol.codec.FieldCodec;
import java.util.List;

/** Reduces each status of a worker to what has changed since the previous one. */
public final class StatusEncoder {
  static final FieldCodec<WorkerReport.Status> CODEC = FieldCodec.of(WorkerReport.Status.class);

  /** Those of the previous status, or none if the receiver may lack it. */
  private List<byte[]> baseFields = List.of();

  private long baseId;

  /**
   * Takes the id of the receiver's newest status. Unless that is the previous one, the next is sent
   * in full, so the answer to a poll never depends on a lost message.
   */
  public void acknowledgeStatus(long statusId) {
    if (statusId != baseId) {
      baseFields = List.of();
    }
  }

  /** Returns {@code status} itself, or a {@link WorkerReport.StatusDelta} that stands for it. */
  public WorkerReport encodeStatus(WorkerReport.Status status) {
    List<byte[]> fields = CODEC.encodeFields(status);
    WorkerReport message =
        baseFields.isEmpty()
            ? status
            : new WorkerReport.StatusDelta(baseId, FieldCodec.findChanges(baseFields, fields));
    baseFields = fields;
    baseId = status.id();
    return message;
  }
}
