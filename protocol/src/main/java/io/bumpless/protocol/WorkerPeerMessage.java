package io.bumpless.protocol;

import java.util.List;
import java.util.stream.Stream;

/** Between workers: snapshots of component state, and the outputs of rehearsals. */
public sealed interface WorkerPeerMessage extends Message
    permits TransferMessage, WorkerPeerMessage.FetchRehearsal, WorkerPeerMessage.RehearsalReply {

  /** The workers rehearse an epoch once, or twice if a consumer rejects a rehearsed input. */
  enum RehearsalPass {
    /** Computes only the outputs with the change. */
    SCREENING,
    /** Also computes the outputs without it, which show whether the change causes a rejection. */
    CONTROLLED
  }

  /** Asks for the outputs of components, now or when their rehearsals have finished. */
  record FetchRehearsal(long epoch, RehearsalPass pass, List<Integer> streamIds)
      implements WorkerPeerMessage {}

  /** Answers a part of one or more {@link FetchRehearsal}s. */
  record RehearsalReply(long epoch, RehearsalPass pass, List<RehearsedOutputs> outputs)
      implements WorkerPeerMessage {}

  /**
   * A component's outputs in a rehearsal, on which its consumers rehearse.
   *
   * @param controlPayloads its outputs in those steps without the change; empty in a screening
   */
  record RehearsedOutputs(int streamId, List<byte[]> payloads, List<byte[]> controlPayloads) {
    public long countBytes() {
      return Stream.concat(payloads.stream(), controlPayloads.stream())
          .mapToLong(payload -> payload.length)
          .sum();
    }
  }
}
