package io.bumpless.model.analysis;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The jobs of one mode, or of the two modes of an overlap, on shared workers.
 *
 * @param graphs one per mode, in the order in which ticks run them
 */
record Workload(CostModel costs, List<JobGraph> graphs, List<WorkerDemand> workers, long periodUs) {

  /** Creates the jobs; {@code preparingWorkers} also rehearse, migrate or transfer state. */
  static Workload create(
      CostModel costs, List<Mode> modes, Set<String> preparingWorkers, boolean isVotingAllowed) {
    long periodUs = 1_000_000 / modes.getLast().timing().rateHz();
    Map<String, WorkerDemand> workers = new LinkedHashMap<>();
    Function<String, WorkerDemand> createWorker =
        name ->
            new WorkerDemand(
                name, costs.getZoneIndex(name), periodUs, preparingWorkers.contains(name));
    Function<String, WorkerDemand> getWorker = name -> workers.computeIfAbsent(name, createWorker);
    List<JobGraph> graphs =
        modes.stream().map(mode -> new JobGraph(mode, costs, getWorker, isVotingAllowed)).toList();
    return new Workload(costs, graphs, List.copyOf(workers.values()), periodUs);
  }

  /** Returns {@code countPerMode} ticks of the first mode, then as many of the last. */
  List<JobGraph> listTicks(int countPerMode) {
    return Stream.of(graphs.getFirst(), graphs.getLast())
        .flatMap(graph -> Collections.nCopies(countPerMode, graph).stream())
        .toList();
  }
}
