package io.bumpless.protocol;

import io.bumpless.protocol.api.SnapshotQuery;

/** One idempotent step of a state export or import, which a manager relays to a worker. */
public sealed interface StateOperation {
  /** One part is in flight at a time, and takes 5 ms on a link of 200 Mbit/s. */
  int PART_BYTES = 128 * 1024;

  /** Starts to write the current state of a replica to the worker's disk. */
  record OpenExport(long exportId, int streamId) implements StateOperation {}

  /** Asks for the progress of an export. */
  record DescribeExport(long exportId) implements StateOperation {}

  /** Asks for the part at {@code offset} of an export that is ready. */
  record ReadExport(long exportId, long offset) implements StateOperation {}

  /** Deletes an export. */
  record CloseExport(long exportId) implements StateOperation {}

  /**
   * Appends the part at {@code offset} to an import. Only the first has {@code snapshotSizes}. The
   * last is answered after an fsync.
   */
  record WriteImport(SavedStateId id, long[] snapshotSizes, long crc32c, long offset, byte[] bytes)
      implements StateOperation {}

  /** Asks for the snapshots from which a replay could start. */
  record FindSnapshots(SnapshotQuery query) implements StateOperation {}

  /** Asks for the part at {@code offset} of one of those snapshots. */
  record ReadSnapshot(int streamId, long tick, long offset) implements StateOperation {}
}
