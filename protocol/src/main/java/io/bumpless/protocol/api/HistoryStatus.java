package io.bumpless.protocol.api;

/**
 * How far back a gateway can explain and replay cycles. A tick is 0 while it has none.
 *
 * @param firstResultTick the oldest tick with answers and commands
 * @param firstInputTick the oldest tick that also has input payloads
 * @param sizeBytes the disk space of both
 */
public record HistoryStatus(long firstResultTick, long firstInputTick, long sizeBytes) {
  public static final HistoryStatus EMPTY = new HistoryStatus(0, 0, 0);
}
