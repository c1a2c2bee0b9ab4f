package io.bumpless.rig.report;

import io.bumpless.model.Timing;
import io.bumpless.rig.history.History;
import io.bumpless.rig.verify.Timeline;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Computes the coordinates of the latency chart, whose plot area the template draws. */
final class ChartLayout {
  private static final int WIDTH = 1000;
  private static final int HEIGHT = 300;
  private static final double MIN_BAND_WIDTH = 2;

  /**
   * Latencies beyond this many deadlines are clipped, so that an outage does not flatten the rest.
   */
  private static final int MAX_DEADLINE_COUNT = 3;

  /** The values of the template's {@code chart} section. */
  record Chart(
      List<Label> latencyLabels,
      List<Label> timeLabels,
      double warmupWidth,
      double deadlineY,
      List<Band> changes,
      List<Band> faults,
      List<Band> misses,
      String medianPath,
      String maximumPath) {}

  record Label(double position, String text) {}

  record Band(double x, double width, String title) {}

  private final Timing timing;
  private final History history;
  private final List<Timeline.Interval> intervals;
  private final long startUs;
  private final long warmupEndUs;
  private final long endUs;
  private final double deadlineMs;
  private final double topMs;

  ChartLayout(Timing timing, History history, Timeline timeline) {
    this.timing = timing;
    this.history = history;
    this.intervals = timeline.getIntervals();
    this.startUs = timing.getStartUs(history.run().firstTick());
    this.warmupEndUs = timing.getStartUs(history.run().measuredFromTick());
    this.endUs = timing.getStartUs(history.run().lastTick() + 1);
    this.deadlineMs = timing.deadlineUs() / 1000.0;
    double worstMs =
        intervals.stream()
            .mapToDouble(interval -> Objects.requireNonNullElse(interval.window().maxMs(), 0.0))
            .max()
            .orElse(0);
    this.topMs = 1.05 * Math.clamp(worstMs, deadlineMs, MAX_DEADLINE_COUNT * deadlineMs);
  }

  Chart createChart() {
    return new Chart(
        createLabels(0, topMs, " ms", this::getY),
        createLabels(
            getSeconds(startUs),
            getSeconds(endUs),
            " s",
            seconds -> getX(warmupEndUs + Math.round(seconds * 1e6))),
        getX(warmupEndUs),
        getY(deadlineMs),
        history.changes().stream()
            .filter(change -> change.finishedUs() > startUs)
            .map(
                change ->
                    createBand(change.submittedUs(), change.finishedUs(), "change " + change.id()))
            .toList(),
        history.faults().stream()
            .map(
                fault ->
                    createBand(
                        fault.startedUs(),
                        fault.endedUs(),
                        fault.fault() + " " + String.join(", ", fault.nodes())))
            .toList(),
        intervals.stream()
            .filter(interval -> interval.window().missed() > 0)
            .map(this::createMissMarker)
            .toList(),
        createPath(interval -> Optional.ofNullable(interval.window().p50Ms())),
        createPath(interval -> Optional.ofNullable(interval.window().maxMs())));
  }

  private Band createMissMarker(Timeline.Interval interval) {
    long unixUs = timing.getStartUs(interval.firstTick());
    return new Band(getX(unixUs), MIN_BAND_WIDTH, interval.window().missed() + " missed");
  }

  private Band createBand(long fromUs, long toUs, String name) {
    String title =
        String.format(
            Locale.ROOT, "%s: %.2f s to %.2f s", name, getSeconds(fromUs), getSeconds(toUs));
    return new Band(
        getX(fromUs), roundCoordinate(Math.max(getX(toUs) - getX(fromUs), MIN_BAND_WIDTH)), title);
  }

  /** Returns SVG path data, with a gap wherever the latency is unknown. */
  private String createPath(Function<Timeline.Interval, Optional<Double>> getLatencyMs) {
    StringBuilder path = new StringBuilder();
    char command = 'M';
    for (Timeline.Interval interval : intervals) {
      Optional<Double> latencyMs = getLatencyMs.apply(interval);
      if (latencyMs.isPresent()) {
        path.append(command)
            .append(getX(timing.getStartUs(interval.firstTick())))
            .append(' ')
            .append(getY(latencyMs.get()));
      }
      command = latencyMs.isPresent() ? 'L' : 'M';
    }
    return path.toString();
  }

  /** Returns at most 13 labels, at multiples of 1, 2 or 5 times a power of ten. */
  private static List<Label> createLabels(
      double minimum, double maximum, String unit, Function<Double, Double> getPosition) {
    double minimumStep = (maximum - minimum) / 12;
    int exponent = (int) Math.floor(Math.log10(minimumStep));
    BigDecimal step =
        Stream.of(1, 2, 5, 10)
            .map(digits -> BigDecimal.valueOf(digits, -exponent))
            .filter(candidate -> candidate.doubleValue() >= minimumStep)
            .findFirst()
            .orElseThrow();
    return LongStream.rangeClosed(
            (long) Math.ceil(minimum / step.doubleValue()),
            (long) Math.floor(maximum / step.doubleValue()))
        .mapToObj(index -> step.multiply(BigDecimal.valueOf(index)))
        .map(
            value ->
                new Label(
                    getPosition.apply(value.doubleValue()),
                    value.stripTrailingZeros().toPlainString() + unit))
        .toList();
  }

  private double getSeconds(long unixUs) {
    return (unixUs - warmupEndUs) / 1e6;
  }

  private double getX(long unixUs) {
    return roundCoordinate(
        WIDTH * Math.clamp((double) (unixUs - startUs) / (endUs - startUs), 0, 1));
  }

  private double getY(double latencyMs) {
    return roundCoordinate(HEIGHT * Math.max(0, 1 - latencyMs / topMs));
  }

  private static double roundCoordinate(double coordinate) {
    return Math.round(coordinate * 10) / 10.0;
  }
}
