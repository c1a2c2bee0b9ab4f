package io.bumpless.protocol;

import io.bumpless.model.Since;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Between workers: the transfer of snapshots. The destination chooses {@code transferId} and pulls
 * the data, so a source keeps no queue for it.
 */
public sealed interface TransferMessage extends WorkerPeerMessage {
  long transferId();

  /** From the destination to a source. */
  sealed interface Request extends TransferMessage {}

  /** From a source to the destination. */
  sealed interface Reply extends TransferMessage {}

  /**
   * Selects a component's newest stored snapshot in an inclusive range of ticks.
   *
   * @param digest the digest that it must have, or null for any
   */
  record Selector(int streamId, long minTick, long maxTick, @Nullable Integer digest) {
    public boolean acceptsDigest(int actualDigest) {
      return digest == null || digest == actualDigest;
    }
  }

  /** A component's state after {@code tick}. */
  record Snapshot(int streamId, long tick, long sizeBytes) {
    public static final Comparator<Snapshot> NEWEST_FIRST =
        Comparator.comparingLong(Snapshot::tick).reversed().thenComparingInt(Snapshot::streamId);
  }

  /** Asks for the {@link Position} of running replicas whose route has {@code generation}. */
  record GetPosition(long transferId, List<Integer> streamIds, long generation)
      implements Request {}

  /** The lowest and highest next tick of those replicas; both are 0 if one of them has no state. */
  record Position(long transferId, long minNextTick, long maxNextTick) implements Reply {}

  /** Asks running replicas for their states after {@code tick}, once they have stepped it. */
  record OpenLive(long transferId, List<Integer> streamIds, long generation, long tick)
      implements Request {}

  /** Asks for those of the selected snapshots that the receiver has on disk. */
  record OpenStored(long transferId, List<Selector> selectors) implements Request {}

  /**
   * Keeps a transfer open and asks for {@link Opened}, which is empty unless it has needed digests.
   * No block before {@code firstBlock} is needed.
   */
  record KeepOpen(long transferId, int firstBlock, boolean needsDigests) implements Request {}

  /**
   * The snapshots of a transfer. Their blocks are numbered consecutively.
   *
   * @param snapshots empty until running replicas have reached the tick
   * @param digests one for each snapshot; empty until they are computed
   */
  record Opened(long transferId, List<Snapshot> snapshots, List<Integer> digests)
      implements Reply {}

  /** Answers an {@link OpenLive} whose snapshots must wait for the step of a slow component. */
  @Since(4)
  record Stepping(long transferId) implements Reply {}

  /** Asks for a {@link Chunk}. */
  record ReadBlocks(long transferId, int firstBlock, int endBlock) implements Request {}

  /**
   * Consecutive blocks. Sending it transfers the ownership of {@code bytes}, which is reused
   * afterwards.
   */
  record Chunk(long transferId, int firstBlock, byte[] bytes) implements Reply {}

  /** The sender cannot supply the snapshots. */
  record Refused(long transferId) implements Reply {}

  /** Frees the snapshots of a finished or cancelled transfer. */
  record Close(long transferId) implements Request {}

  /** Asks for the {@link ArchivePage} that follows {@code cursor}, or for the first one. */
  record ListArchive(long transferId, @Nullable Snapshot cursor) implements Request {}

  /** Archived snapshots, in the order of {@link Snapshot#NEWEST_FIRST}. */
  record ArchivePage(long transferId, List<Snapshot> snapshots, boolean isLast) implements Reply {}

  /** Asks for those of {@code snapshots} that the receiver has archived. */
  record OpenArchived(long transferId, List<Snapshot> snapshots) implements Request {}

  /**
   * Asks the receiver to copy the archived snapshots of its components that only the sender has.
   */
  record CheckArchive(long transferId) implements TransferMessage {}

  /** The sender has done so. */
  record ArchiveChecked(long transferId) implements TransferMessage {}
}
