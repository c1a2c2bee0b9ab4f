package io.bumpless.worker.snapshot;

/** The paths of incremental snapshots that the simulator counts. */
public enum SnapshotPath {
  DELTA_WRITTEN,
  DELTAS_COMPACTED,
  WRITE_LOG_OVERFLOWED,
  CORRUPT_MEMORY_FOUND
}
