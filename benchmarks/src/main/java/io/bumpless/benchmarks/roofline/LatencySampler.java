package io.bumpless.benchmarks.roofline;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Times an operation repeatedly, with idle time in between, as between the ticks of a cluster. */
final class LatencySampler {
  private static final long IDLE_NS = 2_000_000;
  private static final int SIGNIFICANT_DIGITS = 3;

  interface Operation {
    void run() throws IOException;
  }

  private LatencySampler() {}

  /** Runs {@code operation} {@code sampleCount} times as a warm-up, and as often timed. */
  static Roofline.Latency measureLatency(int sampleCount, Operation operation) throws IOException {
    for (int index = 0; index < sampleCount; index++) {
      operation.run();
    }
    Histogram durationsNs = new Histogram(SIGNIFICANT_DIGITS);
    for (int index = 0; index < sampleCount; index++) {
      LockSupport.parkNanos(IDLE_NS);
      long startNs = System.nanoTime();
      operation.run();
      durationsNs.recordValue(System.nanoTime() - startNs);
    }
    return new Roofline.Latency(
        durationsNs.getValueAtPercentile(50) / 1e6, durationsNs.getValueAtPercentile(99.9) / 1e6);
  }

  static double measureSeconds(Operation operation) throws IOException {
    long startNs = System.nanoTime();
    operation.run();
    return (System.nanoTime() - startNs) / 1e9;
  }
}
