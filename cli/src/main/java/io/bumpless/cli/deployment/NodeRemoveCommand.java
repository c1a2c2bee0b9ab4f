package io.bumpless.cli.deployment;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless node remove}. Until the node holds nothing, it changes only the drain. */
@Command(
    name = "remove",
    description =
        "Drain a worker or gateway, take it out of the cluster, and revoke its certificates.")
public final class NodeRemoveCommand extends OperatorCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record Result(String node, long revision, boolean isPublished) {}

  @Parameters(paramLabel = "NODE", description = "The worker or gateway.")
  private String nodeName;

  @Option(
      names = "--drain-timeout",
      paramLabel = "SECONDS",
      defaultValue = "600",
      description = "How long to wait for its work to move. Default: ${DEFAULT-VALUE}.")
  private int drainTimeoutSeconds;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    CommandException.checkRange("--drain-timeout", drainTimeoutSeconds, 0, Integer.MAX_VALUE);
    ClusterDirectory directory = openDirectory();
    try (Closeable _ = directory.lockMembership()) {
      Member member = findRemovableMember(directory.readCluster());
      checkPins(client);
      client.setDrained(nodeName, true);
      waitUntilUnused(client);
      directory.removeMember(nodeName);
      if (Files.isDirectory(HostBundles.getHostsDirectory(directory))) {
        HostBundles.deleteNode(directory, member);
        HostBundles.writeBundles(directory, directory.readCluster());
      }
      ClusterFileSync.Publication publication = ClusterFileSync.publishFiles(directory);
      long revision = directory.readCluster().getRevision();
      output.printResult(
          new Result(nodeName, revision, publication.isPublished()),
          () ->
              "Revision %d of the cluster file has no %s. %s\nStop its process on %s."
                  .formatted(revision, nodeName, publication.description(), member.host()));
    }
    return ExitCode.SUCCESS;
  }

  private Member findRemovableMember(Cluster cluster) {
    Member member = MembershipCommand.getMember(cluster, nodeName);
    if (member.role() == NodeRole.MANAGER) {
      throw new CommandException(ExitCode.INVALID_INPUT, NodeAddCommand.FIXED_MANAGER_COUNT_ERROR);
    }
    if (cluster.getMembers(member.role()).size() == 1) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, nodeName + " is the last node of its role");
    }
    return member;
  }

  /** Every later change would be refused for naming an unknown worker. */
  private void checkPins(OperatorClient client) throws IOException {
    if (client.getStatus().epoch() == 0) {
      return;
    }
    List<String> names =
        client.getNetwork().components().stream()
            .filter(component -> component.nodes().contains(nodeName))
            .map(ComponentSpec::name)
            .toList();
    if (!names.isEmpty()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "%d component(s), such as %s, have %s in their `nodes`; change that first"
              .formatted(names.size(), names.getFirst(), nodeName));
    }
  }

  private void waitUntilUnused(OperatorClient client) throws IOException {
    long deadlineNs = System.nanoTime() + Duration.ofSeconds(drainTimeoutSeconds).toNanos();
    for (List<String> waitReasons = listWaitReasons(client);
        !waitReasons.isEmpty();
        waitReasons = listWaitReasons(client)) {
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new CommandException(
            ExitCode.FAILURE,
            "%s is draining, but cannot be removed after --drain-timeout=%d:\n  %s"
                .formatted(nodeName, drainTimeoutSeconds, String.join("\n  ", waitReasons)));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private List<String> listWaitReasons(OperatorClient client) throws IOException {
    for (ClusterStatus.Node node : client.getStatus().nodes()) {
      if (node.name().equals(nodeName) && !node.isDrained()) {
        throw new CommandException(ExitCode.FAILURE, "the drain of " + nodeName + " was undone");
      }
      if (node.name().equals(nodeName) && node.replicaCount() > 0) {
        return List.of("it still has %d replica(s) or group(s)".formatted(node.replicaCount()));
      }
    }
    return client.checkSafeToStop(nodeName).reasons();
  }
}
