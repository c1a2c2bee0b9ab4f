package io.bumpless.benchmarks.state;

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

/** The background time to initialize and to migrate a whole state, including first touch. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 0)
@Measurement(iterations = 3)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup methods.
public class BulkBenchmark {
  @Param({"2048"})
  public long stateMib;

  private RunningProbe probe;

  @Setup(Level.Trial)
  public void createState() {
    probe = new RunningProbe(stateMib, 0);
  }

  @Benchmark
  public void initializeState() {
    probe.loadInstance(0).createState().runToCompletion().close();
  }

  @Benchmark
  public void migrateState() {
    probe.loadInstance(1).startMigration(probe.getState()).runToCompletion().close();
  }

  @TearDown(Level.Trial)
  public void closeState() {
    probe.close();
  }
}
