package io.bumpless.protocol;

import java.util.List;

/**
 * Between workers: snapshots of component state, the outputs of rehearsals, and recorded outputs.
 */
public sealed interface WorkerPeerMessage extends Message
    permits TransferMessage,
        WorkerPeerMessage.FetchRehearsal,
        WorkerPeerMessage.RehearsalOutputs,
        WorkerPeerMessage.FetchOutput,
        WorkerPeerMessage.FetchedOutput {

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

  /** Asks for the recorded payload that has the digest of {@code reference}. */
  record FetchOutput(int streamId, long tick, RecordedOutputs.Output reference)
      implements WorkerPeerMessage {}

  /** The answer to a {@link FetchOutput}. The payload is empty if the worker lacks it. */
  record FetchedOutput(int streamId, long tick, byte[] payload) implements WorkerPeerMessage {}
}
