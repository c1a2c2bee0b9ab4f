package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.node.Node;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.SystemClock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Real nodes on loopback sockets in this JVM, with a substation client and the commands. */
public final class InProcessCluster implements AutoCloseable {
  /** Generous, so that a busy test machine refuses few inputs. */
  public static final Timing TIMING = new Timing(10, 2_000_000, 90_000);

  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final ClusterDirectory directory;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final List<CycleResult> acceptedCycles = new CopyOnWriteArrayList<>();
  private final Timing timing;
  private SubstationClient client;
  private final SystemClock clock = new SystemClock();

  public InProcessCluster(Path path, ClusterSize size) throws IOException {
    this(createDirectory(path, size), size);
  }

  /** Starts the nodes on the data that {@code directory} holds. */
  public InProcessCluster(ClusterDirectory directory, ClusterSize size) throws IOException {
    this(directory, size, TIMING);
  }

  /** For stored data whose network has another {@code timing}. */
  public InProcessCluster(ClusterDirectory directory, ClusterSize size, Timing timing)
      throws IOException {
    this.directory = directory;
    this.timing = timing;
    for (String name : size.getNames()) {
      nodes.put(name, Node.start(directory, name, directory.getDataDirectory(name)));
    }
    client = connectClient();
  }

  public void restartClient() throws IOException {
    client.close();
    client = connectClient();
  }

  private SubstationClient connectClient() throws IOException {
    SubstationClient connected =
        SubstationClient.connect(
            directory.readCluster(),
            directory.readCredential(ClusterDirectory.CONCENTRATOR),
            new SubstationOptions(
                directory.readCluster().getMembers(NodeRole.GATEWAY).stream()
                    .map(Member::name)
                    .toList(),
                timing),
            new SubstationListener() {
              @Override
              public void handleResult(CycleResult result) {
                if (result.input() == InputAnswer.ACCEPTED) {
                  acceptedCycles.add(result);
                }
              }
            });
    connected.followClusterFile(directory.getClusterFile());
    return connected;
  }

  public static ClusterDirectory createDirectory(Path path, ClusterSize size) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    LocalCluster.createDirectory(directory, size);
    return directory;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public Node getNode(String name) {
    return nodes.get(name);
  }

  /** Starts a node on an empty data directory. */
  public void startNode(String name) throws IOException {
    nodes.put(name, Node.start(directory, name, Files.createTempDirectory(directory.path(), name)));
  }

  /** Starts a node on the data directory with which the cluster started. */
  public void resumeNode(String name) throws IOException {
    nodes.put(name, Node.start(directory, name, directory.getDataDirectory(name)));
  }

  public void stopNode(String name) throws IOException {
    nodes.remove(name).close();
  }

  /** Sends the text "NAME@TICK" at each tick until {@code cycleCount} more cycles have finished. */
  public List<CycleResult> runCycles(int cycleCount, String... substations) throws Exception {
    long firstTick = getCurrentTick() + 1;
    Supplier<List<CycleResult>> results =
        () -> acceptedCycles.stream().filter(cycle -> cycle.tick() >= firstTick).toList();
    waitUntil(
        () -> {
          long tick = getCurrentTick() + 1;
          client.sendInputs(
              Stream.of(substations)
                  .map(name -> new SensorInput(name, tick, createPayload(name, tick)))
                  .toList());
          return results.get().size() >= cycleCount;
        });
    return results.get();
  }

  public List<CycleResult> listAcceptedCycles(String substation) {
    return acceptedCycles.stream().filter(cycle -> cycle.substation().equals(substation)).toList();
  }

  public static byte[] createPayload(String substation, long tick) {
    return (substation + "@" + tick).getBytes(StandardCharsets.UTF_8);
  }

  public CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory.path())).toArray());
  }

  public void applyNetwork(Path file) {
    // The first election can exceed the default timeout on a busy machine.
    runCommand("apply", file, "--timeout=60").assertExitCode(ExitCode.SUCCESS);
  }

  public JsonNode runForJson(Object... arguments) throws IOException {
    return new JsonMapper()
        .readTree(
            runCommand(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray())
                .assertExitCode(0)
                .stdout());
  }

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime())
          .as("the condition holds within %s", TIMEOUT)
          .isLessThan(deadlineNs);
      Thread.sleep(50);
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    for (Node node : nodes.values()) {
      node.close();
    }
  }

  private long getCurrentTick() {
    return timing.getTickAt(clock.getUnixUs());
  }
}
