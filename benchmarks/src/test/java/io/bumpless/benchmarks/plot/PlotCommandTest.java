package io.bumpless.benchmarks.plot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.benchmarks.comparison.TickRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PlotCommandTest {
  private static final List<TickRow> ROWS =
      List.of(
          new TickRow(0, 5000.0, 9, "earlier"),
          new TickRow(8, 10.0, 0, null),
          new TickRow(10, 500.0, 20, "last"),
          new TickRow(12, null, 400, "last"),
          new TickRow(14, 100.0, 0, "last"),
          new TickRow(16, 0.5, 0, null));

  @TempDir Path directory;

  @Test
  void drawsTheLastChangeOnALogarithmicScaleWithAGapForMissingCommands() throws IOException {
    TickRow.writeCsv(directory.resolve("system.csv"), ROWS);
    Series series = Series.readDirectory(directory).getFirst();

    Panel panel = Panel.layOutSeries(series, Panel.Axes.fitTo(series.getWindowS(), 500, 100), 0, 0);

    assertThat(panel.path()).isEqualTo("M0 73L100 11M300 37L400 110");
    assertThat(panel.summary()).isEqualTo("worst 500 ms, 420 missed");
    assertThat(List.of(panel.windowX(), panel.windowWidth(), panel.deadlineY()))
        .containsExactly(100L, 200L, 37L);
  }

  @Test
  void fileNameStaysTextInTheSvg() throws Exception {
    TickRow.writeCsv(directory.resolve("<a&b>.csv"), ROWS);
    Path svgFile = directory.resolve("plot.svg");

    assertThat(
            new CommandLine(new PlotCommand()).execute(directory.toString(), "--output=" + svgFile))
        .isZero();

    var document =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(svgFile.toFile());
    assertThat(document.getDocumentElement().getTextContent()).contains("<a&b>");
  }

  @Test
  void refusesADirectoryWithoutCsvFiles() {
    assertThatThrownBy(() -> Series.readDirectory(directory))
        .hasMessageContaining("has no CSV file");
  }
}
