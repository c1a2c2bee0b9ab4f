package io.bumpless.benchmarks.flink;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.engine.Instance;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;

/**
 * What the tasks of one job share with the benchmark. Flink serializes its operators, so they find
 * this by id. That spares each restart the loading of component code.
 *
 * @param firstTick completed by the source with the tick from which this job continues
 * @param firstCommands counts down once for each region that has delivered in this job
 */
record JobContext(
    Load load,
    CycleLog log,
    List<Region> regions,
    Map<String, Instance> instances,
    CompletableFuture<Long> firstTick,
    CountDownLatch firstCommands) {
  private static final Map<UUID, JobContext> CONTEXTS = new ConcurrentHashMap<>();

  /** Loads the components of {@code network}, and returns the id of the new context. */
  static UUID registerContext(Load load, CycleLog log, Network network) {
    UUID id = UUID.randomUUID();
    List<Region> regions = Region.splitNetwork(network);
    Map<String, Instance> instances =
        network.components().stream()
            .collect(Collectors.toMap(ComponentSpec::name, RunningComponent::loadInstance));
    CONTEXTS.put(
        id,
        new JobContext(
            load,
            log,
            regions,
            instances,
            new CompletableFuture<>(),
            new CountDownLatch(regions.size())));
    return id;
  }

  static JobContext getContext(UUID id) {
    return requireNonNull(CONTEXTS.get(id));
  }

  static void removeContext(UUID id) {
    CONTEXTS.remove(id);
  }

  Instance getInstance(String component) {
    return requireNonNull(instances.get(component));
  }
}
