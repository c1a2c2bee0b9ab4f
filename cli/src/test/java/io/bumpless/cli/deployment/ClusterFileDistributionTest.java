package io.bumpless.cli.deployment;

import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.node.Node;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The administrator has a directory of its own, so the first nodes and the client see no edit. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@Tag("slow")
class ClusterFileDistributionTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: north, command_from: relay}
      components:
        - {name: relay, type: probe, version: "1", inputs: [north], wcet_us: 50, nodes: [%s]}
      """;

  @TempDir Path root;
  private final List<Node> newNodes = new ArrayList<>();
  private ClusterDirectory administration;
  private InProcessCluster cluster;

  @AfterEach
  void stopNodes() throws IOException {
    for (Node node : newNodes) {
      node.close();
    }
    cluster.close();
  }

  @Test
  void addsAndRemovesAWorkerWithoutCopyingAFile() throws Exception {
    startCluster(new ClusterSize(1, 1, 1));
    assertThat(runAsAdministrator("node", "remove", "worker-0").assertExitCode(2).stderr())
        .contains("last node");

    runAsAdministrator("node", "add", "worker", "new-worker").assertExitCode(0);
    startNewNode("new-worker");
    waitUntilAllNodesHaveRevision(1, 4);
    assertThat(runAsAdministrator("node", "remove", "worker-0").assertExitCode(1).stderr())
        .contains("in their `nodes`");
    applyNetwork("");
    runAsAdministrator("node", "remove", "worker-0", "--timeout=60").assertExitCode(0);
    cluster.stopNode("worker-0");
    cluster.stopNode("manager-0");
    cluster.resumeNode("manager-0");

    waitUntilAllNodesHaveRevision(2, 3);
    assertThat(cluster.runCycles(3, "north")).anyMatch(cycle -> cycle.command() != null);
    applyNetwork("new-worker");
    assertThat(runAsAdministrator("node", "add", "worker", "worker-0").assertExitCode(2).stderr())
        .contains("a removed node");
    assertThat(cluster.getDirectory().readCluster().getRevision()).isZero();
  }

  @Test
  void replacedManagerSpreadsItsFileAlthoughNoManagerWasUp() throws Exception {
    startCluster(new ClusterSize(3, 1, 1));
    for (String name : List.of("manager-0", "manager-1", "manager-2")) {
      cluster.stopNode(name);
    }

    assertThat(replaceNode("manager-0").stdout()).contains("cluster sync");
    cluster.resumeNode("manager-1");
    cluster.resumeNode("manager-2");
    startNewNode("manager-0");

    waitUntil(() -> runAsAdministrator("node", "safe-to-stop", "manager-1").exitCode() == 0);
    waitUntilAllNodesHaveRevision(1, 5);
    cluster.runCommand("cluster", "sync").assertExitCode(0);
    assertThat(cluster.getDirectory().getClusterFile())
        .hasSameTextualContentAs(administration.getClusterFile());
    assertThat(cluster.getDirectory().getRevocationFile())
        .hasSameTextualContentAs(administration.getRevocationFile());
  }

  @Test
  void clientReachesAReplacedGatewayThroughItsPeers() throws Exception {
    startCluster(new ClusterSize(1, 3, 1));
    cluster.runCycles(3, "north");

    cluster.stopNode("gateway-0");
    replaceNode("gateway-0");
    startNewNode("gateway-0");
    waitUntil(() -> runAsAdministrator("node", "safe-to-stop", "gateway-1").exitCode() == 0);
    cluster.stopNode("gateway-1");
    replaceNode("gateway-1");
    startNewNode("gateway-1");
    waitUntil(() -> runAsAdministrator("node", "safe-to-stop", "gateway-2").exitCode() == 0);
    cluster.runCycles(3, "north");
    cluster.stopNode("gateway-2");

    assertThat(cluster.runCycles(3, "north")).anyMatch(cycle -> cycle.command() != null);
    cluster.restartClient();
    assertThat(cluster.runCycles(3, "north")).anyMatch(cycle -> cycle.command() != null);
  }

  @Test
  void revocationReachesEveryNode() throws Exception {
    startCluster(new ClusterSize(1, 1, 1));
    cluster.runCommand("status", "--user=viewer", "--timeout=60").assertExitCode(0);

    runAsAdministrator("credential", "revoke", "viewer").assertExitCode(0);

    assertThat(cluster.runCommand("status", "--user=viewer", "--timeout=1").exitCode()).isNotZero();
    for (String name : List.of("gateway-0", "worker-0")) {
      Path copy = cluster.getDirectory().getDataDirectory(name).resolve("revocations.pem");
      waitUntil(() -> Files.exists(copy));
      assertThat(copy).hasSameTextualContentAs(administration.getRevocationFile());
    }
  }

  @Test
  void nodesRenewTheirCertificatesAndKeepThemOverARestart() throws Exception {
    List<String> names = List.of("manager-0", "gateway-0", "worker-0");
    startCluster(new ClusterSize(1, 1, 1));
    List<BigInteger> dueSerials = new ArrayList<>();
    for (String name : names) {
      Identity identity = administration.readCredential(name).identity();
      // The validity starts a day earlier, so nearly all of it is over.
      Credential due = administration.issueCredential(identity, Duration.ofHours(1));
      dueSerials.add(due.certificate().getSerialNumber());
      for (String file : List.of("key.pem", "certificate.pem")) {
        DurableFiles.copyFile(
            administration.getCredentialDirectory(name).resolve(file),
            cluster.getDirectory().getCredentialDirectory(name).resolve(file));
      }
    }

    for (String name : names) {
      waitUntil(
          () -> {
            runAsAdministrator("credential", "renew", "--interval=1s");
            return !dueSerials.contains(
                cluster.getDirectory().readCredential(name).certificate().getSerialNumber());
          });
    }

    assertThat(
            runAsAdministrator("credential", "revoke", "worker-0", "--keep-current")
                .assertExitCode(1)
                .stderr())
        .contains("rotate it first");
    for (BigInteger serial : dueSerials) {
      cluster.getDirectory().revokeCertificate(serial);
    }
    for (String name : names) {
      cluster.stopNode(name);
      cluster.resumeNode(name);
    }
    waitUntil(
        () -> cluster.runCycles(3, "north").stream().anyMatch(cycle -> cycle.command() != null));
  }

  @Test
  void renewNamesAClientWhoseCertificateExpiresSoon() throws Exception {
    startCluster(new ClusterSize(1, 1, 1));
    runAsAdministrator("credential", "renew").assertExitCode(0);
    runAsAdministrator("credential", "issue", "substation", "north", "--days=29").assertExitCode(0);

    assertThat(runAsAdministrator("credential", "renew").assertExitCode(1).stdout())
        .contains("The certificate of north");
  }

  private void startCluster(ClusterSize size) throws IOException {
    ClusterDirectory hosts = InProcessCluster.createDirectory(root.resolve("hosts"), size);
    hosts.issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"));
    administration = new ClusterDirectory(root.resolve("administration"));
    try (Stream<Path> paths = Files.walk(hosts.path())) {
      for (Path path : paths.toList()) {
        Files.copy(path, administration.path().resolve(hosts.path().relativize(path)));
      }
    }
    cluster = new InProcessCluster(hosts, size);
    applyNetwork("worker-0");
  }

  private void applyNetwork(String worker) throws IOException {
    Path file = Files.writeString(root.resolve("network.yaml"), NETWORK.formatted(worker));
    runAsAdministrator("apply", file, "--yes", "--timeout=60").assertExitCode(0);
  }

  private CommandResult replaceNode(String name) throws IOException {
    String newHost = administration.readCluster().getMember(name).host() + "0";
    return runAsAdministrator("node", "replace", name, "--host", newHost).assertExitCode(0);
  }

  private void startNewNode(String name) throws IOException {
    newNodes.add(Node.start(administration, name, administration.getDataDirectory(name)));
  }

  /** The leader knows no other manager's revision. */
  private void waitUntilAllNodesHaveRevision(long revision, int nodeCount) throws Exception {
    waitUntil(
        () -> {
          JsonNode status =
              new JsonMapper()
                  .readTree(
                      runAsAdministrator("status", "--json", "--timeout=60")
                          .assertExitCode(0)
                          .stdout());
          return status.get("nodes").size() == nodeCount
              && status
                  .get("nodes")
                  .valueStream()
                  .filter(
                      node ->
                          !node.get("role").asText().equals("manager")
                              || node.get("name").equals(status.get("leader")))
                  .allMatch(
                      node ->
                          node.get("is_up").asBoolean()
                              && node.get("cluster_revision").asLong() == revision);
        });
  }

  private CommandResult runAsAdministrator(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + administration.path()))
            .toArray());
  }
}
