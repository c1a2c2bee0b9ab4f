package io.bumpless.benchmarks.planning;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to analyze a change of every estimator, with components spread over 60 workers. */
@State(Scope.Thread)
@BenchmarkMode(org.openjdk.jmh.annotations.Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 2)
@Measurement(iterations = 5)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup methods.
public class AdmissionBenchmark {
  private static final int[] STAGE_WIDTHS = {20, 20, 1, 9, 10, 20, 20, 20};
  private static final int WORKER_COUNT = 60;
  private static final int REPLICA_COUNT = 3;

  @Param({"2400", "24000"})
  public int componentCount;

  private Topology topology;
  private Mode oldMode;
  private Mode newMode;

  @Setup
  public void createModes() {
    topology =
        new Topology(
            IntStream.range(0, WORKER_COUNT)
                .mapToObj(
                    index ->
                        new Topology.Node("w" + index, NodeRole.WORKER, "z" + index % 3, 1L << 30))
                .toList(),
            List.of());
    oldMode = createGrid(20);
    newMode = createGrid(30);
  }

  @Benchmark
  public Admission analyzeChange() {
    return Admission.analyzeChange(topology, oldMode, newMode);
  }

  private Mode createGrid(long estimatorWcetUs) {
    List<SubstationSpec> substations = new ArrayList<>();
    List<Mode.Task> tasks = new ArrayList<>();
    while (tasks.size() < componentCount) {
      List<String> sensors =
          IntStream.range(substations.size(), substations.size() + STAGE_WIDTHS[0])
              .mapToObj(index -> "s" + index)
              .toList();
      List<String> producers = sensors;
      for (int width : STAGE_WIDTHS) {
        for (int index = 0; index < width; index++) {
          tasks.add(
              width == 1
                  ? createTask(tasks.size(), producers, estimatorWcetUs)
                  : createTask(tasks.size(), List.of(producers.get(index % producers.size())), 5));
        }
        producers =
            tasks.subList(tasks.size() - width, tasks.size()).stream()
                .map(Mode.Task::name)
                .toList();
      }
      for (int index = 0; index < sensors.size(); index++) {
        substations.add(
            new SubstationSpec(sensors.get(index), producers.get(index), sensors.getFirst()));
      }
    }
    return new Mode(new Timing(20, 100_000, 40_000), substations, tasks);
  }

  private static Mode.Task createTask(int index, List<String> inputs, long wcetUs) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "c" + index,
            "probe",
            null,
            "1",
            inputs,
            List.of(),
            wcetUs,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    List<String> hosts =
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(replica -> "w" + (index * REPLICA_COUNT + replica) % WORKER_COUNT)
            .toList();
    return new Mode.Task(new ComponentSpec(definition, REPLICA_COUNT, hosts), hosts, 8, "");
  }
}
