package io.bumpless.benchmarks.plot;

import io.bumpless.benchmarks.comparison.TickRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The ticks of one system, of which {@code window} are those of its last change. */
record Series(String title, List<TickRow> rows, List<TickRow> window) {
  /** Reads every CSV file of {@code directory}, in the order of their names. */
  static List<Series> readDirectory(Path directory) throws IOException {
    List<Series> series = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".csv")).sorted().toList()) {
        String system = file.getFileName().toString().replace(".csv", "");
        series.add(readFile(system + ", " + directory.toRealPath().getFileName(), file));
      }
    }
    if (series.isEmpty()) {
      throw new IllegalArgumentException(directory + " has no CSV file; run `compare` first");
    }
    return series;
  }

  double getWindowS() {
    return window.getLast().timeS() - window.getFirst().timeS();
  }

  double getMaxLatencyMs() {
    return window.stream()
        .mapToDouble(row -> Objects.requireNonNullElse(row.maxLatencyMs(), 0.0))
        .max()
        .orElseThrow();
  }

  long countMissed() {
    return window.stream().mapToLong(TickRow::missedCount).sum();
  }

  private static Series readFile(String title, Path file) throws IOException {
    List<TickRow> rows = TickRow.readCsv(file);
    String changeId =
        rows.reversed().stream()
            .flatMap(row -> Stream.ofNullable(row.change()))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(file + " has no row with a change"));
    return new Series(
        title, rows, rows.stream().filter(row -> changeId.equals(row.change())).toList());
  }
}
