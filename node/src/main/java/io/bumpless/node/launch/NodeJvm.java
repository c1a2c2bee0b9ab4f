package io.bumpless.node.launch;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.ThreadPriority;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The JVM options of a node process; journal/node-jvm-options.md has the measurements. */
public final class NodeJvm {
  public static final String MAIN_CLASS = "io.bumpless.node.NodeMain";

  /** The memory of a node with the small heap, apart from component state. */
  private static final long OVERHEAD_BYTES = 256L << 20;

  private static final String EXTRA_OPTIONS_VARIABLE = "BUMPLESS_NODE_JAVA_OPTIONS";

  private static final long SMALL_HEAP_MIB = 192;

  /** Holds the backlog of an outage. Growing the heap paused all replicas for 100 ms. */
  private static final long LARGE_HEAP_MIB = 512;

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          // Compiled code would otherwise throw exceptions without a message, which a step can
          // read.
          "-XX:-OmitStackTraceInFastThrow",
          // A HashMap orders keys with equal hash codes by the JVM's identity hashes. These options
          // make those ascend instead of being random.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=3",
          "-Dio.netty.leakDetection.level=disabled",
          // The performance counters are a mapped file, and writing one can wait for the disk.
          "-XX:-UsePerfData",
          "-XX:+UseParallelGC",
          // What survives twice is a replica or a buffer, and copying it again only lengthens
          // pauses.
          "-XX:InitialTenuringThreshold=2",
          "-XX:MaxTenuringThreshold=2",
          "-XX:+UseTransparentHugePages",
          "-XX:+UseCompactObjectHeaders",
          "-XX:SurvivorRatio=4",
          // Growing the code cache or metaspace would each take a full collection.
          "-XX:ReservedCodeCacheSize=240m",
          "-XX:SweeperThreshold=50",
          "-XX:MetaspaceSize=192m");

  private NodeJvm() {}

  /**
   * Returns the memory to reserve for a node with a core of its own, apart from component state.
   */
  public static long getOverheadBytes(NodeRole role) {
    return getOverheadBytes(role, 1);
  }

  /** Like the other overload, for each of {@code sameRoleCount} nodes on this machine. */
  public static long getOverheadBytes(NodeRole role, long sameRoleCount) {
    return OVERHEAD_BYTES + ((getHeapMib(role, sameRoleCount) - SMALL_HEAP_MIB) << 20);
  }

  private static long getHeapMib(NodeRole role, long sameRoleCount) {
    // Touching a large heap at a restart would take a shared core from the other nodes.
    return role == NodeRole.MANAGER || isSharingCores(sameRoleCount)
        ? SMALL_HEAP_MIB
        : LARGE_HEAP_MIB;
  }

  private static boolean isSharingCores(long sameRoleCount) {
    return sameRoleCount > Runtime.getRuntime().availableProcessors();
  }

  /** Returns the options of a node with a core of its own. */
  public static List<String> getOptions(NodeRole role) {
    return getOptions(role, 1);
  }

  private static List<String> getOptions(NodeRole role, long sameRoleCount) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    // Every process would compile the same code again, in time that the others' cycles need.
    options.addAll(
        isSharingCores(sameRoleCount)
            ? CompilerOptions.BASELINE_ONLY
            : CompilerOptions.listTieredOptions(role));
    options.add("-Xms" + getHeapMib(role, sameRoleCount) + "m");
    if (role == NodeRole.MANAGER) {
      // The young generation grows until the plan of a large network fits it. With one thread,
      // collecting that took over a second. A fixed limit would leave a small machine no old
      // generation.
      options.addAll(List.of("-XX:NewSize=42m", "-XX:NewRatio=3", "-XX:GCTimeRatio=19"));
    } else {
      // Component state is off the heap, so a small young generation is collected in milliseconds.
      options.addAll(List.of("-XX:-UseAdaptiveSizePolicy", "-XX:ParallelGCThreads=1"));
      // A busy gateway's recent seal records and results must fit the survivor space.
      boolean isLargeGateway = role == NodeRole.GATEWAY && !isSharingCores(sameRoleCount);
      options.add(isLargeGateway ? "-Xmn168m" : "-Xmn42m");
      // Code that runs once per tick or per change would otherwise stay interpreted for long.
      options.add("-XX:CompileThresholdScaling=0.2");

      // The first touch of a page would otherwise happen during a collection.
      options.add("-XX:+AlwaysPreTouch");
      options.add("-D" + ThreadPriority.REAL_TIME_PROPERTY + "=true");
    }
    return options;
  }

  /** Returns the command that runs a node with this process's JDK and class path. */
  public static List<String> createCommand(
      ClusterDirectory directory,
      Member node,
      List<Member> colocatedNodes,
      List<String> extraOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    long sameRoleCount =
        colocatedNodes.stream().filter(member -> member.role() == node.role()).count();
    command.addAll(getOptions(node.role(), sameRoleCount));
    String aotCache = System.getProperty("bumpless.aotCache");
    if (aotCache != null) {
      command.addAll(List.of("-XX:AOTCache=" + aotCache, "-Xlog:aot=off"));
    }
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(extraOptions);
    Stream.of(System.getenv().getOrDefault(EXTRA_OPTIONS_VARIABLE, "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(List.of(MAIN_CLASS, directory.path().toString(), node.name()));
    return command;
  }

  /**
   * Returns a builder of {@code command}. The class path is in the environment, to keep ps
   * readable.
   */
  public static ProcessBuilder createBuilder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
