package io.bumpless.model.analysis;

import io.bumpless.model.Timing;

/**
 * Estimates the time from the restart of all nodes until a worker's cycles are on time again, and
 * derives the checkpoint interval from it. The worker starts, loads its states, and replays the
 * ticks since the cut. Gateways refuse inputs meanwhile, so that backlog does not grow.
 * journal/recovery-time.md has the measurements.
 */
public final class RecoveryModel {
  /** The checkpoint interval where no shorter one is needed. */
  public static final long MAX_INTERVAL_US = 10_000_000;

  /** A smaller state is always written whole. */
  public static final long MIN_INCREMENTAL_STATE_BYTES = 16 << 20;

  private static final long MICROSECONDS_PER_SECOND = 1_000_000;

  /** Starting the processes, connecting, and recovering the gateways' logs. */
  private static final long START_US = 5_000_000;

  private static final long LOAD_BYTES_PER_US = 300;

  /** The mean rate at which a replica may write snapshots. */
  private static final long SNAPSHOT_BYTES_PER_US = 16;

  /** Reporting and logging a cut, and the inputs that gateways accept before they refuse any. */
  private static final long EXTRA_REPLAY_US = 3_500_000;

  private static final int MAX_HALVING_COUNT = 3;

  /** An interval is not halved for a smaller gain. */
  private static final long MIN_GAIN_US = 500_000;

  /**
   * The replicas of one worker.
   *
   * @param stepUs their declared time per tick
   */
  public record WorkerLoad(long stepUs, long stateBytes) {
    public WorkerLoad add(WorkerLoad other) {
      return new WorkerLoad(stepUs + other.stepUs, stateBytes + other.stateBytes);
    }
  }

  private RecoveryModel() {}

  /** Returns how often {@link #MAX_INTERVAL_US} is halved for a region with such a worker. */
  public static int countHalvings(WorkerLoad load, Timing timing) {
    int count = 0;
    for (; count < MAX_HALVING_COUNT; count++) {
      long recoveryUs = estimateRecoveryUs(load, timing, MAX_INTERVAL_US >> count);
      long halvedUs = estimateRecoveryUs(load, timing, MAX_INTERVAL_US >> (count + 1));
      if (recoveryUs <= getTargetUs(timing) || recoveryUs - halvedUs < MIN_GAIN_US) {
        break;
      }
    }
    return count;
  }

  /** Returns the recovery time at the worst moment between checkpoints {@code intervalUs} apart. */
  public static long estimateRecoveryUs(WorkerLoad load, Timing timing, long intervalUs) {
    // The managers log cuts together, at most half an interval after they are complete.
    long replayedUs = intervalUs + intervalUs / 2 + EXTRA_REPLAY_US;
    return START_US + estimateLoadUs(load) + timing.countTicks(replayedUs) * load.stepUs();
  }

  public static long estimateLoadUs(WorkerLoad load) {
    return load.stateBytes() / LOAD_BYTES_PER_US;
  }

  /** Returns the power of two of intervals between snapshots that write {@code sizeBytes} each. */
  public static long countIntervals(long sizeBytes, long intervalUs) {
    long count = 1;
    while (count * intervalUs * SNAPSHOT_BYTES_PER_US < sizeBytes) {
      count *= 2;
    }
    return count;
  }

  public static long getTargetUs(Timing timing) {
    return timing.recoveryTimeS() * MICROSECONDS_PER_SECOND;
  }
}
