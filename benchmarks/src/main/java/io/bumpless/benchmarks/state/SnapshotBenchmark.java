package io.bumpless.benchmarks.state;

import io.bumpless.engine.Snapshot;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.engine.state.SnapshotPolicy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Both snapshot designs, while a reader copies the bytes at an even pace in simulated time. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 3)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup methods.
public class SnapshotBenchmark {
  private static final int RATE_HZ = 20;

  @Param({"16", "2048"})
  public long stateMib;

  /** A link of 200 Mbit/s, and the pace of a checkpoint. */
  @Param({"24", "64"})
  public long readerMibPerSecond;

  @Param({"4000"})
  public int writesPerTick;

  @Param public SnapshotPolicy policy;

  private RunningProbe probe;
  private long[] stepNs;
  private long openNs;
  private long extraBytes;

  @Setup(Level.Trial)
  public void createState() {
    probe = new RunningProbe(stateMib, writesPerTick);
    stepNs = new long[(int) Math.ceilDiv(stateMib * RATE_HZ, readerMibPerSecond)];
  }

  @Benchmark
  public void copyWhileStepping() {
    long openStartNs = System.nanoTime();
    try (Snapshot snapshot = probe.getState().openSnapshot(policy)) {
      openNs = System.nanoTime() - openStartNs;
      ByteBuffer part =
          ByteBuffer.allocate((int) Math.ceilDiv(snapshot.getSizeBytes(), stepNs.length));
      long offset = 0;
      for (int tick = 0; tick < stepNs.length; tick++) {
        long startNs = System.nanoTime();
        probe.runSteps(1);
        stepNs[tick] = System.nanoTime() - startNs;
        offset += snapshot.read(offset, part.clear());
        snapshot.release(offset);
      }
      extraBytes = snapshot.getExtraBytes();
    }
  }

  @TearDown(Level.Iteration)
  public void printCosts() {
    Arrays.sort(stepNs);
    System.out.printf(
        "open %d us, median step %d us, slowest step %d us, extra memory %.1f%%, total ",
        openNs / 1000,
        stepNs[stepNs.length / 2] / 1000,
        stepNs[stepNs.length - 1] / 1000,
        100.0 * extraBytes / (stateMib << 20));
    FreedMemory.release(Long.MAX_VALUE);
  }

  @TearDown(Level.Trial)
  public void closeState() {
    probe.close();
  }
}
