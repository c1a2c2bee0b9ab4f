package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The host lists on which some tasks may be scheduled. A host list has a worker for each replica
 * index. The tasks' current lists come first, and those that share no worker are open to others.
 */
final class HostLists {
  private final WorkerPool pool;
  private final Pipelines pipelines;
  private final int replicaCount;

  /** What every new host should have room for. */
  private final Demand largestState;

  private final List<List<String>> openLists = new ArrayList<>();
  private final Set<String> listedWorkers = new HashSet<>();
  private final Map<List<String>, Demand> demandsByClosedList = new LinkedHashMap<>();
  private final int currentWidth;

  /** {@code tasks} are not part of the load of {@code pool}, and include {@code movable}. */
  HostLists(WorkerPool pool, Pipelines pipelines, List<Mode.Task> tasks, List<Mode.Task> movable) {
    this.pool = pool;
    this.pipelines = pipelines;
    replicaCount = movable.stream().mapToInt(task -> task.spec().replicas()).max().orElse(0);
    largestState = new Demand(0, movable.stream().mapToLong(Mode.Task::stateBytes).max().orElse(0));
    Map<List<String>, Demand> demands = new LinkedHashMap<>();
    tasks.forEach(task -> demands.merge(task.hosts(), Demand.of(task), Demand::plus));
    demands.remove(List.<String>of());
    demands.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<List<String>, Demand>>comparingInt(list -> -list.getKey().size())
                .thenComparingLong(list -> -list.getValue().loadUs()))
        .forEach(list -> addCurrentList(list.getKey(), list.getValue()));
    currentWidth = openLists.size();
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the count of open lists that the tasks use already. */
  int getCurrentWidth() {
    return currentWidth;
  }

  /** Returns the first {@code width} open lists, and then the closed ones. */
  List<Processor.Capacity> listCapacities(int width) {
    while (openLists.size() < width) {
      addNewList();
    }
    Map<String, Integer> sharingCounts = new HashMap<>();
    openLists.stream()
        .limit(width)
        .flatMap(List::stream)
        .forEach(host -> sharingCounts.merge(host, 1, Integer::sum));
    demandsByClosedList.forEach((hosts, demand) -> pool.moveDemand(demand, List.of(), hosts));
    List<Processor.Capacity> capacities = new ArrayList<>();
    for (List<String> hosts : openLists.subList(0, width)) {
      capacities.add(
          new Processor.Capacity(
              hosts,
              /* isOpen= */ true,
              hosts.stream().mapToInt(host -> sharingCounts.getOrDefault(host, 1)).max().orElse(1),
              hosts.stream().mapToLong(pool::getLoadUs).max().orElse(0),
              hosts.stream().mapToLong(pool::getFreeBytes).min().orElse(0)));
    }
    demandsByClosedList.forEach(
        (hosts, demand) -> {
          pool.moveDemand(demand, hosts, List.of());
          capacities.add(
              new Processor.Capacity(hosts, /* isOpen= */ false, 1, 0, demand.stateBytes()));
        });
    return capacities;
  }

  private void addCurrentList(List<String> hosts, Demand demand) {
    if (replicaCount > 0
        && hosts.size() >= replicaCount
        && pool.getEligibleWorkers().containsAll(hosts)
        && Collections.disjoint(listedWorkers, hosts)) {
      openLists.add(hosts);
      listedWorkers.addAll(hosts);
    } else if (openLists.stream().noneMatch(open -> Collections.indexOfSubList(open, hosts) == 0)) {
      demandsByClosedList.put(hosts, demand);
    }
  }

  private void addNewList() {
    List<String> hosts = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      if (listedWorkers.size() >= pool.getEligibleWorkers().size()) {
        listedWorkers.clear();
      }
      Optional<String> host = pipelines.chooseHost(index, hosts, largestState, listedWorkers);
      host.ifPresent(hosts::add);
      host.ifPresent(listedWorkers::add);
    }
    pipelines.addHosts(hosts);
    openLists.add(List.copyOf(hosts));
  }
}
