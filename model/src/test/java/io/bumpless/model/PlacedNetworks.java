package io.bumpless.model;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.plan.Fragments;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds and inspects the modes that placement and the analysis are tested with. */
public final class PlacedNetworks {
  private static final int[] GRID_STAGE_WIDTHS = {20, 20, 1, 9, 10, 20, 20, 20};

  private PlacedNetworks() {}

  /**
   * Returns unplaced regions of 120 components. Each has an estimator that takes ten times {@code
   * wcetUs}.
   */
  public static Mode createGrid(int regionCount, long wcetUs) {
    List<SubstationSpec> substations = new ArrayList<>();
    List<Mode.Task> tasks = new ArrayList<>();
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      String region = "r" + regionIndex;
      String[] sensors = createNames(region + "-sub", GRID_STAGE_WIDTHS[0]);
      String[] producers = sensors;
      for (int stage = 0; stage < GRID_STAGE_WIDTHS.length; stage++) {
        String[] names = createNames(region + "-stage" + stage, GRID_STAGE_WIDTHS[stage]);
        for (int index = 0; index < names.length; index++) {
          ComponentSpec spec =
              names.length == 1
                  ? Networks.createComponent(names[index], 10 * wcetUs, 3, producers)
                  : Networks.createComponent(
                      names[index], wcetUs, 3, producers[index % producers.length]);
          tasks.add(createTask(spec));
        }
        producers = names;
      }
      for (int index = 0; index < sensors.length; index++) {
        substations.add(new SubstationSpec(sensors[index], producers[index], region));
      }
    }
    return new Mode(Networks.TIMING, substations, tasks);
  }

  public static Mode.Task createTask(ComponentSpec spec, String... hosts) {
    return new Mode.Task(spec, List.of(hosts), 0, "");
  }

  /** Returns a mode whose one substation, {@code sub}, takes its command from the last task. */
  public static Mode createMode(Mode.Task... tasks) {
    return new Mode(
        Networks.TIMING,
        List.of(new SubstationSpec("sub", tasks[tasks.length - 1].name(), null)),
        List.of(tasks));
  }

  /** Returns a placement on all workers of {@code topology} but {@code lostWorkers}. */
  public static Placement createPlacement(Topology topology, String... lostWorkers) {
    Set<String> workers = new HashSet<>(topology.getNames(NodeRole.WORKER));
    List.of(lostWorkers).forEach(workers::remove);
    return new Placement(topology, workers);
  }

  public static List<Fragments.Fragment> partitionRegion(List<Mode.Task> region) {
    return Fragments.partition(region.stream().map(Mode.Task::toStep).toList());
  }

  /** Returns true if {@code tasks} form three or more pipelines that share no worker. */
  public static boolean isPipelined(List<Mode.Task> tasks) {
    int replicaCount = tasks.getFirst().hosts().size();
    return replicaCount >= 3
        && tasks.stream().allMatch(task -> task.hosts().size() == replicaCount)
        && tasks.stream().flatMap(task -> task.hosts().stream()).distinct().count()
            == IntStream.range(0, replicaCount)
                .mapToLong(
                    index -> tasks.stream().map(task -> task.hosts().get(index)).distinct().count())
                .sum();
  }

  private static String[] createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + "-" + index).toArray(String[]::new);
  }
}
