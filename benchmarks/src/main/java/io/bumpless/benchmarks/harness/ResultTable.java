package io.bumpless.benchmarks.harness;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A Markdown table with aligned columns, readable in a terminal and ready for the docs. */
public final class ResultTable {
  private final List<List<String>> rows = new ArrayList<>();

  public ResultTable(String... headers) {
    rows.add(List.of(headers));
    rows.add(Collections.nCopies(headers.length, "---"));
  }

  /** Adds a row. Numbers get thousands separators, and null is printed as a dash. */
  public void addRow(@Nullable Object... cells) {
    if (cells.length != rows.getFirst().size()) {
      throw new IllegalArgumentException(
          "the row has %d cells; expected %d".formatted(cells.length, rows.getFirst().size()));
    }
    rows.add(Arrays.stream(cells).map(ResultTable::formatCell).toList());
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        text.append("| ").append(cell).repeat(' ', widths[column] - cell.length() + 1);
      }
      text.append("|\n");
    }
    return text.toString();
  }

  private static String formatCell(@Nullable Object cell) {
    return switch (cell) {
      case null -> "-";
      case Double number -> String.format(Locale.ROOT, number < 10 ? "%.2f" : "%,.1f", number);
      case Number number -> String.format(Locale.ROOT, "%,d", number.longValue());
      default -> cell.toString();
    };
  }
}
