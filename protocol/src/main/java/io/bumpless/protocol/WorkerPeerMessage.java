package io.bumpless.protocol;

/** Between workers. */
public sealed interface WorkerPeerMessage extends Message {
  /** Asks which snapshots of each component the receiver can supply. */
  record FindSnapshots(int[] streamIds) implements WorkerPeerMessage {}
}
