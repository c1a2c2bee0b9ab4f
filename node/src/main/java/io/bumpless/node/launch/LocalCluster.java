package io.bumpless.node.launch;

import com.sun.management.OperatingSystemMXBean;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A cluster on this machine whose processes and data outlive the command that starts it. */
public final class LocalCluster {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  private final ClusterDirectory directory;
  private final Map<NodeLog, Process> startedProcesses = new LinkedHashMap<>();

  /** Opens the existing cluster directory at {@code path}. */
  public LocalCluster(Path path) throws IOException {
    this.directory = new ClusterDirectory(path.toRealPath());
  }

  /** Writes the cluster file and credentials of a new cluster that listens on loopback only. */
  public static void createDirectory(ClusterDirectory directory, ClusterSize size)
      throws IOException {
    createDirectory(directory, size, computeWorkerMemoryBytes(size, getTotalMemoryBytes()));
  }

  /** Any network may be applied later, so the workers together must not exceed the machine. */
  static long computeWorkerMemoryBytes(ClusterSize size, long totalMemoryBytes) {
    long overheadBytes = 0;
    for (NodeRole role : NodeRole.values()) {
      int nodeCount = size.getNames(role).size();
      overheadBytes += nodeCount * NodeJvm.getOverheadBytes(role, nodeCount);
    }
    return Math.max(totalMemoryBytes / 8, totalMemoryBytes * 3 / 4 - overheadBytes)
        / size.workerCount();
  }

  /** Gives each worker {@code memoryBytes} for component state, in place of an equal share. */
  public static void createDirectory(ClusterDirectory directory, ClusterSize size, long memoryBytes)
      throws IOException {
    directory.createCluster(createLayout(size, new LoopbackAddresses(), memoryBytes));
  }

  /**
   * For one scenario, whose large states are on few workers: any one may use half of the memory.
   */
  public static Cluster createLayout(ClusterSize size, LoopbackAddresses addresses)
      throws IOException {
    return createLayout(size, addresses, getTotalMemoryBytes() / 2);
  }

  /** Each node is its own zone. */
  private static Cluster createLayout(
      ClusterSize size, LoopbackAddresses addresses, long memoryBytes) throws IOException {
    List<Member> members = new ArrayList<>();
    for (NodeRole role : NodeRole.values()) {
      boolean isManager = role == NodeRole.MANAGER;
      for (String name : size.getNames(role)) {
        int port = addresses.allocatePort();
        int raftPort = isManager ? addresses.allocatePort() : 0;
        int httpPort = isManager ? addresses.allocatePort() : 0;
        members.add(
            new Member(
                name, role, name, memoryBytes, addresses.getNodeHost(), port, raftPort, httpPort));
      }
    }
    return new Cluster(members, List.of());
  }

  private static long getTotalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public Path getLogDirectory() {
    return directory.path().resolve("logs");
  }

  /**
   * Starts the {@code nodes} that are not running, and returns their names. If one fails, none is
   * left.
   */
  public List<String> startNodes(List<Member> nodes) throws IOException, InterruptedException {
    Set<String> runningNames = findProcesses().keySet();
    List<Member> members =
        nodes.stream().distinct().filter(member -> !runningNames.contains(member.name())).toList();
    Map<NodeLog, Process> processes = new LinkedHashMap<>();
    try {
      for (Member member : members) {
        List<Member> colocatedNodes =
            directory.readCluster().members().stream()
                .filter(other -> other.host().equals(member.host()))
                .toList();
        ProcessBuilder builder =
            NodeJvm.createBuilder(
                NodeJvm.createCommand(directory, member, colocatedNodes, List.of()));
        processes.put(
            NodeLog.redirectOutput(builder, getLogDirectory(), member.name()), builder.start());
      }
      for (Map.Entry<NodeLog, Process> started : processes.entrySet()) {
        started.getKey().awaitReady(started.getValue()::isAlive);
      }
    } catch (IOException | InterruptedException e) {
      processes.values().forEach(Process::destroyForcibly);
      throw e;
    }
    startedProcesses.putAll(processes);
    return members.stream().map(Member::name).toList();
  }

  /** Throws with the log of a node that has exited since {@link #startNodes}. */
  public void checkStartedNodes() throws IOException {
    for (Map.Entry<NodeLog, Process> started : startedProcesses.entrySet()) {
      if (!started.getValue().isAlive()) {
        throw started.getKey().createStartException();
      }
    }
  }

  /** Stops the running nodes with SIGTERM, or SIGKILL after a timeout, and returns their names. */
  public List<String> stopNodes() {
    return stopNodes(_ -> true);
  }

  public List<String> stopNodes(Predicate<String> isSelected) {
    Map<String, ProcessHandle> processes = findProcesses();
    processes.keySet().removeIf(isSelected.negate());
    processes.values().forEach(ProcessHandle::destroy);
    long deadlineNs = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (ProcessHandle process : processes.values()) {
      process
          .onExit()
          .completeOnTimeout(process, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join();
      process.destroyForcibly();
    }
    return List.copyOf(processes.keySet());
  }

  /** Finds this directory's nodes by their arguments, which unlike a pid file cannot be stale. */
  public Map<String, ProcessHandle> findProcesses() {
    List<String> prefix = List.of(NodeJvm.MAIN_CLASS, directory.path().toString());
    Map<String, ProcessHandle> processes = new TreeMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
      int prefixIndex = Collections.indexOfSubList(arguments, prefix);
      if (prefixIndex >= 0 && prefixIndex + prefix.size() < arguments.size()) {
        processes.put(arguments.get(prefixIndex + prefix.size()), process);
      }
    }
    return processes;
  }
}
