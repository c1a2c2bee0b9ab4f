package io.bumpless.cli;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Formats values for a terminal. */
public final class Text {
  private static final int MAX_LISTED_NAMES = 8;
  private static final int MAX_HEX_DIGITS = 64;
  private static final List<String> SIZE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Text() {}

  public static String formatBytes(long sizeBytes) {
    if (sizeBytes < 1024) {
      return sizeBytes + " B";
    }
    int unitIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(sizeBytes)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %s",
        (double) sizeBytes / (1L << (10 * unitIndex)),
        SIZE_UNITS.get(unitIndex));
  }

  public static String formatDuration(long durationUs) {
    return Math.abs(durationUs) < 1_000_000
        ? String.format(Locale.ROOT, "%.1f ms", durationUs / 1e3)
        : String.format(Locale.ROOT, "%.1f s", durationUs / 1e6);
  }

  /**
   * Describes a copy: its bytes and, once {@code bytesPerSecond} is positive, rate and time left.
   */
  public static String formatProgress(long completedBytes, long totalBytes, double bytesPerSecond) {
    String text = formatBytes(completedBytes) + " of " + formatBytes(totalBytes);
    if (bytesPerSecond <= 0) {
      return text;
    }
    long remainingUs = Math.round((totalBytes - completedBytes) * 1e6 / bytesPerSecond);
    return "%s, %s/s, %s left"
        .formatted(text, formatBytes(Math.round(bytesPerSecond)), formatDuration(remainingUs));
  }

  public static String formatTime(long unixUs) {
    return Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(unixUs)).toString();
  }

  /** Shortens a long payload; {@code --json} prints all of it. */
  public static String abbreviateHex(String hex) {
    return hex.length() <= MAX_HEX_DIGITS
        ? hex
        : hex.substring(0, MAX_HEX_DIGITS) + "... (" + hex.length() / 2 + " bytes)";
  }

  public static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the count of {@code names}, and the first few. */
  public static String formatNames(Collection<String> names) {
    if (names.isEmpty()) {
      return "none";
    }
    return names.stream()
        .limit(MAX_LISTED_NAMES)
        .collect(
            Collectors.joining(
                ", ", names.size() + " (", names.size() > MAX_LISTED_NAMES ? ", ...)" : ")"));
  }

  /** Aligns the columns of {@code rows}, and shows only the first line of each cell. */
  public static String formatTable(List<List<Object>> rows) {
    List<List<String>> cells =
        rows.stream().map(row -> row.stream().map(Text::formatCell).toList()).toList();
    int[] widths = new int[cells.getFirst().size()];
    for (List<String> row : cells) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    StringBuilder table = new StringBuilder();
    for (List<String> row : cells) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      table.append(line.toString().stripTrailing()).append('\n');
    }
    return table.toString();
  }

  /** Keeps another user's text from sending commands to the terminal. */
  public static String escapeControls(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?");
  }

  private static String formatCell(Object value) {
    return escapeControls(value.toString()).lines().findFirst().orElse("");
  }
}
