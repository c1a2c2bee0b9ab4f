package io.bumpless.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.cli.InProcessCluster;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Gives the page's own modules, in a browser, data that a small cluster does not produce. */
class StatusPageLayoutTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations: [{name: sub-1, command_from: relay, group: north}]
      components: [{name: relay, type: probe, version: "1", inputs: [sub-1], wcet_us: 5000}]
      """;
  private static final String GRAPH_FUNCTIONS =
      """
      const {createGraph} = await import("./graph.js");
      const createComponent = (name, version, ...inputs) => ({name, version, inputs, region: "north", problems: []});
      const drawGraph = (...components) => document.body.appendChild(createGraph(components));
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

  @BeforeEach
  void openPage() throws Exception {
    browser.openUrl(cluster.getDirectory().readCluster().getMember("manager-0").formatHttpUrl());
    browser.waitForText("main", "3 of 3");
  }

  @Test
  void versionKeepsItsColorWhenAnotherVersionAppears() {
    List<?> colors =
        (List<?>)
            browser.runScript(
                GRAPH_FUNCTIONS
                    + """
                    return [drawGraph(createComponent("b", "2")), drawGraph(createComponent("a", "1"), createComponent("b", "2"))]
                      .flatMap(graph => [...graph.querySelectorAll("rect")].map(box => box.getAttribute("fill")));
                    """);

    assertThat(colors).hasSize(3);
    assertThat(colors.getFirst()).isEqualTo(colors.getLast()).isNotEqualTo(colors.get(1));
  }

  @Test
  void labelsStayInTheirBoxesAndEdgesCrossNoBox() {
    Object counts =
        browser.runScript(
            GRAPH_FUNCTIONS
                + """
                const longName = "W".repeat(200);
                const graph = drawGraph(createComponent("a", "1"), createComponent(longName, "1", "a"),
                  createComponent("c", "1", longName), createComponent("d", "1", "a", "c"));
                const boxes = [...graph.querySelectorAll("rect")].map(box => box.getBBox());
                const isInside = ({x, y}, box) => x > box.x + 1 && x < box.x + box.width - 1 && y > box.y && y < box.y + box.height;
                const overflowingLabels = [...graph.querySelectorAll("text")].map(label => label.getBBox())
                  .filter(({x, y, width, height}, index) => !isInside({x: x + width, y: y + height / 2}, boxes[index]));
                const coveredPoints = [...graph.querySelectorAll("path")]
                  .flatMap(edge => Array.from({length: edge.getTotalLength()}, (_, distance) => edge.getPointAtLength(distance)))
                  .filter(point => boxes.some(box => isInside(point, box)));
                return `${boxes.length} boxes, ${overflowingLabels.length} overflows, ${coveredPoints.length} crossings`;
                """);

    assertThat(counts).isEqualTo("4 boxes, 0 overflows, 0 crossings");
  }

  @Test
  void lateCausesAndPhasesAreListedAsText() {
    Object text =
        browser.runScript(
            """
            const {createLateCauseSection, createPhaseSection} = await import("./timing-views.js");
            const status = {nodes: [{name: "worker-0"}], latency: {
              late_causes: ["worker-0", "<b>", ""].map(name => ({name, cycle_count: 1200, substation: "sub-1", tick: 7})),
              recent_phases: [{phase: "vote_sync", counts: [990, 8, 2]}], bounds_us: [1000, 5000]}};
            return [createLateCauseSection(status), createPhaseSection(status)]
              .flatMap(section => [...section.querySelectorAll("td")].map(cell => cell.textContent)).join("|");
            """);

    assertThat((String) text)
        .startsWith("worker-0|1,200|bumpless explain --timing sub-1 7|substation <b>|")
        .contains("|unknown|")
        .endsWith("|vote sync|1.0 ms|1.0 ms|over 5.0 ms");
  }

  @Test
  void bannerShowsTheMissesOfTheLastMinuteBetweenBursts() {
    Object texts =
        browser.runScript(
            """
            const {renderBanner} = await import("./banner.js");
            return [221, 0].map(recent_missed_count => {
              renderBanner({regions: [{health: "healthy", recent_missed_count}], nodes: [], problems: [], safeguards: []}, 0, "");
              return document.getElementById("verdict").textContent;
            }).join("|");
            """);

    assertThat((String) texts)
        .startsWith("On time now, but 221 cycles missed in the last minute|All is well");
  }

  @Test
  void latencySpikeDoesNotRescaleTheChart() {
    List<?> heights =
        (List<?>)
            browser.runScript(
                """
                const {recordLatencies, createLatencyChart} = await import("./latency.js?instance=test");
                return [20_000, 30_000_000].map(latency_us => {
                  recordLatencies({regions: [{name: "north", latency_us}]});
                  return createLatencyChart(100_000)[0].querySelector("rect").height.baseVal.value;
                });
                """);

    assertThat(heights.getFirst()).isEqualTo(heights.getLast());
    assertThat(((Number) heights.getFirst()).doubleValue()).isGreaterThan(10);
  }

  /** The leader's real answers are multiplied in the browser. */
  @Test
  void keepsKeyboardFocusWith600NodesAnd24000Components() throws Exception {
    browser.runScript(
        """
        const fetchFromManager = fetch;
        window.pollCount = 0;
        window.fetch = async (url, options) => {
          const response = await fetchFromManager(url, options);
          if (!url.endsWith("/status") || !response.ok) return response;
          const status = await response.json();
          const worker = status.nodes.find(node => node.role === "worker");
          status.nodes = Array.from({length: 600}, (_, index) => ({...worker, name: `worker-${index}`, clock_offset_us: pollCount}));
          status.regions = Array.from({length: 200}, (_, index) => ({...status.regions[0], name: `region-${index}`, component_count: 120}));
          status.problems = [];
          pollCount++;
          return Response.json(status);
        };
        """);
    browser.waitForText("main", "24,000", "600 of 600", "region-199");

    browser.clickLink("Nodes");
    browser.waitForText("main", "worker-599");
    browser.pressKeys(Keys.TAB, Keys.TAB);
    browser.runScript("pollCount = 0;");
    InProcessCluster.waitUntil(() -> browser.evaluateExpression("pollCount >= 3").equals(true));
    browser.pressKeys(Keys.ENTER);

    browser.waitForText("h1", "Node worker-1 ");
  }
}
