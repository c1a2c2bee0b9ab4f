package io.bumpless.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.components.probe.ProbeType;
import io.bumpless.engine.state.StateFile;
import io.bumpless.model.Sha256;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.rig.demo.ComponentJar;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator commands against real nodes in this process. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
@Tag("slow")
class OperatorCommandsTest {
  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      replicas: 1
      substations:
        - {name: north, command_from: %1$s}
      components:
        - {name: %1$s, type: probe, version: "%2$s", inputs: [north], wcet_us: 50, params: {fault: %3$s}}
      """;

  /** The estimator steps without inputs, so the test needs no substation. */
  private static final String ESTIMATOR =
      """
        - name: estimator
          type: state-estimator-2
          version: "1"
          inputs: [north]
          step_when_absent: true
          wcet_us: 2000
          params:
            case: "mpc.bus = [1 3; 2 1]; mpc.branch = [1 2 0.1 0 0 0 0 0 0 0 1];"
            measurements: [V1 F1]
      """;

  @TempDir private Path temporaryDirectory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(temporaryDirectory.resolve("cluster"), new ClusterSize(1, 1, 2));
    assertThat(
            runCommand(ExitCode.SUCCESS, "apply", writeNetwork("relay", "1", "none"), "--id=first"))
        .contains("change first applied as epoch 1");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void plansHoldsCancelsCommitsAndReverts() throws IOException {
    String upgrade = writeNetwork("relay", "2", "none");
    cluster.getDirectory().issueCredential(new Identity(Identity.Kind.APPROVER, "approver"));

    assertThat(runCommand(ExitCode.SUCCESS, "plan", upgrade)).containsPattern("changed +1 .relay.");
    assertThat(runCommand(ExitCode.SUCCESS, "apply", upgrade, "--hold", "--id=trial"))
        .contains("change trial held", "DIFFERING OUTPUTS");
    assertThat(runCommand(ExitCode.SUCCESS, "status")).contains("epoch 1,", "change trial held");
    runCommand(ExitCode.SUCCESS, "cancel", "trial");
    assertThat(getRunningVersion()).isEqualTo("1");

    runCommand(ExitCode.SUCCESS, "apply", upgrade, "--hold", "--id=upgrade", "-m", "new relay");
    runCommand(ExitCode.SUCCESS, "commit", "upgrade", "--user=approver");
    assertThat(getRunningVersion()).isEqualTo("2");
    runCommand(ExitCode.FAILURE, "cancel", "upgrade");

    runCommand(ExitCode.SUCCESS, "revert", "upgrade");
    assertThat(getRunningVersion()).isEqualTo("1");
    assertThat(cluster.runForJson("history").findValuesAsText("state"))
        .containsExactly("applied", "rolled_back", "applied", "applied");
    assertThat(runCommand(ExitCode.SUCCESS, "history", "upgrade"))
        .containsPattern("decided by +approver")
        .contains("new relay");
  }

  @Test
  void exportsTheRunningNetworkAndOverwritesNothing() throws IOException {
    Path directory = temporaryDirectory.resolve("export");

    runCommand(ExitCode.SUCCESS, "network", "export", directory.toString());

    assertThat(NetworkFile.read(directory))
        .isEqualTo(NetworkFile.read(Path.of(writeNetwork("relay", "1", "none"))));
    assertThat(runCommand(ExitCode.INVALID_INPUT, "network", "export", directory.toString()))
        .contains("not an empty directory");
  }

  @Test
  void exportedNetworkAndRepackedJarChangeNothing() throws IOException {
    Path directory = temporaryDirectory.resolve("export");
    runCommand(ExitCode.SUCCESS, "apply", writeNetworkWithJar("first.jar"));
    runCommand(ExitCode.SUCCESS, "network", "export", directory);
    String repacked = writeNetworkWithJar("second.jar");

    assertThat(
            Files.mismatch(
                temporaryDirectory.resolve("first.jar"), temporaryDirectory.resolve("second.jar")))
        .isNotNegative();
    for (Object network : List.of(directory, repacked)) {
      runCommand(ExitCode.SUCCESS, "apply", network);
      assertThat(cluster.runForJson("plan", network).findValues("field")).isEmpty();
    }
    assertThat(
            cluster
                .runForJson("plan", writeNetwork("relay", "1", "none"))
                .findValuesAsText("before"))
        .containsExactly(
            Sha256.computeHex(Files.readAllBytes(temporaryDirectory.resolve("first.jar"))));
  }

  @Test
  void statusShowsStepTimesAndDeclaredMetrics() throws Exception {
    Path file = Path.of(writeNetwork("relay", "1", "none"));
    Files.writeString(file, ESTIMATOR, StandardOpenOption.APPEND);
    runCommand(ExitCode.SUCCESS, "apply", file);
    String region = "--region=" + cluster.runForJson("status").at("/regions/0/name").asText();

    InProcessCluster.waitUntil(
        () -> runCommand(ExitCode.SUCCESS, "status", region).contains("rejected_measurements=0"));

    assertThat(runCommand(ExitCode.SUCCESS, "status", region))
        .containsPattern("estimator .* mean \\d+ us, max [1-9]\\d* us, \\d+ overran, 0 failed");
  }

  @Test
  void leavesTheNetworkUnchangedAfterBadRequests() throws IOException {
    cluster.getDirectory().issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"));
    String upgrade = writeNetwork("relay", "2", "none");
    String renamed = writeNetwork("renamed", "3", "none");

    assertThat(runCommand(ExitCode.FAILURE, "apply", upgrade, "--base-epoch=0"))
        .contains("refused");
    assertThat(runCommand(ExitCode.FAILURE, "apply", upgrade, "--id=first"))
        .contains("needs another id");
    runCommand(ExitCode.SUCCESS, "apply", writeNetwork("relay", "1", "none"), "--id=first");
    assertThat(runCommand(ExitCode.FAILURE, "apply", upgrade, "--user=viewer"))
        .contains("does not permit");
    assertThat(runCommand(ExitCode.FAILURE, "apply", writeNetwork("relay", "2", "hang")))
        .contains("rolled_back", "execution budget");
    assertThat(runCommand(ExitCode.FAILURE, "apply", renamed))
        .contains("1 (relay); confirm with --yes");
    assertThat(runCommand(ExitCode.INVALID_INPUT, "apply", "missing.yaml"))
        .contains("missing.yaml");
    assertThat(runCommand(ExitCode.INVALID_INPUT, "commit", "unknown"))
        .contains("no change unknown");
    assertThat(getRunningVersion()).isEqualTo("1");

    runCommand(ExitCode.SUCCESS, "apply", renamed, "--yes");
    assertThat(getRunningVersion()).isEqualTo("3");
  }

  @Test
  void mergesEditsAndRollsThemOut() throws IOException {
    cluster.getDirectory().issueCredential(new Identity(Identity.Kind.OPERATOR, "engineer"));
    String base = writeNetwork("relay", "1", "none");
    String upgrade = writeNetwork("relay", "2", "none");

    runCommand(
        ExitCode.SUCCESS, "set", "relay", "output_bytes=16", "--id=setting", "--user=engineer");
    assertThat(runCommand(ExitCode.FAILURE, "apply", upgrade))
        .contains("params.output_bytes (none) -> 16, of change setting by engineer", "--yes");
    assertThat(cluster.runForJson("plan", upgrade, "--base", base).findValuesAsText("field"))
        .containsExactly("version");
    assertThat(
            runCommand(
                ExitCode.SUCCESS,
                "rollout",
                "start",
                upgrade,
                "--base",
                base,
                "--wait=1s",
                "--id=upgrade"))
        .contains("rollout upgrade completed");
    assertThat(runCommand(ExitCode.SUCCESS, "history", "upgrade-wave-1"))
        .containsPattern("version +1 -> 2")
        .doesNotContain("output_bytes");
    assertThat(cluster.runForJson("history", "upgrade-wave-1").get("rollout_id").asText())
        .isEqualTo("upgrade");
    assertThat(
            runCommand(
                ExitCode.FAILURE, "apply", writeNetwork("relay", "3", "none"), "--base", base))
        .contains("version 1 -> 3", "change upgrade-wave-1", "version 1 -> 2");
    assertThat(runCommand(ExitCode.INVALID_INPUT, "set", "other", "output_bytes=8"))
        .contains("no component other");
    assertThat(runCommand(ExitCode.INVALID_INPUT, "apply", upgrade, "--auto-revert=10"))
        .contains("such as 30s");
  }

  @Test
  void drainsAWorkerUntilItIsSafeToStop() throws Exception {
    String worker = getComponent().at("/nodes/0").asText();
    assertThat(runCommand(ExitCode.FAILURE, "node", "safe-to-stop", worker)).contains("relay");

    runCommand(ExitCode.SUCCESS, "node", "drain", worker);
    while (getComponent().get("nodes").toString().contains(worker)) {
      Thread.sleep(200);
    }

    runCommand(ExitCode.SUCCESS, "node", "safe-to-stop", worker);
  }

  @Test
  void refusesToTrustTheDiskOfAGatewayThatVotes() {
    assertThat(runCommand(ExitCode.FAILURE, "node", "trust-disk", "gateway-0"))
        .contains("gateway-0 does not wait for a gateway that is down");
  }

  @Test
  void exportsImportsAndRestoresState() throws IOException {
    String file = temporaryDirectory.resolve("relay.state").toString();
    assertThat(runCommand(ExitCode.SUCCESS, "state", "export", "relay", file))
        .contains("wrote the state of relay after tick");
    String id = runCommand(ExitCode.SUCCESS, "state", "import", file).split("[ ;]", -1)[2];
    String network = writeNetwork("relay", "1", "none");

    assertThat(runCommand(ExitCode.FAILURE, "apply", network, "--state=relay=" + id))
        .contains("all state of 1 (relay)", "1 (relay); confirm with --yes");
    runCommand(ExitCode.SUCCESS, "apply", network, "--state=relay=" + id, "--yes", "--id=load");
    runCommand(ExitCode.SUCCESS, "revert", "load", "--restore-state");
    assertThat(runCommand(ExitCode.SUCCESS, "state", "list")).contains(id);
    runCommand(ExitCode.SUCCESS, "state", "delete", id);

    assertThat(runCommand(ExitCode.FAILURE, "apply", network, "--state=relay=" + id, "--yes"))
        .contains("there is no imported state " + id);
    assertThat(runCommand(ExitCode.SUCCESS, "safeguard"))
        .contains(
            "exported the state of relay",
            "started relay from imported state " + id,
            "restored the state from before change load",
            "deleted imported state " + id);
  }

  @Test
  void importReturnsOnceTwoDisksHaveTheSnapshot() throws IOException {
    String content = "only a change checks the content of a snapshot";
    byte[] snapshot = content.getBytes(ISO_8859_1);
    CRC32C checksum = new CRC32C();
    checksum.update(snapshot);
    Path file = temporaryDirectory.resolve("relay.state");
    Files.write(file, new StateFile(1, snapshot.length, checksum.getValue()).encodeHeader());
    Files.write(file, snapshot, StandardOpenOption.APPEND);

    runCommand(ExitCode.SUCCESS, "state", "import", file);

    assertThat(cluster.runForJson("state", "list").get(0).get("copy_count").asInt()).isEqualTo(2);
    cluster.stopNode("worker-0");
    cluster.stopNode("worker-1");
    for (String worker : List.of("worker-0", "worker-1")) {
      assertThat(cluster.getDirectory().getDataDirectory(worker))
          .isDirectoryContaining(
              path ->
                  path.getFileName().toString().startsWith("checkpoint-")
                      && contentOf(path.toFile(), ISO_8859_1).contains(content));
    }
  }

  @Test
  void refusesInvalidStateCommands() throws IOException {
    cluster.getDirectory().issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"));
    Path path = temporaryDirectory.resolve("relay.state");
    String file = path.toString();

    assertThat(runCommand(ExitCode.FAILURE, "state", "export", "relay", file, "--user=viewer"))
        .contains("does not permit");
    assertThat(runCommand(ExitCode.INVALID_INPUT, "state", "export", "other", file))
        .contains("no component other");
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**relay.state*");
    runCommand(ExitCode.SUCCESS, "state", "export", "relay", file);
    assertThat(runCommand(ExitCode.INVALID_INPUT, "state", "export", "relay", file))
        .contains("exists; --force");
    assertThat(runCommand(ExitCode.FAILURE, "state", "import", file, "--user=viewer"))
        .contains("does not permit");

    byte[] content = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(content, content.length - 1));
    assertThat(runCommand(ExitCode.INVALID_INPUT, "state", "import", file))
        .containsPattern("has \\d+ bytes; expected");
    content[content.length - 1] ^= 1;
    Files.write(path, content);
    assertThat(runCommand(ExitCode.INVALID_INPUT, "state", "import", file))
        .contains("the snapshot is corrupt");
    ByteBuffer.wrap(content).putInt(Integer.BYTES, 2);
    Files.write(path, content);
    assertThat(runCommand(ExitCode.INVALID_INPUT, "state", "import", file))
        .contains("format version 2; this release reads version 1");
    assertThat(cluster.runForJson("state", "list")).isEmpty();
  }

  @Test
  void setEditsAComponentWhoseNameHasQueryDelimiters() throws IOException {
    String name = "relay&2+%41";
    runCommand(ExitCode.SUCCESS, "apply", writeNetwork(name, "1", "none"), "--yes");

    runCommand(ExitCode.SUCCESS, "set", name, "output_bytes=16", "--id=setting");

    assertThat(cluster.runForJson("history", "setting").at("/edits/0/name").asText())
        .isEqualTo(name);
  }

  @Test
  void asksBeforeARebuiltJarUndoesAnotherUsersEdit() throws IOException {
    cluster.getDirectory().issueCredential(new Identity(Identity.Kind.OPERATOR, "engineer"));
    runCommand(ExitCode.SUCCESS, "apply", writeNetworkWithJar("first.jar"));
    runCommand(
        ExitCode.SUCCESS, "apply", writeNetwork("relay", "1", "none"), "--user=engineer", "--yes");

    assertThat(runCommand(ExitCode.FAILURE, "apply", writeNetworkWithJar("second.jar")))
        .contains("undoes recent edits");
  }

  @Test
  void changeThatOnlyTheSafeguardHoldsIsNoSuccess() {
    runCommand(ExitCode.SUCCESS, "safeguard", "second_approver");

    assertThat(runCommand(ExitCode.FAILURE, "set", "relay", "output_bytes=16", "--id=setting"))
        .contains("change setting held");
  }

  @Test
  void repeatedCommandsFollowTheirFirstSubmission() throws IOException {
    Object[] setting = {"set", "relay", "output_bytes=16", "--id=setting"};
    Object[] rollout = {
      "rollout", "start", writeNetwork("relay", "2", "none"), "--wait=1s", "--id=upgrade"
    };
    runCommand(ExitCode.SUCCESS, rollout);
    runCommand(ExitCode.SUCCESS, setting);

    runCommand(ExitCode.SUCCESS, setting);
    runCommand(ExitCode.SUCCESS, rollout);
    runCommand(ExitCode.SUCCESS, "apply", writeNetwork("relay", "1", "none"), "--id=first");

    assertThat(cluster.runForJson("history")).hasSize(3);
    assertThat(runCommand(ExitCode.FAILURE, "set", "relay", "output_bytes=32", "--id=setting"))
        .contains("needs another id");
  }

  @Test
  void repeatedIdWithOtherOptionsIsRefused() {
    runCommand(ExitCode.SUCCESS, "set", "relay", "output_bytes=16", "--id=setting", "--hold");

    assertThat(
            runCommand(
                ExitCode.FAILURE,
                "set",
                "relay",
                "output_bytes=16",
                "--id=setting",
                "--hold",
                "--auto-revert=1m"))
        .contains("needs another id");
  }

  @Test
  void revertShowsTheWarningsOfItsPlan() throws IOException {
    Path slow = Path.of(writeNetwork("relay", "1", "none"));
    Files.writeString(slow, Files.readString(slow).replace("wcet_us: 50", "wcet_us: 90000"));
    runCommand(ExitCode.SUCCESS, "apply", slow, "--allow-unproven");
    runCommand(ExitCode.SUCCESS, "apply", writeNetwork("relay", "1", "none"), "--id=fast");

    assertThat(runCommand(ExitCode.SUCCESS, "revert", "fast", "--reset-state", "--id=undo"))
        .contains("not proven");
    assertThat(runCommand(ExitCode.SUCCESS, "history", "undo"))
        .contains("not proven", "deletes state of relay");
  }

  @Test
  void overtakenChangeKeepsItsDeletedImport() throws Exception {
    Path file = temporaryDirectory.resolve("relay.state");
    String upgrade = writeNetwork("relay", "2", "none");
    runCommand(ExitCode.SUCCESS, "apply", upgrade, "--id=upgrade");
    runCommand(ExitCode.SUCCESS, "state", "export", "relay", file);
    String id = cluster.runForJson("state", "import", file).get("id").asText();
    runCommand(
        ExitCode.SUCCESS, "apply", upgrade, "--state=relay=" + id, "--yes", "--hold", "--id=load");

    runCommand(ExitCode.SUCCESS, "state", "delete", id);
    assertThat(cluster.runForJson("state", "list")).isEmpty();
    runCommand(ExitCode.SUCCESS, "revert", "upgrade");

    InProcessCluster.waitUntil(
        () ->
            !Set.of("queued", "preparing")
                .contains(cluster.runForJson("history", "load").get("state").asText()));
    runCommand(ExitCode.SUCCESS, "commit", "load");
  }

  private String getRunningVersion() throws IOException {
    return getComponent().get("version").asText();
  }

  private JsonNode getComponent() throws IOException {
    return cluster
        .runForJson(
            "status", "--region=" + cluster.runForJson("status").at("/regions/0/name").asText())
        .get(0);
  }

  private String writeNetwork(String name, String version, String fault) throws IOException {
    Path file = Files.createTempFile(temporaryDirectory, "network", ".yaml");
    return Files.writeString(file, NETWORK.formatted(name, version, fault)).toString();
  }

  /** JARs of different names have different hashes, but equal content. */
  private String writeNetworkWithJar(String jarName) throws IOException {
    ComponentJar.writeJar(temporaryDirectory.resolve(jarName), ProbeType.class.getName());
    Path file = Path.of(writeNetwork("relay", "1", "none"));
    String text =
        Files.readString(file).replace("type: probe", "type: probe, artifact: " + jarName);
    return Files.writeString(file, text).toString();
  }

  /** Checks the exit code, and returns stdout followed by stderr. */
  private String runCommand(int expectedExitCode, Object... arguments) {
    CommandResult result = cluster.runCommand(arguments).assertExitCode(expectedExitCode);
    return result.stdout() + result.stderr();
  }
}
