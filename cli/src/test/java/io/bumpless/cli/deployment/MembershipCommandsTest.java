package io.bumpless.cli.deployment;

import static io.bumpless.cli.CommandResult.runCommand;
import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.cli.InProcessCluster;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
@Tag("slow")
class MembershipCommandsTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: %1$s, command_from: relay}
      components:
        - {name: relay, type: probe, version: "1", inputs: [%1$s], wcet_us: 50, nodes: [%2$s]}
      """;

  @TempDir Path directory;

  @Test
  void addedNodesTakeWorkWithoutARestartOfOthers() throws Exception {
    try (var cluster = new InProcessCluster(directory, new ClusterSize(1, 2, 1))) {
      applyNetwork(cluster, "north", "worker-0");
      cluster.runCommand("node", "add", "worker", "new-worker").assertExitCode(0);
      cluster.runCommand("node", "add", "gateway", "new-gateway").assertExitCode(0);
      cluster.startNode("new-worker");
      cluster.startNode("new-gateway");
      waitUntil(
          () ->
              cluster
                  .runForJson("status")
                  .findValuesAsText("is_up")
                  .equals(Collections.nCopies(6, "true")));

      applyNetwork(cluster, "south", "new-worker");
      cluster.stopNode("worker-0");
      cluster.stopNode("gateway-0");

      assertThat(cluster.runCycles(3, "south")).allMatch(cycle -> cycle.command() != null);
    }
  }

  @Test
  void replacementsAtNewAddressesCompleteEachMajority() throws Exception {
    try (var cluster = new InProcessCluster(directory, new ClusterSize(3, 3, 2))) {
      applyNetwork(cluster, "north", "worker-0");
      cluster.runCycles(3, "north");
      String newHost = cluster.getDirectory().readCluster().getMember("worker-0").host() + "0";
      assertThat(cluster.runCommand("node", "replace", "worker-0").assertExitCode(1).stderr())
          .contains("still accepts connections");
      for (String name : List.of("manager-0", "gateway-0", "worker-0")) {
        var oldCertificate = cluster.getDirectory().readCredential(name).certificate();
        cluster.runCommand("node", "replace", name, "--host", newHost, "--force").assertExitCode(0);
        waitUntil(() -> cluster.getNode(name).getTermination().isCompletedExceptionally());
        cluster.stopNode(name);
        cluster.startNode(name);
        assertThatThrownBy(
                () ->
                    cluster
                        .getDirectory()
                        .readCredential("manager-1")
                        .verifyCertificate(oldCertificate))
            .hasMessageContaining("revoked");
      }

      for (String name : List.of("manager-1", "gateway-1")) {
        waitUntil(() -> cluster.runCommand("node", "safe-to-stop", name).exitCode() == 0);
        cluster.stopNode(name);
      }
      applyNetwork(cluster, "north", "worker-0");

      assertThat(cluster.runCycles(3, "north")).allMatch(cycle -> cycle.command() != null);
    }
  }

  @Test
  void addsANodeWithoutTheCredentialOfAnother() throws IOException {
    Path inventory =
        Files.writeString(
            directory.resolve("inventory.yaml"),
            """
            nodes:
              - {name: m, role: manager, host: 127.0.0.2}
              - {name: g, role: gateway, host: 127.0.0.2}
              - {name: w, role: worker, host: 127.0.0.3}
            """);
    String option = "--cluster=" + directory;
    runCommand("cluster", "create", inventory, option).assertExitCode(0);
    Files.move(directory.resolve("credentials/m"), directory.resolve("moved"));

    runCommand("node", "add", "worker", "x", "--host=127.0.0.4", option).assertExitCode(0);

    assertThat(directory.resolve("hosts/127.0.0.4/credentials/x/key.pem")).exists();
    assertThat(
            new ClusterDirectory(directory.resolve("hosts/127.0.0.2")).readCluster().getRevision())
        .isEqualTo(1);
  }

  @Test
  void updatesHostBundlesAndRefusesInvalidRequests() throws IOException {
    Path inventory =
        Files.writeString(
            directory.resolve("inventory.yaml"),
            """
        nodes:
          - {name: m, role: manager, host: 127.0.0.2}
          - {name: g, role: gateway, host: 127.0.0.2}
          - {name: w, role: worker, host: 127.0.0.3}
        """);
    String option = "--cluster=" + directory;
    runCommand("cluster", "create", inventory, option).assertExitCode(0);
    Map<String, String> errorsByCommand =
        Map.of(
            "add manager x --host=127.0.0.4", "manager count is fixed",
            "add worker w --host=127.0.0.4", "already has a node w",
            "add worker administrator --host=127.0.0.4", "already has a certificate",
            "add worker ../x --host=127.0.0.4", "node name",
            "add worker x", "--host is required",
            "add worker x --host=../etc", "not a host name",
            "add worker x --host=127.0.0.2 --port=7401", "uses port 7401",
            "replace m --force --port=65535", "outside [1, 65535]",
            "replace x", "no node x");
    errorsByCommand.forEach(
        (command, error) ->
            assertThat(
                    runCommand(
                            Stream.concat(
                                    Stream.of(("node " + command).split(" ")), Stream.of(option))
                                .toArray())
                        .assertExitCode(2)
                        .stderr())
                .contains(error));
    assertThat(new ClusterDirectory(directory).readCluster().getRevision()).isZero();

    runCommand("node", "replace", "g", "--force", "--host=127.0.0.4", option).assertExitCode(0);

    ClusterDirectory oldHost = new ClusterDirectory(directory.resolve("hosts/127.0.0.2"));
    assertThat(oldHost.getCredentialDirectory("g")).doesNotExist();
    assertThat(oldHost.path().resolve("bumpless-g.service")).doesNotExist();
    assertThat(oldHost.readCluster().getMember("g").revokedSerials()).hasSize(1);
    assertThat(directory.resolve("hosts/127.0.0.4/bumpless-g.service")).exists();
    assertThat(directory.resolve("hosts/127.0.0.4/credentials/g/key.pem")).exists();
  }

  private void applyNetwork(InProcessCluster cluster, String substation, String worker)
      throws IOException {
    Path file =
        Files.writeString(directory.resolve("network.yaml"), NETWORK.formatted(substation, worker));
    cluster.runCommand("apply", file, "--yes", "--timeout=60").assertExitCode(0);
  }
}
