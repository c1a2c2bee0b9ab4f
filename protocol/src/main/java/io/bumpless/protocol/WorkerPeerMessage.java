package io.bumpless.protocol;

import java.util.List;

/** Between workers: snapshots of component state, and the outputs of rehearsals. */
public sealed interface WorkerPeerMessage extends Message
    permits TransferMessage, WorkerPeerMessage.FetchRehearsal, WorkerPeerMessage.RehearsalOutputs {

  /** Asks for {@link RehearsalOutputs}, now or when the rehearsal has finished. */
  record FetchRehearsal(long epoch, int streamId) implements WorkerPeerMessage {}

  /**
   * A component's outputs in the rehearsal of {@code epoch}, on which its consumers rehearse.
   *
   * @param controlPayloads its outputs in those steps without the change
   */
  record RehearsalOutputs(
      long epoch, int streamId, List<byte[]> payloads, List<byte[]> controlPayloads)
      implements WorkerPeerMessage {}
}
