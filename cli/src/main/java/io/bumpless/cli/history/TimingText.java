package io.bumpless.cli.history;

import io.bumpless.cli.Text;
import io.bumpless.model.analysis.CriticalPath;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.CyclePath.Activity;
import io.bumpless.protocol.api.CyclePath.Segment;
import io.bumpless.protocol.api.CycleTiming;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats the result of {@code bumpless explain --timing}. */
final class TimingText {
  private TimingText() {}

  static String describeTiming(CycleTiming timing) {
    CyclePath path = timing.measured();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s at tick %d was %s: the first gateway sent its command after %s, and the deadline is %s."
            .formatted(
                path.substation(),
                path.tick(),
                path.isLate() ? "late" : "on time at the gateway",
                Text.formatDuration(path.commandUs()),
                Text.formatDuration(path.deadlineUs())));
    if (!path.waitedFor().isEmpty()) {
      lines.add(
          "It waited longest for %s: %s."
              .formatted(path.waitedFor(), Text.formatDuration(path.waitedUs())));
    }
    if (!path.missingNode().isEmpty()) {
      lines.add(
          "The path is incomplete: the earlier events of %s are not available."
              .formatted(path.missingNode()));
    }
    lines.add("The clock error is at most %s.".formatted(Text.formatDuration(path.clockErrorUs())));
    return Text.escapeControls(String.join("\n", lines))
        + "\n\n"
        + describeSegments(path, timing.admitted());
  }

  private static String describeSegments(CyclePath path, @Nullable CriticalPath admitted) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("CRITICAL PATH", "NODE", "TOOK", "DONE AT", "ADMITTED BY"));
    List<Segment> segments = path.segments();
    List<String> bounds = listBounds(path, admitted);
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      rows.add(
          List.of(
              describeActivity(segment)
                  + (segment.tick() == path.tick() ? "" : ", tick " + segment.tick()),
              segment.node(),
              Text.formatDuration(segment.durationUs()),
              Text.formatDuration(segment.endUs()),
              bounds.get(index)));
    }
    if (admitted != null) {
      rows.add(
          List.of(
              "delivery",
              admitted.substation(),
              "",
              "",
              Text.formatDuration(admitted.deliveredUs())));
    }
    return Text.formatTable(rows).stripTrailing();
  }

  /**
   * Pairs the end of sealing and the cycle's fragments with the admitted ones. Paths with different
   * counts of fragments share only the last.
   */
  private static List<String> listBounds(CyclePath path, @Nullable CriticalPath admitted) {
    List<String> bounds = new ArrayList<>();
    List<Integer> stepIndexes = new ArrayList<>();
    int sealedIndex = -1;
    for (Segment segment : path.segments()) {
      if (segment.tick() == path.tick() && segment.activity() == Activity.STEPS) {
        stepIndexes.add(bounds.size());
      } else if (segment.tick() == path.tick() && segment.activity() == Activity.DECIDING) {
        sealedIndex = bounds.size();
      }
      bounds.add("");
    }
    if (admitted != null && sealedIndex >= 0) {
      bounds.set(sealedIndex, Text.formatDuration(admitted.sealedUs()));
    }
    List<CriticalPath.Stage> stages = admitted == null ? List.of() : admitted.stages();
    int pairCount =
        stages.size() == stepIndexes.size()
            ? stages.size()
            : Math.min(1, Math.min(stages.size(), stepIndexes.size()));
    for (int index = 0; index < pairCount; index++) {
      bounds.set(
          stepIndexes.reversed().get(index),
          Text.formatDuration(stages.reversed().get(index).finishedUs()));
    }
    return bounds;
  }

  private static String describeActivity(Segment segment) {
    return switch (segment.activity()) {
      case INPUT -> "input";
      case INPUT_WAIT -> "wait for a missing input";
      case TRANSIT -> "transit from " + segment.sender();
      case PROPOSING -> "proposing";
      case VOTE_SYNC -> "sync of the vote";
      case DECIDING -> "decision";
      case QUEUE -> "queue";
      case STEPS -> "steps";
      case HEDGE_WAIT -> "wait before hedging";
      case SENDING -> "sending";
    };
  }
}
