package io.bumpless.rig.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.verify.SampleRun;
import io.bumpless.rig.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(each -> Files.isExecutable(Path.of(each, "chromium"))),
        "chromium is not on the PATH");
    Path pageFile = path.resolve("page.html");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND",
                "--user-data-dir=" + path.resolve("browser"),
                "--window-size=1300,1200",
                "--screenshot=" + Path.of("target", "report.png").toAbsolutePath(),
                "--dump-dom",
                directory.getReportFile().toUri().toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(pageFile.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      browser.destroy();
    }

    assertThat(Files.readString(pageFile))
        .contains("<svg", "&lt;script&gt;", "&lt;img src=x&gt;")
        .doesNotContain("<script", "<img");
  }
}
