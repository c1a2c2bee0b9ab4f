package io.bumpless.protocol;

import java.util.List;
import java.util.stream.Stream;

/** Between workers: snapshots of component state, and the outputs of rehearsals. */
public sealed interface WorkerPeerMessage extends Message
    permits TransferMessage, WorkerPeerMessage.FetchRehearsal, WorkerPeerMessage.RehearsalReply {

  /** Asks for the outputs of components, now or when their rehearsals have finished. */
  record FetchRehearsal(long epoch, List<Integer> streamIds) implements WorkerPeerMessage {}

  /** Answers a part of one or more {@link FetchRehearsal}s. */
  record RehearsalReply(long epoch, List<RehearsedOutputs> outputs) implements WorkerPeerMessage {}

  /**
   * A component's outputs in a rehearsal, on which its consumers rehearse.
   *
   * @param controlPayloads its outputs in those steps without the change
   */
  record RehearsedOutputs(int streamId, List<byte[]> payloads, List<byte[]> controlPayloads) {
    public long countBytes() {
      return Stream.concat(payloads.stream(), controlPayloads.stream())
          .mapToLong(payload -> payload.length)
          .sum();
    }
  }
}
