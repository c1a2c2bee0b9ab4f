package io.bumpless.cli.signal;

import io.bumpless.cli.Text;
import io.bumpless.model.SignalSpec;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.SignalSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Formats signals and their values for a terminal. */
final class SignalText {
  private static final int MAX_VALUE_LENGTH = 40;

  private SignalText() {}

  static String describeOutcome(SignalStatus status) {
    String missedGroups = "missed by the input groups " + Text.formatNames(status.missedGroups());
    return switch (status.state()) {
      case PENDING -> "pending";
      case APPLIED -> "applied at " + formatTicks(status);
      case PARTLY_APPLIED -> "partly applied at " + formatTicks(status) + ", " + missedGroups;
      case NOT_APPLIED ->
          "not applied, "
              + (status.missedGroups().isEmpty() ? "no component reads it" : missedGroups);
    };
  }

  static String formatSummaries(List<SignalSummary> summaries) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("SIGNAL", "TAKES", "VALUE", "SENT", "BY"));
    for (SignalSummary summary : summaries) {
      SignalSpec spec = summary.signal();
      SignalStatus last = summary.lastApplied();
      rows.add(
          last == null
              ? List.of(spec.name(), spec.describeValue(), "", "never", "")
              : List.of(
                  spec.name(),
                  spec.describeValue(),
                  formatValue(last)
                      + (last.state() == SignalStatus.State.APPLIED ? "" : " (in some groups)"),
                  Text.formatTime(last.submission().unixUs()),
                  last.submission().user()));
    }
    return Text.formatTable(rows);
  }

  static String formatHistory(List<SignalStatus> statuses) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("TIME", "BY", "SIGNAL", "VALUE", "OUTCOME", "COMMENT"));
    for (SignalStatus status : statuses) {
      SignalStatus.Submission submission = status.submission();
      rows.add(
          List.of(
              Text.formatTime(submission.unixUs()),
              submission.user().isEmpty() ? "the managers" : submission.user(),
              submission.signal(),
              formatValue(status),
              describeOutcome(status),
              submission.comment()));
    }
    return Text.formatTable(rows);
  }

  private static String formatTicks(SignalStatus status) {
    long firstTick = Collections.min(status.ticksByGroup().values());
    long lastTick = Collections.max(status.ticksByGroup().values());
    return firstTick == lastTick ? "tick " + firstTick : "ticks " + firstTick + " to " + lastTick;
  }

  private static String formatValue(SignalStatus status) {
    String value = status.submission().value();
    return value.length() <= MAX_VALUE_LENGTH
        ? value
        : value.substring(0, MAX_VALUE_LENGTH) + "...";
  }
}
