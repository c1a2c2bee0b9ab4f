package io.bumpless.benchmarks.state;

import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.engine.state.FrozenTables;
import io.bumpless.engine.state.SnapshotPolicy;
import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.engine.state.TableSet;
import java.util.List;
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

/**
 * Both snapshot designs, while each of 10 steps rewrites the same contiguous fifth of a 16 MiB
 * state word by word, as an estimator rewrites a matrix. The reader has not reached that part.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 5)
@Measurement(iterations = 3)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup methods.
public class DenseSnapshotBenchmark {
  private static final long WORD_COUNT = 2 << 20;
  private static final int STEP_COUNT = 10;

  @Param public SnapshotPolicy policy;

  private TableSet tables;
  private long extraBytes;

  @Setup(Level.Trial)
  public void createTables() {
    TableLayout layout = new TableLayout("words", Long.BYTES, WORD_COUNT, false);
    tables =
        new TableSet(
            new StateLayout("dense", List.of(layout)),
            List.of(StoredTable.allocate(layout, WORD_COUNT)));
  }

  @Benchmark
  public void rewriteDuringSnapshot() {
    try (FrozenTables snapshot = tables.freeze(policy)) {
      for (int step = 0; step < STEP_COUNT; step++) {
        tables.beginStep();
        for (long wordIndex = 0; wordIndex < WORD_COUNT / 5; wordIndex++) {
          tables.prepareWrite(0, wordIndex, 1);
          tables.getTable(0).getWords().set(wordIndex, step);
        }
        tables.endStep(true);
      }
      extraBytes = snapshot.getExtraBytes();
    }
  }

  @TearDown(Level.Iteration)
  public void printExtraMemory() {
    System.out.printf("extra memory %.1f%%, total ", 100.0 * extraBytes / tables.getSizeBytes());
    FreedMemory.release(Long.MAX_VALUE);
  }

  @TearDown(Level.Trial)
  public void closeTables() {
    tables.close();
  }
}
