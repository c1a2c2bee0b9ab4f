package io.bumpless.rig.timing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** A table whose columns are aligned, so that it reads the same in a terminal and as Markdown. */
final class MarkdownTable {
  private final String title;
  private final List<List<String>> rows = new ArrayList<>();

  MarkdownTable(String title, String... columns) {
    this.title = title;
    rows.add(List.of(columns));
    rows.add(Collections.nCopies(columns.length, "---"));
  }

  static String formatMs(double durationUs) {
    return Double.isInfinite(durationUs)
        ? "never"
        : String.format(Locale.ROOT, "%.1f", durationUs / 1000);
  }

  /**
   * Returns the value of {@code values} that the share {@code quantile} of them does not exceed.
   */
  static double findQuantile(double[] values, double quantile) {
    double[] sorted = Arrays.stream(values).sorted().toArray();
    return sorted[Math.clamp((long) Math.ceil(quantile * sorted.length) - 1, 0, sorted.length - 1)];
  }

  void addRow(String... cells) {
    rows.add(Arrays.stream(cells).map(cell -> cell.replaceAll("[|\\p{Cc}]", "?")).toList());
  }

  /** Returns the title and the table, or an empty string without a row. */
  String formatText() {
    if (rows.size() == 2) {
      return "";
    }
    int[] widths = new int[rows.getFirst().size()];
    rows.forEach(
        row -> Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length())));
    StringBuilder text = new StringBuilder(title).append("\n\n");
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        text.append("| ")
            .append(row.get(column))
            .repeat(' ', widths[column] - row.get(column).length() + 1);
      }
      text.append("|\n");
    }
    return text.append('\n').toString();
  }
}
