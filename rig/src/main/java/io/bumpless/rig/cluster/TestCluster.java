package io.bumpless.rig.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.node.launch.LocalCluster;
import io.bumpless.node.launch.NodeJvm;
import io.bumpless.node.launch.NodeLog;
import io.bumpless.rig.process.NodeProcess;
import io.bumpless.rig.process.Watchdog;
import io.bumpless.rig.relay.Relay;
import io.bumpless.rig.scenario.FaultEffect;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.SystemClock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A disposable cluster of one process per node, on loopback, that is wired for a scenario's faults.
 */
public final class TestCluster implements TargetCluster, Closeable {
  private final Relay relay = new Relay();
  private final Map<String, LocalNode> nodes = new LinkedHashMap<>();
  private final ClusterDirectory directory;
  private final Path logDirectory;
  private final Watchdog watchdog;
  private @Nullable ClusterAccess access;

  /** Keeps the logs in {@code outputDirectory}, and the data there until {@link #close}. */
  public TestCluster(Path outputDirectory) throws IOException {
    // The system's temporary directory may be in memory, where a sync costs nothing.
    this.directory =
        new ClusterDirectory(Files.createTempDirectory(outputDirectory.toRealPath(), "cluster-"));
    this.logDirectory = outputDirectory.resolve("logs");
    this.watchdog = new Watchdog(directory.path());
  }

  /** Starts every node of {@code scenario}, and waits until all are ready. */
  public void startNodes(Scenario scenario) throws IOException, InterruptedException {
    syncFileSystem();
    LoopbackAddresses addresses = new LoopbackAddresses();
    Cluster cluster =
        scenario.zones().applyTo(LocalCluster.createLayout(scenario.cluster(), addresses));
    RelayRouting routing = new RelayRouting(scenario, cluster, addresses, relay);
    directory.createCluster(routing.getNodeView());
    access = new ClusterAccess(routing.routeClients(), directory);
    Map<String, NodeLog> logs = new LinkedHashMap<>();
    for (Member member : cluster.members()) {
      logs.put(member.name(), startNode(member, routing.routeNode(member)));
    }
    for (Map.Entry<String, NodeLog> log : logs.entrySet()) {
      NodeProcess process = getNode(log.getKey()).process();
      log.getValue().awaitReady(() -> process.getUnexpectedExitCodes().isEmpty());
    }
  }

  /** Completes when the cluster can no longer connect, so that waiting for it is futile. */
  public CompletableFuture<Throwable> getRelayFailure() {
    return relay.getFailure();
  }

  @Override
  public ClusterAccess getAccess() {
    return requireNonNull(access, "the nodes have not been started");
  }

  @Override
  public Map<String, LocalNode> getLocalNodes() {
    return Collections.unmodifiableMap(nodes);
  }

  @Override
  public Runnable applyLinkEffect(FaultEffect.LinkEffect effect, Set<String> names) {
    return relay.applyEffect(effect, names);
  }

  @Override
  public void close() throws IOException {
    // Killing a process takes a file descriptor, and the relay may have used them all.
    try (watchdog) {
      relay.close();
    }
  }

  /**
   * Writes what a build or an earlier run has left in the page cache. The kernel would do that
   * during this run, and stall the fsyncs of all gateways (journal/page-cache-writeback.md).
   */
  private void syncFileSystem() throws IOException, InterruptedException {
    // A failure leaves the run valid, and its message on stderr.
    new ProcessBuilder("sync", "-f", directory.path().toString())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  private NodeLog startNode(Member member, List<String> hosts) throws IOException {
    String name = member.name();
    Path hostsFile = Files.write(directory.path().resolve(name + ".hosts"), hosts);
    Path clockFile = directory.path().resolve(name + ".clock");
    ClockOffset clock = new ClockOffset(clockFile);
    List<String> options =
        List.of(
            "-Djdk.net.hosts.file=" + hostsFile,
            "-D" + SystemClock.OFFSET_FILE_PROPERTY + "=" + clockFile);
    ProcessBuilder builder =
        NodeJvm.createBuilder(
            NodeJvm.createCommand(directory, member, directory.readCluster().members(), options));
    Files.deleteIfExists(logDirectory.resolve(name + ".log"));
    NodeLog log = NodeLog.redirectOutput(builder, logDirectory, name);
    nodes.put(
        name,
        new LocalNode(new NodeProcess(watchdog, builder), directory.getDataDirectory(name), clock));
    return log;
  }
}
