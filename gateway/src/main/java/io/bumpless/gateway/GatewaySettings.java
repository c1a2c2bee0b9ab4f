package io.bumpless.gateway;

import io.bumpless.gateway.delivery.log.ResultRetention;

/**
 * The storage limits of a gateway.
 *
 * @param sealLogLimitBytes once the records after the cuts have this size, each group with at least
 *     an equal share of it refuses inputs until a cut frees space
 * @param sealRecordLimit the same for the count of those records, whose index is on the heap
 */
public record GatewaySettings(
    long sealLogLimitBytes,
    long sealRecordLimit,
    int sealSegmentBytes,
    ResultRetention resultRetention) {
  /** About twice the peak memory of a record's index, which it has while the log is opened. */
  private static final long HEAP_BYTES_PER_RECORD = 128;

  public static final GatewaySettings DEFAULT =
      new GatewaySettings(
          16L << 30,
          16 << 20,
          new ResultRetention(ResultRetention.DEFAULT_DURATION, Long.MAX_VALUE));

  /** Derives {@code sealRecordLimit} from the maximum heap size. */
  public GatewaySettings(
      long sealLogLimitBytes, int sealSegmentBytes, ResultRetention resultRetention) {
    this(
        sealLogLimitBytes,
        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RECORD,
        sealSegmentBytes,
        resultRetention);
  }
}
