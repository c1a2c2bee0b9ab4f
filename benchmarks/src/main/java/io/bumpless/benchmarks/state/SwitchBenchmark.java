package io.bumpless.benchmarks.state;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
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
 * The time of one step on the event loop, with and without a switch to a new version before it. The
 * extra time of a switch is its difference from {@code NONE}.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 5)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup methods.
public class SwitchBenchmark {
  /** What happens between the last step and the measured one. */
  public enum Change {
    NONE,
    SWAP,
    MIGRATION
  }

  @Param({"1", "64", "2048", "8192"})
  public long stateMib;

  @Param({"4000"})
  public int writesPerTick;

  @Param public Change change;

  private RunningProbe probe;
  private Instance successor;
  private @Nullable Migration migration;
  private int stateFormat;

  @Setup(Level.Trial)
  public void createState() {
    probe = new RunningProbe(stateMib, writesPerTick);
    probe.runSteps(1000);
  }

  @Setup(Level.Iteration)
  public void prepareChange() {
    if (change == Change.MIGRATION) {
      stateFormat = (stateFormat + 1) % Long.SIZE;
    }
    successor = probe.loadInstance(stateFormat);
    if (change == Change.MIGRATION) {
      migration = successor.startMigration(probe.getState());
      migration.advance(Long.MAX_VALUE);
    }
    probe.runSteps(100);
  }

  @Benchmark
  public void switchAndStep() {
    if (change != Change.NONE) {
      probe.switchTo(successor, migration);
    }
    probe.runSteps(1);
  }

  @TearDown(Level.Trial)
  public void closeState() {
    probe.close();
  }
}
