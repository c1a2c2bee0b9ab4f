package io.bumpless.gateway;

import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.gateway.sealing.InputArchive;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares the free disk space between the result log and the input archive. */
final class HistoryRetention {
  /**
   * Clients resolve their cycles from the result log, so it keeps this much even on a full disk.
   */
  static final long MIN_RESULT_BYTES = 1L << 30;

  /** The part of the file system that stays free for seal logs, snapshots and other programs. */
  private static final double RESERVED_FRACTION = 0.2;

  private static final long INTERVAL_NS = 10_000_000_000L;
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRetention.class);

  /** Each may use half of the available space, and whatever the other leaves unused. */
  record Limits(long resultBytes, long inputBytes) {
    static Limits compute(Storage.Space space, long usedResultBytes, long usedInputBytes) {
      long reservedBytes = (long) (RESERVED_FRACTION * (double) space.totalBytes());
      long budgetBytes =
          Math.max(0, space.usableBytes() - reservedBytes + usedResultBytes + usedInputBytes);
      return new Limits(
          Math.max(MIN_RESULT_BYTES, Math.max(budgetBytes / 2, budgetBytes - usedInputBytes)),
          Math.max(budgetBytes / 2, budgetBytes - usedResultBytes));
    }
  }

  private final Environment environment;
  private final ResultLog results;
  private final InputArchive inputs;
  private final BooleanSupplier isCopying;
  private boolean hasInputSpace = true;

  HistoryRetention(
      Environment environment, ResultLog results, InputArchive inputs, BooleanSupplier isCopying) {
    this.environment = environment;
    this.results = results;
    this.inputs = inputs;
    this.isCopying = isCopying;
  }

  void start() {
    Scheduler scheduler = environment.scheduler();
    Callable<Storage.Space> readSpace = environment.storage()::getSpace;
    Consumer<Storage.Space> applyLimits = this::applyLimits;
    scheduler.scheduleRepeating(
        INTERVAL_NS, () -> scheduler.submit(Scheduler.Executor.DISK, readSpace, applyLimits));
  }

  HistoryStatus getStatus() {
    long firstResultTick = results.getFirstTick();
    return new HistoryStatus(
        firstResultTick,
        Math.max(firstResultTick, inputs.getFirstTick()),
        results.getSizeBytes() + inputs.getSizeBytes());
  }

  private void applyLimits(Storage.Space space) {
    Limits limits = Limits.compute(space, results.getSizeBytes(), inputs.getSizeBytes());
    if (hasInputSpace && limits.inputBytes() == 0) {
      LOGGER.warn(
          "The disk has usableBytes={} of totalBytes={}, less than reservedFraction={}; deleting the input history, which explain and replay need",
          space.usableBytes(),
          space.totalBytes(),
          RESERVED_FRACTION);
    }
    hasInputSpace = limits.inputBytes() > 0;
    results.setDiskLimit(limits.resultBytes());
    // Copied inputs are stored before their results.
    inputs.deleteExpiredSegments(
        isCopying.getAsBoolean() ? 0 : results.getFirstTick(), limits.inputBytes());
  }
}
