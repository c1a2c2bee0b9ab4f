package io.bumpless.rig.demo;

import static java.util.Objects.requireNonNull;

import io.bumpless.node.Node;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.rig.cluster.ClusterAccess;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.run.RunOptions;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.ScenarioReader;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;

/**
 * Runs every role through changes and restarts, in one JVM, so that the build can record an
 * ahead-of-time cache. With it, a node starts with its classes linked, and compiles from profiles
 * that include those paths. The first change or fault therefore deoptimizes little.
 */
public final class TrainingRun {
  private static final Duration RESTART_DELAY = Duration.ofSeconds(11);
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(1500);
  private static final List<String> RESTARTED_NODES = List.of("worker-1", "gateway-0");

  private final ClusterDirectory cluster;
  private final Map<String, Node> nodes = new HashMap<>();

  private TrainingRun(ClusterDirectory cluster) {
    this.cluster = cluster;
  }

  /** Takes an empty directory, which the caller deletes. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Scenario scenario = ScenarioReader.readScenario(TrainingScenario.writeFiles(directory));
    ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
    LocalCluster.createDirectory(cluster, scenario.cluster());
    TrainingRun run = new TrainingRun(cluster);
    for (String name : scenario.cluster().getNames()) {
      run.startNode(name);
    }
    FutureTask<Void> restarts = new FutureTask<>(run::restartNodes, null);
    Thread.ofPlatform().name("restarts").start(restarts);
    Rig rig = new Rig(scenario, new HistoryDirectory(directory.resolve("history")), _ -> {});
    rig.runOnAttachedCluster(new ClusterAccess(cluster.readCluster(), cluster), RunOptions.DEFAULT);
    restarts.get();
    System.exit(0);
  }

  private void startNode(String name) throws IOException {
    nodes.put(name, Node.start(cluster, name, cluster.getDataDirectory(name)));
  }

  private void restartNodes() {
    try {
      Thread.sleep(RESTART_DELAY);
      for (String name : RESTARTED_NODES) {
        requireNonNull(nodes.get(name)).close();
        Thread.sleep(RESTART_INTERVAL);
        startNode(name);
        Thread.sleep(RESTART_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("a node of " + RESTARTED_NODES + " did not restart", e);
    }
  }
}
