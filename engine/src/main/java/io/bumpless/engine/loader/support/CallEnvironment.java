package io.bumpless.engine.loader.support;

import io.bumpless.model.Timing;
import io.bumpless.sdk.Step;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The time, random numbers and identity hashes that one call into component code sees. They follow
 * from the call's seed and tick alone, so they are equal on every replica.
 */
final class CallEnvironment {
  /** The increment of the SplitMix64 generator. */
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private static final int CLASS_BUCKET_COUNT = 64;

  /** By class, so that scratch objects that only one replica allocates shift few other hashes. */
  private int @Nullable [] objectCounts;

  private @Nullable IdentityHashMap<CallLocal<?>, @Nullable Object> localValues;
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
    localValues = null;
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

  IdentityHashMap<CallLocal<?>, @Nullable Object> getLocalValues() {
    if (localValues == null) {
      localValues = new IdentityHashMap<>();
    }
    return localValues;
  }

  long drawSeed() {
    randomState += GOLDEN_GAMMA;
    return mixBits(randomState);
  }

  int drawIdentityHash(int classHash) {
    if (objectCounts == null) {
      objectCounts = new int[CLASS_BUCKET_COUNT];
    }
    long count = ++objectCounts[classHash & (CLASS_BUCKET_COUNT - 1)];
    return (int) mixBits(((long) classHash << Integer.SIZE) + (timing == null ? -count : count));
  }

  private static long mixBits(long input) {
    long value = (input ^ (input >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
