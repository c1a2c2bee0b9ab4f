package io.bumpless.rig.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.verify.SampleRun;
import io.bumpless.rig.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HtmlReportTest {
  @Test
  void marksEventsAndEscapesUserText(@TempDir Path path) throws IOException {
    HistoryDirectory directory = SampleRun.writeHistory(path);
    Path changes = path.resolve("changes.jsonl");
    Files.writeString(
        changes,
        Files.readString(changes)
            .replace("\"swap\"", "\"<script>\",\"reason\":\"<img src=x>{{outcome}}\""));

    Verifier.Result result = Verifier.verifyHistory(SampleRun.SCENARIO, directory);
    HtmlReport.writeReport(SampleRun.SCENARIO.getTiming(), result, directory.getReportFile());

    assertThat(Files.readString(directory.getReportFile()))
        .contains("<title>change &lt;script&gt;: 0.30 s to 0.60 s</title>")
        .contains("<title>pause manager-1: 0.00 s to 1.50 s</title>")
        .contains("{{outcome}}")
        .doesNotContain("<script", "<img");
  }
}
