package io.bumpless.benchmarks.roofline;

import io.bumpless.benchmarks.harness.ResultTable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** The hardware limits of this machine, for the path of a cycle and for moving state. */
public record Roofline(Latency hops, Latency sync, StateLimits state) {
  /** Substation to gateway, a round trip to seal, 8 stages, then gateway and substation. */
  private static final int HOP_COUNT = 12;

  /** One tick of the reference load: 400 inputs of 100 bytes. */
  private static final int TICK_BYTES = 40_000;

  private static final long MIB = 1 << 20;

  /** Two percentiles of an operation's duration. */
  public record Latency(double p50Ms, double p999Ms) {}

  /** The time that one thread needs for each operation on {@code sizeMib} of state. */
  public record StateLimits(
      int sizeMib,
      double firstTouchS,
      double copyS,
      double transferS,
      double diskWriteS,
      double readLatencyNs) {}

  /** Measures an otherwise idle machine, and the disk that holds {@code directory}. */
  public static Roofline measureMachine(Path directory, int stateMib, int sampleCount)
      throws IOException {
    if (stateMib < 1 || sampleCount < 1) {
      throw new IllegalArgumentException(
          "stateMib=%d and sampleCount=%d must be positive".formatted(stateMib, sampleCount));
    }
    DiskRoofline disk = new DiskRoofline(directory);
    return new Roofline(
        NetworkRoofline.measureHops(HOP_COUNT, TICK_BYTES, sampleCount),
        disk.measureSync(TICK_BYTES, sampleCount),
        measureStateLimits(disk, stateMib));
  }

  /** Returns the latency floor of a cycle: the hops plus one sync, percentile by percentile. */
  public Latency getFloor() {
    return new Latency(hops.p50Ms + sync.p50Ms, hops.p999Ms + sync.p999Ms);
  }

  public String formatTables() {
    ResultTable cycle = new ResultTable("cycle path, 40 kB", "p50 ms", "p99.9 ms");
    cycle.addRow(HOP_COUNT + " loopback TCP hops", hops.p50Ms, hops.p999Ms);
    cycle.addRow("Write and fdatasync", sync.p50Ms, sync.p999Ms);
    cycle.addRow("Floor: their sum", getFloor().p50Ms, getFloor().p999Ms);
    ResultTable bulk = new ResultTable(state.sizeMib + " MiB of state", "result", "unit");
    bulk.addRow("First touch of new memory", state.firstTouchS * 1000, "ms");
    bulk.addRow("Copy", state.copyS * 1000, "ms");
    bulk.addRow("Loopback TCP transfer", state.transferS * 1000, "ms");
    bulk.addRow("Disk write and fsync", state.diskWriteS * 1000, "ms");
    bulk.addRow("One dependent random read", state.readLatencyNs, "ns");
    return cycle + "\n" + bulk;
  }

  /** Returns views of 1 MiB each, because a buffer holds less than 2 GiB. */
  static List<ByteBuffer> splitIntoChunks(MemorySegment memory) {
    return LongStream.range(0, memory.byteSize() / MIB)
        .mapToObj(index -> memory.asSlice(index * MIB, MIB).asByteBuffer())
        .toList();
  }

  private static StateLimits measureStateLimits(DiskRoofline disk, int sizeMib) throws IOException {
    try (Arena arena = Arena.ofShared()) {
      // An arena zeroes what it allocates, and so touches every page.
      long startNs = System.nanoTime();
      MemorySegment source = arena.allocate(sizeMib * MIB, Long.BYTES);
      double firstTouchS = (System.nanoTime() - startNs) / 1e9;
      MemorySegment target = arena.allocate(sizeMib * MIB, Long.BYTES);
      // A virtual disk may skip blocks of zeros.
      byte[] randomBytes = new byte[(int) MIB];
      new SplittableRandom(1).nextBytes(randomBytes);
      splitIntoChunks(source).forEach(chunk -> chunk.put(randomBytes));
      return new StateLimits(
          sizeMib,
          firstTouchS,
          LatencySampler.measureSeconds(() -> target.copyFrom(source)),
          NetworkRoofline.measureTransfer(source, target),
          disk.measureWrite(source),
          MemoryRoofline.measureReadLatencyNs(target));
    }
  }
}
