package io.bumpless.benchmarks.plot;

import static java.util.Objects.requireNonNull;

import com.samskivert.mustache.Mustache;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Draws one panel for each system and directory, all on one latency scale. */
@Command(name = "plot", description = "Draw the latency through the last change of `compare` runs.")
public final class PlotCommand implements Callable<Integer> {
  private static final int COLUMN_PITCH = Panel.WIDTH + 70;
  private static final int ROW_PITCH = Panel.HEIGHT + 54;
  private static final int LEFT_MARGIN = 56;
  private static final int TOP_MARGIN = 76;

  @Parameters(
      arity = "1..*",
      paramLabel = "DIRECTORY",
      description = "The CSV files of one column.")
  private List<Path> directories;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "The SVG file.")
  private Path outputFile;

  @Option(names = "--deadline-ms", description = "The latency of the deadline line.")
  private int deadlineMs = 100;

  @Override
  public Integer call() throws IOException {
    if (deadlineMs < 1) {
      throw new IllegalArgumentException("--deadline-ms=" + deadlineMs + " must be at least 1");
    }
    List<List<Series>> columns = new ArrayList<>();
    for (Path directory : directories) {
      columns.add(Series.readDirectory(directory));
    }
    List<Panel> panels = layOutPanels(columns);
    Map<String, Object> model =
        Map.of(
            "imageWidth",
            columns.size() * COLUMN_PITCH,
            "imageHeight",
            panels.stream().mapToInt(Panel::top).max().orElseThrow() + ROW_PITCH,
            "width",
            Panel.WIDTH,
            "height",
            Panel.HEIGHT,
            "panels",
            panels);
    try (Reader template =
        new InputStreamReader(
            requireNonNull(PlotCommand.class.getResourceAsStream("latency.svg.mustache")),
            StandardCharsets.UTF_8)) {
      Files.writeString(outputFile, Mustache.compiler().compile(template).execute(model));
    }
    return 0;
  }

  private List<Panel> layOutPanels(List<List<Series>> columns) {
    double maxLatencyMs =
        columns.stream()
            .flatMap(List::stream)
            .mapToDouble(Series::getMaxLatencyMs)
            .max()
            .orElseThrow();
    List<Panel> panels = new ArrayList<>();
    for (int column = 0; column < columns.size(); column++) {
      List<Series> series = columns.get(column);
      double windowS = series.stream().mapToDouble(Series::getWindowS).max().orElseThrow();
      Panel.Axes axes = Panel.Axes.fitTo(windowS, maxLatencyMs, deadlineMs);
      for (int row = 0; row < series.size(); row++) {
        panels.add(
            Panel.layOutSeries(
                series.get(row),
                axes,
                LEFT_MARGIN + column * COLUMN_PITCH,
                TOP_MARGIN + row * ROW_PITCH));
      }
    }
    return panels;
  }
}
