package io.bumpless.cli.cluster;

import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.cli.CommandResult;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.node.launch.ClusterSize;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class TrustDiskCommandTest {
  @Test
  void aRestartedManagerVotesWithoutItsDeadPeerOnlyOnItsOwnDisk(@TempDir Path directory)
      throws Exception {
    try (var cluster = new InProcessCluster(directory, new ClusterSize(3, 1, 1))) {
      cluster.runCommand("node", "drain", "worker-0", "--timeout=90").assertExitCode(0);
      cluster.stopNode("manager-2");
      cluster.runCommand("node", "drain", "worker-0", "--timeout=90").assertExitCode(0);
      cluster.stopNode("manager-1");

      cluster.startNode("manager-1");
      waitUntil(() -> isWaitingForDeadPeer(cluster));
      assertThat(trustDisk(cluster, "manager-1").assertExitCode(1).stderr())
          .contains("its log is empty");
      cluster.stopNode("manager-1");

      cluster.resumeNode("manager-1");
      waitUntil(() -> isWaitingForDeadPeer(cluster));
      trustDisk(cluster, "manager-1").assertExitCode(0);

      assertThat(cluster.runForJson("status", "--timeout=90").findValuesAsText("is_drained"))
          .containsOnlyOnce("true");
      trustDisk(cluster, "manager-1").assertExitCode(0);
    }
  }

  private static boolean isWaitingForDeadPeer(InProcessCluster cluster) {
    return cluster
        .runCommand("status", "--timeout=1")
        .stderr()
        .contains("waits for manager-2 before it votes");
  }

  private static CommandResult trustDisk(InProcessCluster cluster, String node) {
    return cluster.runCommand("node", "trust-disk", node, "--timeout=90");
  }
}
