package io.bumpless.worker.replica;

import io.bumpless.engine.Rehearsal;
import io.bumpless.stream.StreamHub;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the memory of one worker's retained outputs. The largest logs give way first, so large
 * outputs cost only their own region.
 */
public final class OutputLogs {
  private static final long MAX_TOTAL_BYTES = 64 << 20;
  private static final int MAX_LOG_BYTES = 8 << 20;

  /** Covers a consumer's pause or partition, even if a cut completes meanwhile. */
  private static final long EXPORT_RETENTION_US = 6_000_000;

  /** Covers a rehearsal, and a change of fragment boundaries. */
  private static final long INTERNAL_RETENTION_US = 500_000;

  private final StreamHub hub;
  private final EpochTable epochs;
  private final List<OutputLog> logs = new ArrayList<>();
  private int maxLogBytes = MAX_LOG_BYTES;

  public OutputLogs(StreamHub hub, EpochTable epochs) {
    this.hub = hub;
    this.epochs = epochs;
  }

  /**
   * Opens a log of the outputs of {@code replicas}. Exported ones are kept back to the cut, so that
   * a consumer can replay, and those of a slow component until they are due.
   */
  public OutputLog openLog(List<Replica> replicas, long firstTick, boolean isExported) {
    return openLog(replicas, firstTick, isExported, replicas.getFirst().countSlackTicks());
  }

  /** Like the other overload, for outputs that are due {@code slackTicks} after their ticks. */
  OutputLog openLog(List<Replica> replicas, long firstTick, boolean isExported, int slackTicks) {
    long tickCount =
        epochs.getTiming().countTicks(isExported ? EXPORT_RETENTION_US : INTERNAL_RETENTION_US);
    logs.add(
        new OutputLog(
            this,
            hub,
            replicas,
            firstTick,
            Math.max(tickCount, 2L * Rehearsal.MIN_STEP_COUNT) + slackTicks,
            isExported));
    return logs.getLast();
  }

  /** Frees expired frames, and adapts the limit of each log to their total size. */
  public void trimLogs() {
    long totalBytes = 0;
    int largestBytes = 0;
    for (OutputLog log : logs) {
      log.trim();
      totalBytes += log.getSizeBytes();
      largestBytes = Math.max(largestBytes, log.getSizeBytes());
    }
    logs.removeIf(OutputLog::isClosed);
    maxLogBytes =
        totalBytes > MAX_TOTAL_BYTES
            ? Math.min(maxLogBytes, largestBytes) * 3 / 4
            : Math.min(MAX_LOG_BYTES, maxLogBytes + maxLogBytes / 8 + 1024);
  }

  int getMaxLogBytes() {
    return maxLogBytes;
  }
}
