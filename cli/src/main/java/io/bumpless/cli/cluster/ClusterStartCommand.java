package io.bumpless.cli.cluster;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.NoAnswerException;
import io.bumpless.model.NodeRole;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.rig.cluster.ClusterAccess;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description =
        "Start a cluster on this machine, one background process per node. An existing cluster keeps its data.")
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final Duration ELECTION_TIMEOUT = Duration.ofMinutes(1);

  record Result(List<String> started, String leader, String statusPage) {}

  @Option(
      names = "--managers",
      paramLabel = "COUNT",
      description = "For a new cluster. Default: 3.")
  private @Nullable Integer managerCount;

  @Option(
      names = "--gateways",
      paramLabel = "COUNT",
      description = "For a new cluster. Default: 3.")
  private @Nullable Integer gatewayCount;

  @Option(names = "--workers", paramLabel = "COUNT", description = "For a new cluster. Default: 3.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--memory-mib",
      paramLabel = "MIB",
      description =
          "For a new cluster: each worker's memory for component state. Default: an equal share of the machine's.")
  private @Nullable Integer memoryMib;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(clusterOptions.getDirectory());
    Cluster existing = Files.exists(directory.getClusterFile()) ? directory.readCluster() : null;
    ClusterSize size =
        new ClusterSize(
            checkCount(managerCount, NodeRole.MANAGER, ClusterSize.MAX_MANAGER_COUNT, existing),
            checkCount(gatewayCount, NodeRole.GATEWAY, ClusterSize.MAX_GATEWAY_COUNT, existing),
            checkCount(workerCount, NodeRole.WORKER, ClusterSize.MAX_WORKER_COUNT, existing));
    if (memoryMib != null) {
      CommandException.checkRange("--memory-mib", memoryMib, 0, Integer.MAX_VALUE);
      if (existing != null) {
        throw new CommandException(
            ExitCode.INVALID_INPUT, "--memory-mib applies only to a new cluster");
      }
      LocalCluster.createDirectory(directory, size, memoryMib.longValue() << 20);
    } else if (existing == null) {
      LocalCluster.createDirectory(directory, size);
    }
    LocalCluster cluster = new LocalCluster(directory.path());
    List<String> started = cluster.startNodes(directory.readCluster().members());
    try (var operator =
        new ClusterAccess(directory.readCluster(), directory).connectOperator(ELECTION_TIMEOUT)) {
      String leader = operator.getStatus().leader();
      Result result =
          new Result(started, leader, directory.readCluster().getMember(leader).formatHttpUrl());
      output.printResult(
          result,
          () ->
              "Started %d nodes; the leader is %s. Logs: %s\nStatus page: %s"
                  .formatted(
                      started.size(), result.leader, cluster.getLogDirectory(), result.statusPage));
    } catch (NoAnswerException e) {
      cluster.checkStartedNodes();
      throw e;
    }
    return ExitCode.SUCCESS;
  }

  private static int checkCount(
      @Nullable Integer count, NodeRole role, int maxCount, @Nullable Cluster existing) {
    if (count == null) {
      return DEFAULT_NODE_COUNT;
    }
    String option = "--" + Text.formatEnum(role) + "s";
    CommandException.checkRange(option, count, 1, maxCount);
    if (existing != null && existing.getMembers(role).size() != count) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          option
              + "="
              + count
              + ", but the existing cluster has "
              + existing.getMembers(role).size());
    }
    return count;
  }
}
