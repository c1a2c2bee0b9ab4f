package io.bumpless.benchmarks.roofline;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;

/** Measures the latency of dependent reads, which bounds a step with scattered state accesses. */
final class MemoryRoofline {
  private static final long CACHE_LINE_BYTES = 64;
  private static final int MAX_CHAIN_LENGTH = 1 << 22;

  private MemoryRoofline() {}

  /** Overwrites {@code memory} with a random cycle of offsets, and returns the time per read. */
  static double measureReadLatencyNs(MemorySegment memory) {
    long lineCount = memory.byteSize() / CACHE_LINE_BYTES;
    int chainLength = (int) Math.min(lineCount, MAX_CHAIN_LENGTH);
    long strideBytes = lineCount / chainLength * CACHE_LINE_BYTES;
    // Inserting each element after a random earlier one keeps all of them in a single cycle.
    SplittableRandom random = new SplittableRandom(1);
    memory.set(JAVA_LONG, 0, 0);
    for (int index = 1; index < chainLength; index++) {
      long predecessor = random.nextInt(index) * strideBytes;
      memory.set(JAVA_LONG, index * strideBytes, memory.get(JAVA_LONG, predecessor));
      memory.set(JAVA_LONG, predecessor, index * strideBytes);
    }
    long startNs = System.nanoTime();
    long offset = 0;
    long readCount = 0;
    do {
      offset = memory.get(JAVA_LONG, offset);
      readCount++;
    } while (offset != 0);
    return (double) (System.nanoTime() - startNs) / readCount;
  }
}
