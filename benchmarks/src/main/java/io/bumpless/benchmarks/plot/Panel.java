package io.bumpless.benchmarks.plot;

import io.bumpless.benchmarks.comparison.TickRow;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The geometry of one system's latency around its last change. Coordinates are pixels from the top
 * left corner of the panel, and time counts from the start of the change window.
 */
record Panel(
    int left,
    int top,
    String title,
    String summary,
    String path,
    long windowX,
    long windowWidth,
    long deadlineY,
    List<Label> timeLabels,
    List<Label> latencyLabels) {
  static final int WIDTH = 400;
  static final int HEIGHT = 110;

  /** The time that is shown before and after the change window. */
  private static final double MARGIN_S = 2;

  private static final int MAX_TIME_LABEL_COUNT = 8;

  /** An axis label at {@code position} pixels along its axis. */
  record Label(long position, String text) {}

  /** Linear time up to {@code endS}, and logarithmic latency from 1 ms over {@code decadeCount}. */
  record Axes(double endS, int decadeCount, int deadlineMs) {
    static Axes fitTo(double windowS, double maxLatencyMs, int deadlineMs) {
      int decadeCount = (int) Math.log10(Math.max(maxLatencyMs, deadlineMs)) + 1;
      return new Axes(windowS + MARGIN_S, decadeCount, deadlineMs);
    }

    long getX(double timeS) {
      return Math.round(WIDTH * (timeS + MARGIN_S) / (endS + MARGIN_S));
    }

    long getY(double latencyMs) {
      return Math.round(HEIGHT * (1 - Math.clamp(Math.log10(latencyMs) / decadeCount, 0, 1)));
    }
  }

  static Panel layOutSeries(Series series, Axes axes, int left, int top) {
    return new Panel(
        left,
        top,
        series.title(),
        String.format(
            Locale.ROOT,
            "worst %,.0f ms, %,d missed",
            series.getMaxLatencyMs(),
            series.countMissed()),
        formatPath(series, axes),
        axes.getX(0),
        axes.getX(series.getWindowS()) - axes.getX(0),
        axes.getY(axes.deadlineMs),
        createTimeLabels(axes),
        IntStream.rangeClosed(0, axes.decadeCount)
            .mapToDouble(decade -> Math.pow(10, decade))
            .mapToObj(
                latencyMs ->
                    new Label(axes.getY(latencyMs), String.format(Locale.ROOT, "%,.0f", latencyMs)))
            .toList());
  }

  /** A tick without any command is a gap in the line. */
  private static String formatPath(Series series, Axes axes) {
    StringBuilder path = new StringBuilder();
    char command = 'M';
    for (TickRow row : series.rows()) {
      double timeS = row.timeS() - series.window().getFirst().timeS();
      Double latencyMs = row.maxLatencyMs();
      if (latencyMs == null || timeS < -MARGIN_S || timeS > axes.endS) {
        command = 'M';
      } else {
        path.append(command).append(axes.getX(timeS)).append(' ').append(axes.getY(latencyMs));
        command = 'L';
      }
    }
    return path.toString();
  }

  private static List<Label> createTimeLabels(Axes axes) {
    int stepS = (int) Math.ceil(axes.endS / MAX_TIME_LABEL_COUNT);
    return IntStream.iterate(0, timeS -> timeS <= axes.endS, timeS -> timeS + stepS)
        .mapToObj(timeS -> new Label(axes.getX(timeS), timeS + " s"))
        .toList();
  }
}
