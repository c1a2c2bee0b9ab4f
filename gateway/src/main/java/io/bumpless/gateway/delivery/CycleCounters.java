package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayReport;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** The cycle statistics of one group. */
final class CycleCounters {
  long acceptedCount;
  long refusedCount;
  long lateCount;
  long failedCount;

  private final LongArrayList latenciesUs = new LongArrayList();
  private long medianLatencyUs;
  private long maxLatencyUs;

  /** Records the time from the start of a tick to its last command. */
  void recordLatency(long latencyUs) {
    latenciesUs.addLong(latencyUs);
  }

  /** Publishes the latencies since the previous call. */
  void finishInterval() {
    long[] sortedUs = latenciesUs.toLongArray();
    Arrays.sort(sortedUs);
    medianLatencyUs = sortedUs.length == 0 ? 0 : sortedUs[sortedUs.length / 2];
    maxLatencyUs = sortedUs.length == 0 ? 0 : sortedUs[sortedUs.length - 1];
    latenciesUs.clear();
  }

  GatewayReport.CycleStatistics getStatistics() {
    return new GatewayReport.CycleStatistics(
        acceptedCount, refusedCount, lateCount, failedCount, medianLatencyUs, maxLatencyUs);
  }
}
