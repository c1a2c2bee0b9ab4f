package io.bumpless.worker.replica;

/** The rare paths of a worker, which the simulator counts to show that its seeds reach them. */
public enum RecoveryPath {
  DIVERGED,
  STEP_CRASHED,
  COPIED_FROM_PEERS,
  SKIPPED_AHEAD,
  COPY_FAILED,
  LOADED_FROM_CUT,
  REPLAYED_FOR_CONSUMER,
  REPLAYED_FOR_RESTORE_POINT,
  SNAPSHOT_COPIED_TO_DISK,
  WRONG_SNAPSHOT_REVOKED,
  INVALID_INPUT_REFETCHED
}
