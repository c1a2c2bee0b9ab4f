package io.bumpless.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.model.NodeRole;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Uses the status page as a viewer would, with one process per node. */
@Tag("slow")
class StatusPageTest {
  private static final String MARKUP = "<b>new</b> relay";
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: sub-1, command_from: relay, group: north}
      components:
        - {name: filter, type: probe, version: "1", inputs: [sub-1], wcet_us: 5000}
        - {name: relay, type: probe, version: "%s", inputs: [filter], delayed_inputs: [relay], wcet_us: 5000}
      """;

  @TempDir private Path temporaryDirectory;
  private ClusterDirectory directory;
  private LocalCluster cluster;
  private Browser browser;

  @BeforeEach
  void openPage() throws Exception {
    Browser.assumeInstalled();
    directory = new ClusterDirectory(temporaryDirectory.resolve("cluster"));
    LocalCluster.createDirectory(directory, new ClusterSize(3, 1, 1));
    cluster = new LocalCluster(directory.path());
    String url =
        new JsonMapper()
            .readTree(runCommand("cluster", "start", "--json"))
            .get("status_page")
            .asText();
    directory.issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"));
    browser =
        new Browser(temporaryDirectory.resolve("home"), directory.getCredentialDirectory("viewer"));
    browser.openUrl(url);
    browser.waitForText("#verdict", "All nodes are up, and no network is applied");
  }

  @AfterEach
  void stopProcesses() {
    if (cluster != null) {
      for (ProcessHandle process : cluster.findProcesses().values()) {
        process.destroyForcibly();
        process.onExit().join();
      }
    }
    if (browser != null) {
      browser.close();
    }
  }

  /** The steps share a cluster, because starting one takes longer than any of them. */
  @Test
  void servesAnOperatorThroughChangesAndFailures() throws Exception {
    applyNetwork("initial", "1");
    checkHealthFollowsInputs();
    checkKeyboardSearch();
    checkChangeDetails();
    checkLeaderFailures();
  }

  private void checkHealthFollowsInputs() throws Exception {
    browser.waitForText("body", "1 region degraded", "no input of sub-1 has been accepted");
    assertThat(runCommand("status")).contains("no input of sub-1", "status page https://");
    try (SubstationClient client =
        SubstationClient.connect(
            directory.readCluster(),
            directory.readCredential(ClusterDirectory.CONCENTRATOR),
            new SubstationOptions(List.of("gateway-0"), InProcessCluster.TIMING),
            new SubstationListener() {})) {
      InProcessCluster.waitUntil(
          () -> {
            long tick = InProcessCluster.TIMING.getTickAt(System.currentTimeMillis() * 1000) + 1;
            client.sendInputs(List.of(new SensorInput("sub-1", tick, new byte[8])));
            // On a busy machine, an input can miss its input wait.
            return browser
                .getText("#verdict")
                .matches(
                    "All is well: 1 region on time, 5 nodes up|On time now, but \\d+ cycles? missed in the last minute");
          });
      // The verdict after a missed cycle has no region count and no node count.
      assertThat(browser.evaluateExpression("document.querySelectorAll('.tiles > a').length"))
          .isEqualTo(1L);
      assertThat(browser.getText(".totals")).contains("5 of 5");
    }
  }

  private void checkKeyboardSearch() throws Exception {
    browser.pressKeys("/", "RELA", Keys.ENTER);
    browser.waitForText(
        "main",
        "Component relay",
        "Hosts worker-0",
        "Inputs filter",
        "Delayed inputs relay",
        "Mean step time");
    browser.saveScreenshot("component");

    browser.pressKeys(Keys.TAB);
    applyNetwork("upgrade", "2");
    browser.waitForText("main", "Version 2");
    assertThat(browser.evaluateExpression("document.activeElement.textContent")).isEqualTo("north");

    browser.pressKeys(Keys.ENTER);
    browser.waitForText("main", "Region north", "Data flow");
    browser.clickLink("sub-1");
    browser.waitForText("main", "Substation sub-1", "silent for", "Command from relay (version 2)");
  }

  private void checkChangeDetails() throws Exception {
    runCommand("apply", writeNetwork("3"), "--id=trial", "--hold");
    browser.clickLink("Changes");
    browser.clickLink("trial");
    browser.waitForText("main", "Change trial held", "Step time relay");
    runCommand("cancel", "trial");

    runCommand("safeguard", "freeze");
    runCommand("revert", "upgrade", "--id=undo");
    browser.waitForText("#banner", "Changes are frozen");
    browser.clickLink("Changes");
    browser.clickLink("undo");
    browser.waitForText("main", "Reverts upgrade");
    browser.clickLink("upgrade");
    browser.waitForText(
        "main", MARKUP, "Submitted by administrator", "Regions north", "relay version 1 2");
    browser.saveScreenshot("change");

    runCommand("safeguard", "freeze", "--disable");
    runCommand("apply", writeNetwork("4"), "--id=approved", "--hold");
    directory.issueCredential(new Identity(Identity.Kind.APPROVER, "supervisor"));
    runCommand("commit", "approved", "--user=supervisor");
    browser.clickLink("Changes");
    browser.clickLink("approved");
    browser.waitForText("main", "Submitted by administrator", "Committed by supervisor");
  }

  /** To its peers and to the browser, a stopped process is a partition: no answer and no reset. */
  private void checkLeaderFailures() throws Exception {
    String firstLeader = getShownLeader();
    sendSignal("STOP", firstLeader);
    waitUntilLeaderIsNot(firstLeader);
    browser.clickLink("Nodes");
    browser.waitForText("main", firstLeader + " is down");
    sendSignal("CONT", firstLeader);
    browser.waitForText("main", firstLeader + " up");

    String secondLeader = getShownLeader();
    sendSignal("KILL", secondLeader);
    waitUntilLeaderIsNot(secondLeader);
    browser.waitForText("main", secondLeader + " is down");

    String thirdLeader = getShownLeader();
    Member follower =
        directory.readCluster().getMembers(NodeRole.MANAGER).stream()
            .filter(manager -> !Set.of(secondLeader, thirdLeader).contains(manager.name()))
            .findFirst()
            .orElseThrow();
    browser.openUrl(follower.formatHttpUrl());
    browser.waitForText("#age", "Data from " + thirdLeader);

    // The browser still reaches the leader, which reaches no other manager.
    sendSignal("STOP", follower.name());
    browser.waitForText("#verdict", "State unknown: the managers have no leader");
    browser.saveScreenshot("stale");
  }

  private String getShownLeader() {
    return browser.getText("#age").replaceAll(".*Data from ([^,]+),.*", "$1");
  }

  private void waitUntilLeaderIsNot(String manager) throws Exception {
    InProcessCluster.waitUntil(() -> !getShownLeader().equals(manager));
  }

  private void sendSignal(String signal, String node) throws Exception {
    String command = "kill -" + signal + " " + cluster.findProcesses().get(node).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private void applyNetwork(String id, String version) throws IOException {
    runCommand("apply", writeNetwork(version), "--id=" + id, "-m", MARKUP);
  }

  private String writeNetwork(String version) throws IOException {
    return Files.writeString(temporaryDirectory.resolve("network.yaml"), NETWORK.formatted(version))
        .toString();
  }

  private String runCommand(String... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory.path()))
                .toArray())
        .assertExitCode(0)
        .stdout();
  }
}
