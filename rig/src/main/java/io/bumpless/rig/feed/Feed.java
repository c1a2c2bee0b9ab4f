package io.bumpless.rig.feed;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * How a simulated substation sends. Each sample is a pure function of the seed, so the verifier
 * regenerates the payloads and the history need not store them.
 *
 * @param isExempt true if its cycles are checked for safety only
 */
public record Feed(
    PayloadSource payloads,
    long delayUs,
    long jitterUs,
    double dropPercent,
    double duplicatePercent,
    boolean isExempt) {

  /** What a substation does at one tick. {@code delayUs} counts from the start of the tick. */
  public record Sample(byte[] payload, long delayUs, boolean isDropped, boolean isDuplicated) {}

  /** Returns a feed that sends {@code sizeBytes} random bytes at the start of every tick. */
  public static Feed createRandom(int sizeBytes) {
    return new Feed(new PayloadSource.RandomBytes(sizeBytes), 0, 0, 0, 0, false);
  }

  /** Returns the sample of {@code substation} at {@code tickIndex} ticks after the first. */
  public Sample createSample(long seed, String substation, long tickIndex, int rateHz) {
    long state = seed;
    for (int index = 0; index < substation.length(); index++) {
      state = mixBits(state) + substation.charAt(index);
    }
    RandomGenerator random = new SplittableRandom(mixBits(state) + tickIndex);
    return new Sample(
        payloads.getPayload(TimeUnit.SECONDS.toNanos(tickIndex) / rateHz, random),
        delayUs + random.nextLong(jitterUs + 1),
        random.nextDouble(100) < dropPercent,
        random.nextDouble(100) < duplicatePercent);
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
