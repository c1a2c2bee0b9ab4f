package io.bumpless.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between workers: snapshots of component state, and the outputs of rehearsals. */
public sealed interface WorkerPeerMessage extends Message {

  /** Asks for the newest snapshot of a component in the inclusive range of ticks. */
  record SnapshotQuery(
      long queryId, int streamId, long minimumTick, long maximumTick, boolean acceptsLive) {}

  /**
   * A component's state after {@code tick}.
   *
   * @param isLive true for a running replica, whose snapshot has the tick at which it is first
   *     read; false for a snapshot on disk
   */
  record SnapshotOffer(long tick, long sizeBytes, boolean isLive) {}

  /** The answer to one query; {@code offer} is null if the sender has no snapshot in the range. */
  record SnapshotAnswer(long queryId, @Nullable SnapshotOffer offer) {}

  /** Asks for {@link SnapshotsFound}. */
  record FindSnapshots(List<SnapshotQuery> queries) implements WorkerPeerMessage {}

  /** One answer per query. */
  record SnapshotsFound(List<SnapshotAnswer> answers) implements WorkerPeerMessage {}

  /**
   * Asks for a {@link SnapshotChunk}. The first request of a transfer opens the snapshot.
   *
   * @param tick the snapshot's tick, or {@link #CURRENT_TICK} until the first chunk has named it
   * @param length the maximum size of the chunk; 0 asks for the checksums alone, which a running
   *     replica before {@code tick} sends once it has stepped it
   * @param receivedBytes the receiver has everything before this offset
   */
  record ReadSnapshot(
      long transferId, int streamId, long tick, long offset, int length, long receivedBytes)
      implements WorkerPeerMessage {
    public static final long CURRENT_TICK = -1;
  }

  /**
   * Part of a snapshot. Sending it transfers the ownership of {@code bytes}, which is reused
   * afterwards.
   *
   * @param startChecksum the CRC-32C of the sender's image before {@code offset}
   * @param endChecksum the CRC-32C of the sender's image up to the end of {@code bytes}
   */
  record SnapshotChunk(
      long transferId,
      long tick,
      long sizeBytes,
      long offset,
      byte[] bytes,
      int startChecksum,
      int endChecksum)
      implements WorkerPeerMessage {}

  /** The sender cannot supply the snapshot any more. */
  record SnapshotUnavailable(long transferId) implements WorkerPeerMessage {}

  /** Frees the snapshot of a finished or cancelled transfer. */
  record CloseSnapshot(long transferId) implements WorkerPeerMessage {}

  /** Asks for {@link RehearsalOutputs}, now or when the rehearsal has finished. */
  record FetchRehearsal(long epoch, int streamId) implements WorkerPeerMessage {}

  /** A component's outputs in the rehearsal of {@code epoch}, on which its consumers rehearse. */
  record RehearsalOutputs(long epoch, int streamId, List<byte[]> payloads)
      implements WorkerPeerMessage {}
}
