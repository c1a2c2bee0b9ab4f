package io.bumpless.manager;

import io.bumpless.manager.assignment.AssignmentBuilder;
import io.bumpless.manager.assignment.AssignmentDelta;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.ChangeState;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints what each log entry of a connected grid costs the managers, and what it sends to nodes:
 * {@code scripts/test LayoutBenchmark -DenableAssertions=false}. It records the log of a cluster
 * with fake nodes, and then replays it. Times are medians of thread CPU time.
 */
class LayoutBenchmark {
  private static final int REPEAT_COUNT = 5;
  private static final int REPLAY_COUNT = 3;

  private record Cost(long entryBytes, long applyUs, long layoutUs, long nodes, long sentBytes) {}

  private final Map<Integer, String> labelsByIndex = new HashMap<>();
  private ManagerFixture cluster;

  @ParameterizedTest
  @CsvSource({"400, 420", "4000, 60"})
  void measureEntries(int substationCount, int workerCount) {
    cluster = new ManagerFixture(workerCount);
    ManagerBenchmark.createGrid(cluster.network, substationCount, true);
    cluster.network.components.values().forEach(component -> component.replicas = 3);
    cluster.applyChange("initial");
    cluster.takeCheckpoint();
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      String name = ManagerBenchmark.getName(5, 21 * repeat);
      String added = "added-" + repeat;
      recordChange("swap", network -> network.getComponent(name).version += "+");
      recordChange(
          "add",
          network -> {
            network.addComponent(added, name);
            network.getComponent(added).replicas = 3;
          });
      recordChange("move", network -> network.getComponent(name).nodes = replaceFirstHost(name));
      recordEntries("cut after changes", cluster::takeCheckpoint);
      recordEntries("settle", cluster::takeCheckpoint);
      recordEntries("cut", cluster::takeCheckpoint);
    }
    Map<String, List<Cost>> costsByLabel = Map.of();
    for (int replay = 0; replay < REPLAY_COUNT; replay++) {
      costsByLabel = replayLog();
    }
    System.out.printf("components=%d workers=%d%n", cluster.network.components.size(), workerCount);
    costsByLabel.forEach(LayoutBenchmark::printCosts);
  }

  private List<String> replaceFirstHost(String name) {
    List<String> hosts = new ArrayList<>(cluster.getHosts(name));
    hosts.set(
        0,
        cluster.getTopology().getNames(NodeRole.WORKER).reversed().stream()
            .filter(worker -> !hosts.contains(worker))
            .findFirst()
            .orElseThrow());
    return hosts;
  }

  private void recordChange(String label, Consumer<TestNetwork> edit) {
    String id = label + "-" + cluster.log.entries.size();
    recordEntries(
        label,
        () -> {
          cluster.submitNextEdit(id, false, edit);
          cluster.awaitState(id, ChangeState.APPLIED);
        });
  }

  private void recordEntries(String label, Runnable action) {
    int firstIndex = cluster.log.entries.size();
    action.run();
    for (int index = firstIndex; index < cluster.log.entries.size(); index++) {
      labelsByIndex.put(index, label);
    }
  }

  private Map<String, List<Cost>> replayLog() {
    Topology topology = cluster.getTopology();
    ClusterState state = new ClusterState(ClusterState.Snapshot.EMPTY);
    AssignmentBuilder builder = new AssignmentBuilder(topology);
    Layout layout = null;
    Map<String, List<Cost>> costsByLabel = new LinkedHashMap<>();
    for (int index = 0; index < cluster.log.entries.size(); index++) {
      byte[] entry = cluster.log.entries.get(index);
      long startUs = getCpuUs();
      String type = LogMigration.applyEntry(state, index + 1, entry).getClass().getSimpleName();
      long appliedUs = getCpuUs();
      Collection<AssignmentDelta> deltas = List.of();
      if (layout == null || layout.getDesired().version() != state.getDesired().version()) {
        layout =
            new Layout(
                state.getDesired(), topology, ManagerSettings.DEFAULT.checkpointInterval(), layout);
        deltas = builder.applyLayout(layout).values();
      }
      costsByLabel
          .computeIfAbsent(
              labelsByIndex.getOrDefault(index, "initial") + " " + type, _ -> new ArrayList<>())
          .add(
              new Cost(
                  entry.length,
                  appliedUs - startUs,
                  getCpuUs() - appliedUs,
                  deltas.size(),
                  deltas.stream().mapToLong(delta -> delta.edits().length).sum()));
    }
    return costsByLabel;
  }

  private static void printCosts(String label, List<Cost> costs) {
    System.out.printf(
        "%-28s count=%d entry_bytes=%d apply_us=%d layout_us=%d nodes=%d sent_bytes=%d%n",
        label,
        costs.size(),
        findMedian(costs, Cost::entryBytes),
        findMedian(costs, Cost::applyUs),
        findMedian(costs, Cost::layoutUs),
        findMedian(costs, Cost::nodes),
        findMedian(costs, Cost::sentBytes));
  }

  private static long findMedian(List<Cost> costs, ToLongFunction<Cost> measure) {
    return costs.stream().mapToLong(measure).sorted().toArray()[costs.size() / 2];
  }

  private static long getCpuUs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000;
  }
}
