package io.bumpless.engine.loader;

import io.bumpless.model.Timing;
import io.bumpless.sdk.Step;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The time, random numbers and identity hashes that one call into component code sees. They follow
 * from the call's seed and tick alone, so they are equal on every replica.
 */
final class CallEnvironment {
  /** The increment of the SplitMix64 generator. */
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private static final int CLASS_BUCKET_COUNT = 64;

  /** The multiplicative inverse of {@link #GOLDEN_GAMMA}, modulo 2^64. */
  private static final long INVERSE_GAMMA = 0xF1DE83E19937733DL;

  /** Outside a step: by class. */
  private int @Nullable [] objectCounts;

  /**
   * In a step: by class and {@link #callPath}. Whether a step allocates scratch objects differs
   * between replicas, and must not shift the hashes of other objects.
   */
  private @Nullable Long2LongCounterMap countsByPath;

  /** A hash of the {@link AllocationSites} that are in progress. */
  private long callPath;

  private @Nullable Timing timing;
  private @Nullable Step step;
  private long randomState;
  private boolean isStopwatchRunning;
  private long stopwatchStartNs;

  /** Starts a call. {@code timing} and {@code step} are null unless it is a step. */
  void reset(long seed, @Nullable Timing timing, @Nullable Step step) {
    this.timing = timing;
    this.step = step;
    randomState = seed;
    objectCounts = null;
    countsByPath = null;
    callPath = 0;
    isStopwatchRunning = false;
  }

  /** Returns the start of the tick, or 0 outside a step. */
  long getUnixUs() {
    return timing == null || step == null ? 0 : timing.getStartUs(step.getTick());
  }

  /** Drops {@code line} outside a step. */
  void writeLogLine(String line) {
    if (step != null) {
      step.log(line);
    }
  }

  /** Returns 0 at first, and then the real time since that first reading. */
  long readStopwatchNs() {
    long nowNs = System.nanoTime();
    if (!isStopwatchRunning) {
      isStopwatchRunning = true;
      stopwatchStartNs = nowNs;
    }
    return nowNs - stopwatchStartNs;
  }

  long drawSeed() {
    randomState += GOLDEN_GAMMA;
    return mixBits(randomState);
  }

  void enterSite(int siteHash) {
    callPath = (callPath + siteHash) * GOLDEN_GAMMA;
  }

  void exitSite(int siteHash) {
    callPath = callPath * INVERSE_GAMMA - siteHash;
  }

  int drawIdentityHash(int classHash) {
    if (timing != null) {
      if (countsByPath == null) {
        countsByPath = new Long2LongCounterMap(0);
      }
      long key = mixBits(callPath + classHash);
      return (int) mixBits(key + countsByPath.incrementAndGet(key));
    }
    if (objectCounts == null) {
      objectCounts = new int[CLASS_BUCKET_COUNT];
    }
    long count = ++objectCounts[classHash & (CLASS_BUCKET_COUNT - 1)];
    return (int) mixBits(((long) classHash << Integer.SIZE) - count);
  }

  private static long mixBits(long input) {
    long value = (input ^ (input >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
