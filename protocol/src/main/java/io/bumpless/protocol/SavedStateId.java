package io.bumpless.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a saved state: a snapshot that workers keep apart from those of cuts. It is stored and
 * transferred as the snapshot of a stream that no component has, so {@code streamId} is never
 * positive.
 */
public record SavedStateId(int streamId, long tick) {
  private static final int IMPORT_STREAM_ID = 0;
  private static final int FIRST_PART_STREAM_ID = -(1 << 30);
  private static final int EXPORT_STREAM_ID = -Integer.MAX_VALUE;

  /** Identifies an import by its entry in the managers' log, because a client can reuse an id. */
  public static SavedStateId ofImport(long logIndex) {
    return new SavedStateId(IMPORT_STREAM_ID, logIndex);
  }

  /** Identifies the first snapshot of an import that has parts. */
  public static SavedStateId ofFirstPart(long logIndex) {
    return new SavedStateId(FIRST_PART_STREAM_ID, logIndex);
  }

  /** Identifies the snapshot at {@code index} of the import that starts with this one. */
  public SavedStateId selectPart(int index) {
    return new SavedStateId(streamId - index, tick);
  }

  public static SavedStateId ofExport(long exportId) {
    return new SavedStateId(EXPORT_STREAM_ID, exportId);
  }

  /** Identifies the state of a component just before the activation of {@code epoch}. */
  public static SavedStateId ofRestorePoint(int componentStreamId, long epoch) {
    return new SavedStateId(-componentStreamId, epoch);
  }

  public boolean isRestorePoint() {
    return streamId < IMPORT_STREAM_ID && streamId > FIRST_PART_STREAM_ID;
  }

  /** Returns the stream of the component whose state this restore point holds. */
  public int getComponentStreamId() {
    return -streamId;
  }

  /** The inverse of {@link #createSelector}. */
  public static SavedStateId ofSelector(TransferMessage.Selector selector) {
    return new SavedStateId(selector.streamId(), selector.minTick());
  }

  /** Selects this saved state, with {@code digest} unless that is null. */
  public TransferMessage.Selector createSelector(@Nullable Integer digest) {
    return new TransferMessage.Selector(streamId, tick, tick, digest);
  }

  /** Returns true if the snapshots of {@code streamId} are saved states. */
  public static boolean isReserved(int streamId) {
    return streamId <= 0;
  }
}
