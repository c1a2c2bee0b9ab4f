package io.bumpless.worker.snapshot;

import io.bumpless.model.analysis.RecoveryModel;

/**
 * Which snapshots are written as deltas, and when those are compacted.
 *
 * @param minStateBytes a smaller state is always written whole
 * @param maxDeltaCount the longest chain of deltas at which a compaction starts
 */
public record IncrementalPolicy(long minStateBytes, int maxDeltaCount) {
  public static final IncrementalPolicy DEFAULT =
      new IncrementalPolicy(RecoveryModel.MIN_INCREMENTAL_STATE_BYTES, 64);

  private static final int STATE_BYTES_PER_LOG_BYTE = 8;
  private static final long MIN_LOG_LIMIT_BYTES = 1024;

  /** Returns the limit of a state's write log in memory. */
  static long getMaxLogBytes(long stateBytes) {
    return Math.max(MIN_LOG_LIMIT_BYTES, stateBytes / STATE_BYTES_PER_LOG_BYTE);
  }

  /** Returns the size of a chain of deltas at which a compaction starts. */
  static long getMaxChainBytes(long stateBytes) {
    return 2 * getMaxLogBytes(stateBytes);
  }
}
