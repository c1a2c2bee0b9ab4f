package io.bumpless.rig.report;

import static java.util.Objects.requireNonNull;

import com.samskivert.mustache.Mustache;
import io.bumpless.model.Timing;
import io.bumpless.rig.verify.Verifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes a run's report as one HTML file with no scripts or assets. The template escapes all text.
 */
public final class HtmlReport {
  record NodeRow(String name, double cpuSeconds, long peakRssMib) {}

  private HtmlReport() {}

  public static void writeReport(Timing timing, Verifier.Result result, Path file)
      throws IOException {
    Summary summary = Summary.fromVerdict(result.verdict());
    List<NodeRow> nodes = new ArrayList<>();
    result
        .history()
        .run()
        .nodes()
        .forEach(
            (name, usage) ->
                nodes.add(new NodeRow(name, usage.cpuSeconds(), usage.peakRssBytes() >> 20)));
    Map<String, Object> values =
        Map.ofEntries(
            Map.entry("outcome", summary.outcome()),
            Map.entry("outcomeClass", result.verdict().outcome()),
            Map.entry("problems", summary.problems()),
            Map.entry("figures", summary.figures()),
            Map.entry(
                "chart",
                new ChartLayout(timing, result.history(), result.timeline()).createChart()),
            Map.entry("columns", Summary.COLUMNS),
            Map.entry("rows", summary.rows()),
            Map.entry("nodes", nodes));
    try (InputStream resource =
        requireNonNull(HtmlReport.class.getResourceAsStream("report.html.mustache"))) {
      String template = new String(resource.readAllBytes(), StandardCharsets.UTF_8);
      Files.writeString(file, Mustache.compiler().compile(template).execute(values));
    }
  }
}
