package io.bumpless.model.analysis;

import static io.bumpless.model.Networks.createComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Networks;
import io.bumpless.model.PlacedNetworks;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.placement.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AnalysisCacheTest {
  private static final int SEED_COUNT = 150;
  private static final int EDIT_COUNT = 12;
  private static final int WORKER_COUNT = 6;

  @Test
  void cachedAnalysisEqualsTheFullOneAfterAnyEdits() {
    long missCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Topology topology = Networks.createTopology(WORKER_COUNT, 2_000L * random.nextInt(2));
      Timing timing = new Timing(seed % 3 == 0 ? 60 : 20, 100_000, 30_000);
      Mode running = new RandomModes(random, WORKER_COUNT).createGraph(timing, seed % 2 == 0);
      AnalysisCache cache = new AnalysisCache();
      for (int count = 0; count < EDIT_COUNT; count++) {
        Mode edited = editMode(running, random);

        assertThat(Admission.analyzeChange(topology, running, edited, cache))
            .as("seed %d, edit %d", seed, count)
            .isEqualTo(Admission.analyzeChange(topology, running, edited));

        running = random.nextInt(4) == 0 ? running : edited;
      }
      missCount += cache.getMissCount();
    }
    assertThat(missCount)
        .as("half of the edits keep the graph")
        .isLessThan(SEED_COUNT * EDIT_COUNT * 2 / 3);
  }

  @Test
  void changeOfAStepTimeBuildsNoGraph() {
    Topology topology = Networks.createTopology(24, 5_000);
    Mode running = Placement.planInitialNetwork(topology, PlacedNetworks.createGrid(2, 200)).mode();
    Mode slower = running.mapTasks(task -> withStep(task, task.wcetUs() + 10, task.inputs()));
    AnalysisCache cache = new AnalysisCache();

    Admission first = Admission.analyzeChange(topology, running, slower, cache);
    Admission second = Admission.analyzeChange(topology, slower, running, cache);

    assertThat(cache.getMissCount()).isEqualTo(1);
    assertThat(first.marginAfterUs()).isLessThan(first.marginBeforeUs());
    assertThat(second.marginAfterUs()).isEqualTo(first.marginBeforeUs());
  }

  private static Mode editMode(Mode mode, Random random) {
    List<Mode.Task> tasks = new ArrayList<>(mode.tasks());
    int index = random.nextInt(tasks.size());
    Mode.Task task = tasks.get(index);
    Timing timing = mode.timing();
    switch (random.nextInt(10)) {
      case 0 -> tasks.set(index, task.withSchedule(task.hosts(), random.nextLong(5_000)));
      case 1 ->
          tasks.set(
              index,
              task.withHosts(task.hosts().stream().map(AnalysisCacheTest::findZonePeer).toList()));
      case 2 ->
          tasks.set(
              index,
              withStep(
                  task,
                  task.wcetUs(),
                  List.of(index == 0 ? "s0" : tasks.get(random.nextInt(index)).name())));
      case 3 ->
          tasks.add(
              PlacedNetworks.createTask(
                  createComponent("added-" + tasks.size(), 300, 1, task.name()), "w0"));
      case 4 -> timing = new Timing(timing.rateHz(), timing.deadlineUs(), random.nextLong(40_000));
      case 5, 6 ->
          tasks.set(
              index,
              new Mode.Task(
                  task.spec(), task.hosts(), task.plannedFinishUs(), 0, task.stateFormat() + "'"));
      default -> tasks.set(index, withStep(task, random.nextLong(1, 9_000), task.inputs()));
    }
    return new Mode(timing, mode.substations(), tasks);
  }

  private static String findZonePeer(String worker) {
    return "w" + (Integer.parseInt(worker.substring(1)) + 3) % WORKER_COUNT;
  }

  private static Mode.Task withStep(Mode.Task task, long wcetUs, List<String> inputs) {
    ComponentSpec spec =
        createComponent(task.name(), wcetUs, task.spec().replicas(), inputs.toArray(String[]::new));
    return new Mode.Task(spec, task.hosts(), task.plannedFinishUs(), 0, task.stateFormat());
  }
}
