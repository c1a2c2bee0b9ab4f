package io.bumpless.benchmarks.state;

import io.bumpless.components.probe.ProbeType;
import io.bumpless.engine.Instance;
import io.bumpless.engine.StepPrefetcher;
import io.bumpless.engine.binding.StepContext;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time of one step when a worker steps thousands of small components in turn, so that each step
 * misses the processor's caches.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
public class StepBenchmark {
  private static final int INSTANCE_COUNT = 4000;
  private static final int CACHE_LINE_WORDS = 8;

  @Param({"0", "1024"})
  public long stateBytes;

  @Param({"false", "true"})
  public boolean isJar;

  @Param({"false", "true"})
  public boolean isPrefetched;

  /** What the rest of the machine reads between two ticks. */
  @Param({"64"})
  public int evictedMib;

  private final Instance[] instances = new Instance[INSTANCE_COUNT];
  private final io.bumpless.engine.State[] states = new io.bumpless.engine.State[INSTANCE_COUNT];
  private final StepContext context = new StepContext();
  private final Value[] inputs = {new Value()};
  private final Value output = new Value();
  private long[] otherData = {};
  private long tick;

  @Setup(Level.Trial)
  public void loadReplicas() throws IOException {
    ComponentCode code = isJar ? loadComponentsAsJar() : ComponentCode.getBuiltIn();
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, INSTANCE_COUNT).boxed().toList());
    // A worker does not step its replicas in the order in which it has loaded them.
    Collections.shuffle(indexes, new Random(1));
    for (int index : indexes) {
      instances[index] =
          new Instance(code, defineProbe(index), new Timing(20, 0, 0), ClassScope.LIVE);
      states[index] = instances[index].createState().runToCompletion();
    }
    inputs[0].wrap(ValueKind.PRESENT, new byte[64], 0, 64);
    otherData = new long[evictedMib * (1 << 20) / Long.BYTES];
  }

  @Setup(Level.Invocation)
  public void evictCaches() {
    for (int index = 0; index < otherData.length; index += CACHE_LINE_WORDS) {
      otherData[index]++;
    }
  }

  @Benchmark
  @OperationsPerInvocation(INSTANCE_COUNT)
  public long stepReplicas() {
    tick++;
    long sum = 0;
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      if (isPrefetched && index % StepPrefetcher.STEP_COUNT == 0) {
        sum += StepPrefetcher.prefetchSteps(instances, states, index);
      }
      instances[index].step(context, states[index], tick, inputs, output);
      states[index].migrateWrites();
    }
    return sum;
  }

  private static ComponentCode loadComponentsAsJar() throws IOException {
    try (InputStream jar =
        ProbeType.class.getProtectionDomain().getCodeSource().getLocation().openStream()) {
      return ComponentCode.loadJar(jar.readAllBytes());
    }
  }

  private ComponentDefinition defineProbe(int index) {
    return new ComponentDefinition(
        "relay-" + index,
        "probe",
        null,
        "1",
        List.of("input"),
        List.of(),
        5,
        new TreeMap<>(Map.of("state_bytes", Long.toString(stateBytes))),
        ComponentDefinition.FailedInputPolicy.FAIL,
        false);
  }
}
