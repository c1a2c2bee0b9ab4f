package io.bumpless.rig.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.verify.SampleRun;
import io.bumpless.rig.verify.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HtmlReportTest {
  @TempDir private Path path;
  private HistoryDirectory directory;

  @BeforeEach
  void writeReport() throws IOException {
    directory = SampleRun.writeHistory(path);
    Path changes = path.resolve("changes.jsonl");
    Files.writeString(
        changes,
        Files.readString(changes)
            .replace("\"swap\"", "\"<script>\",\"reason\":\"<img src=x>{{outcome}}\""));

    Verifier.Result result = Verifier.verifyHistory(SampleRun.SCENARIO, directory);
    HtmlReport.writeReport(SampleRun.SCENARIO.getTiming(), result, directory.getReportFile());
  }

  @Test
  void marksEventsAndEscapesUserText() throws IOException {
    assertThat(Files.readString(directory.getReportFile()))
        .contains("<title>change &lt;script&gt;: 0.30 s to 0.60 s</title>")
        .contains("<title>pause manager-1: 0.00 s to 1.50 s</title>")
        .contains("{{outcome}}")
        .doesNotContain("<script", "<img");
  }

  /** Leaves a screenshot in {@code target/}. */
  @Test
  void browserShowsMarkupAsText() throws Exception {
    String url = directory.getReportFile().toUri().toString();
    Process browser =
        new ProcessBuilder("../scripts/render-page", url, "target/report.png").start();
    String page = browser.inputReader(StandardCharsets.UTF_8).readAllAsString();
    assumeTrue(browser.waitFor() != 127, "chromium is not on the PATH");

    assertThat(page)
        .contains("<svg", "&lt;script&gt;", "&lt;img src=x&gt;")
        .doesNotContain("<script", "<img");
  }
}
