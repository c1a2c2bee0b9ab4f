package io.bumpless.cli.cluster;

import io.bumpless.cli.InProcessCluster;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the status page says when its data is missing, partial or has moved. The tests share a
 * cluster.
 */
class StatusPageValuesTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: sub-1, command_from: relay, group: north}
        - {name: sub-2, command_from: relay, group: east}
        - {name: sub-3, command_from: monitor, group: south}
      components:
        - {name: relay, type: probe, version: "1", inputs: [sub-1], wcet_us: 5000, step_when_absent: true}
        - {name: monitor, type: probe, version: "1", inputs: [sub-3], delayed_inputs: [relay], wcet_us: 5000}
      """;

  private static InProcessCluster cluster;
  private static Browser browser;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    Browser.assumeInstalled();
    cluster = new InProcessCluster(root.resolve("cluster"), new ClusterSize(1, 1, 1));
    cluster.runForJson(
        "apply", Files.writeString(root.resolve("network.yaml"), NETWORK), "--timeout=60");
    browser =
        new Browser(
            root.resolve("home"),
            cluster.getDirectory().getCredentialDirectory(ClusterDirectory.ADMINISTRATOR));
    browser.openUrl(cluster.getDirectory().readCluster().getMember("manager-0").formatHttpUrl());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (browser != null) {
      browser.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "component/relay/north, Delayed consumers monitor",
    "component/relay/former-region, Region north",
    "change/unknown, there is no change unknown",
    "find/east/north, Region north"
  })
  void resolvesALink(String route, String expectedText) throws Exception {
    openRoute(route, expectedText);
  }

  @Test
  void heldChangeShowsItsShadowRunAndACancelledOneThatItsEditsAreGone() throws Exception {
    cluster.runForJson("set", "relay", "output_bytes=16", "--hold", "--id=trial");
    openRoute("change/trial", "Shadow run in north", "Failed steps");

    cluster.runForJson("cancel", "trial");

    browser.waitForText("#view", "edits are not kept");
  }

  @Test
  void revertedChangeNamesItsRevert() throws Exception {
    cluster.runForJson("set", "monitor", "output_bytes=16", "--id=regretted");
    cluster.runForJson("revert", "regretted", "--id=undo");

    openRoute("change/regretted", "applied reverted", "Reverted by undo");
  }

  private static void openRoute(String route, String... expectedTexts) throws Exception {
    browser.runScript("location.hash = '#nodes';");
    browser.waitForText("#view", "manager-0");
    browser.runScript("location.hash = '#" + route + "';");
    browser.waitForText("#view", expectedTexts);
  }
}
