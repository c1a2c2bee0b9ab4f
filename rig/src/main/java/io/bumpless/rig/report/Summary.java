package io.bumpless.rig.report;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.verify.Verdict;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A verdict in words and table cells, shared by the terminal and the HTML report.
 *
 * @param figures the four numbers by which a change is judged, most important first
 */
public record Summary(String outcome, List<String> problems, List<Figure> figures, List<Row> rows) {
  static final List<String> COLUMNS =
      List.of("State", "Took ms", "Cycles", "Missed", "p50 ms", "p99.9 ms", "Max ms");

  /** A headline number. */
  public record Figure(String name, String value, String context) {}

  /** A window, with one cell per column. {@code reason} says why a change was not applied. */
  public record Row(String name, List<String> cells, @Nullable String reason) {}

  public static Summary fromVerdict(Verdict verdict) {
    List<String> problems = new ArrayList<>();
    verdict
        .violations()
        .forEach(
            (kind, violation) ->
                problems.add(
                    "%s (count=%d): %s".formatted(kind, violation.count(), violation.first())));
    if (!verdict.overMissLimit().isEmpty()) {
      Verdict.Window run = verdict.measuredRun();
      problems.add(
          "over the miss limit of %s%%: %s (in the measured run, the rig sent %d inputs after input_wait_ms)"
              .formatted(
                  BigDecimal.valueOf(verdict.maxMissedPercent())
                      .stripTrailingZeros()
                      .toPlainString(),
                  verdict.overMissLimit().stream()
                      .map(check -> describeFailure(verdict, check))
                      .collect(Collectors.joining("; ")),
                  run.sentAfterInputWait()));
    }
    List<Row> rows = new ArrayList<>();
    rows.add(new Row("measured run", formatCells("", "", verdict.measuredRun()), null));
    rows.add(new Row("inside changes", formatCells("", "", verdict.insideChanges()), null));
    rows.add(new Row("outside changes", formatCells("", "", verdict.outsideChanges()), null));
    for (Verdict.ChangeWindow change : verdict.changes()) {
      String state = change.state().name().toLowerCase(Locale.ROOT);
      rows.add(
          new Row(
              "change " + change.id(),
              formatCells(state, formatCount(change.durationMs()), change.window()),
              change.reason()));
    }
    String outcome =
        switch (verdict.outcome()) {
          case PASS -> "PASS";
          case TOO_SLOW -> "SAFE BUT TOO SLOW";
          case VIOLATION -> "SAFETY VIOLATION";
          case INCOMPLETE -> "INCOMPLETE RUN";
          case NETWORK_REFUSED -> "INITIAL NETWORK REFUSED";
        };
    return new Summary(outcome, problems, createFigures(verdict), rows);
  }

  public String formatText() {
    int nameWidth = rows.stream().mapToInt(row -> row.name.length()).max().orElseThrow();
    StringBuilder text = new StringBuilder();
    appendRow(text, new Row("Window", COLUMNS, null), nameWidth);
    rows.forEach(row -> appendRow(text, row, nameWidth));
    text.append('\n');
    figures.forEach(
        figure ->
            text.append("%s: %s (%s)\n".formatted(figure.name, figure.value, figure.context)));
    text.append('\n');
    problems.forEach(problem -> text.append(problem).append('\n'));
    return text.append("Verdict: ").append(outcome).toString();
  }

  /** Adds the counts and limits of its window to the name of a failed {@code check}. */
  private static String describeFailure(Verdict verdict, String check) {
    Verdict.Window window =
        check.equals("measured_run")
            ? verdict.measuredRun()
            : verdict.changes().stream()
                .filter(change -> check.equals("change:" + change.id()))
                .map(Verdict.ChangeWindow::window)
                .findFirst()
                .orElse(null);
    if (window == null) {
      return check;
    }
    double ratio = verdict.maxMissedPercent() / 100;
    return "%s missed %s of %s cycles (limit %s) and %s of %s delayed inputs (limit %s)"
        .formatted(
            check,
            formatCount(window.missed()),
            formatCount(window.cycles()),
            formatCount(window.getMaxMissed(ratio)),
            formatCount(window.droppedLinks()),
            formatCount(window.delayedLinks()),
            formatCount(window.getMaxDroppedLinks(ratio)));
  }

  private static void appendRow(StringBuilder text, Row row, int nameWidth) {
    text.append(row.name).repeat(' ', nameWidth - row.name.length());
    row.cells.forEach(cell -> text.append(" %11s".formatted(cell)));
    text.append('\n').append(row.reason == null ? "" : row.reason.indent(4));
  }

  private static List<Figure> createFigures(Verdict verdict) {
    long worstMissCount =
        verdict.changes().stream().mapToLong(change -> change.window().missed()).max().orElse(0);
    Optional<Verdict.ChangeWindow> slowest =
        verdict.changes().stream()
            .filter(change -> change.state() == ChangeState.APPLIED)
            .max(Comparator.comparingLong(Verdict.ChangeWindow::durationMs));
    return List.of(
        new Figure(
            "Missed in the worst change",
            formatCount(worstMissCount),
            "longest run at one substation: " + verdict.insideChanges().maxConsecutiveMissed()),
        new Figure(
            "p99.9 inside change windows",
            formatTailLatency(verdict.insideChanges()),
            "outside: " + formatTailLatency(verdict.outsideChanges())),
        new Figure(
            "Longest submit to applied",
            slowest.map(change -> formatCount(change.durationMs()) + " ms").orElse("-"),
            slowest.map(change -> "change " + change.id()).orElse("no applied change")),
        new Figure(
            "Cycles per second per core",
            formatCount(verdict.cyclesPerCpuSecond()),
            "CPU time of all nodes"));
  }

  private static List<String> formatCells(String state, String duration, Verdict.Window window) {
    return List.of(
        state,
        duration,
        formatCount(window.cycles()),
        formatCount(window.missed()),
        formatLatency(window, window.p50Ms()),
        formatLatency(window, window.p999Ms()),
        formatLatency(window, window.maxMs()));
  }

  private static String formatTailLatency(Verdict.Window window) {
    if (window.cycles() == 0) {
      return "no cycles";
    }
    return formatLatency(window, window.p999Ms()) + (window.p999Ms() == null ? "" : " ms");
  }

  private static String formatCount(@Nullable Long count) {
    return count == null ? "-" : String.format(Locale.ROOT, "%,d", count);
  }

  private static String formatLatency(Verdict.Window window, @Nullable Double latencyMs) {
    if (window.cycles() == 0) {
      return "-";
    }
    return latencyMs == null ? "no command" : String.format(Locale.ROOT, "%,.1f", latencyMs);
  }
}
