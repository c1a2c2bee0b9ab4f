package io.bumpless.benchmarks.grid;

import io.bumpless.components.estimator.RobustEstimatorType;
import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * One step of the estimator on a ring of 118 buses. The ratio of {@code TABLES_AND_BUDGET} to
 * {@code PLAIN_ARRAYS} is the cost of state access plus the execution budget.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 4, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@Fork(3)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup method.
public class EstimatorBenchmark {
  private static final int BUS_COUNT = 118;

  /** Every variant runs the same source code, on payloads in heap arrays. */
  public enum Variant {
    /** Uninstrumented classes, with state in a {@code long[]}. */
    PLAIN_ARRAYS,
    /** Uninstrumented classes, with state in off-heap tables with an undo log. */
    TABLES,
    /** As on a worker: off-heap tables, and instrumented classes, including EJML's. */
    TABLES_AND_BUDGET
  }

  @Param public Variant variant;

  private final Value[] inputs = {new Value()};
  private final Value output = new Value();
  private Instance instance;
  private io.bumpless.engine.State state;
  private long tick;

  @Setup
  public void createEstimator() {
    ComponentDefinition definition =
        new ComponentDefinition(
            "estimator",
            "state-estimator-2",
            null,
            "2",
            List.of("aggregator"),
            List.of(),
            1000,
            createParameters(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    instance =
        switch (variant) {
          case PLAIN_ARRAYS ->
              Instance.createUninstrumented(
                  new ArrayBackedType(new RobustEstimatorType()), definition);
          case TABLES -> Instance.createUninstrumented(new RobustEstimatorType(), definition);
          case TABLES_AND_BUDGET -> new Instance(ComponentCode.getBuiltIn(), definition);
        };
    state = instance.createState().runToCompletion();
    // A flat profile: every voltage is 1 per unit, and no current flows.
    ByteBuffer frame =
        ByteBuffer.allocate((2 + 9 * BUS_COUNT) * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int busIndex = 0; busIndex < BUS_COUNT; busIndex++) {
      frame.putDouble((2 + 9 * busIndex) * Double.BYTES, 1);
    }
    inputs[0].wrap(ValueKind.PRESENT, frame.array(), 0, frame.capacity());
  }

  @Benchmark
  public void runStep() {
    instance.step(state, tick++, inputs, output);
    if (output.kind() != ValueKind.PRESENT) {
      throw new IllegalStateException(instance.getLastFailure());
    }
  }

  private static SortedMap<String, String> createParameters() {
    StringBuilder buses = new StringBuilder();
    StringBuilder branches = new StringBuilder();
    StringBuilder measurements = new StringBuilder();
    for (int bus = 1; bus <= BUS_COUNT; bus++) {
      buses.append(bus).append(';');
      branches.append("%d %d 0.01 0.1 0 0 0 0 0 0 1;".formatted(bus, bus % BUS_COUNT + 1));
      measurements.append("V%d F%<d T%<d ".formatted(bus));
    }
    return new TreeMap<>(
        Map.of(
            "case",
            "mpc.bus = [" + buses + "]; mpc.branch = [" + branches + "];",
            "measurements",
            measurements.toString()));
  }
}
