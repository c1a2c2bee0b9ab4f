package io.bumpless.rig.verify;

import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.rig.feed.Feed;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.scenario.Scenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks each row of cycles.csv against the sequential replay. */
final class CycleChecker {
  /** A status that is first reported this long after the deadline counts as a silent drop. */
  private static final long REPORT_TIMEOUT_US = 1_000_000;

  private final Scenario scenario;
  private final long firstTick;
  private final ReferenceReplay replay;
  private final Violations violations;

  CycleChecker(Scenario scenario, long firstTick, ReferenceReplay replay, Violations violations) {
    this.scenario = scenario;
    this.firstTick = firstTick;
    this.replay = replay;
    this.violations = violations;
  }

  /** Replays {@code tick} on the inputs that {@code rows} report as accepted, and checks them. */
  void checkTick(long tick, List<CycleRow> rows) {
    Map<String, byte[]> payloads = HashMap.newHashMap(rows.size());
    for (CycleRow row : rows) {
      Feed.Sample sample =
          scenario
              .getFeed(row.substation())
              .createSample(
                  scenario.seed(),
                  row.substation(),
                  tick - firstTick,
                  scenario.getTiming().rateHz());
      checkInput(row, sample);
      if (row.input() == InputAnswer.ACCEPTED) {
        payloads.put(row.substation(), sample.payload());
      }
    }
    replay.runTick(tick, payloads);
    for (CycleRow row : rows) {
      Value command = replay.getCommand(row.substation());
      checkCommand(row, command);
      if (row.input() == InputAnswer.ACCEPTED || row.input() == InputAnswer.REFUSED) {
        checkStatus(row, command);
      }
    }
  }

  private void checkInput(CycleRow row, Feed.Sample sample) {
    Long expectedCrc = sample.isDropped() ? null : CycleRow.computeCrc(sample.payload());
    if (row.input() == InputAnswer.UNKNOWN) {
      reportViolation("unresolved_input", row, "neither accepted nor refused");
    } else if (sample.isDropped() != (row.input() == InputAnswer.UNSENT)
        || !Objects.equals(row.inputCrc(), expectedCrc)) {
      reportViolation(
          "wrong_input",
          row,
          "input_crc=" + row.inputCrc() + ", but the feed sends " + expectedCrc);
    }
  }

  private void checkCommand(CycleRow row, Value command) {
    if (row.conflicts() > 0) {
      reportViolation("conflicting_copies", row, "conflicts=" + row.conflicts());
    }
    boolean isAccepted = row.input() == InputAnswer.ACCEPTED;
    if (isAccepted && !replay.hasSubstation(row.substation())) {
      reportViolation("accepted_outside_network", row, "the network does not have this substation");
    }
    Long expectedCrc =
        command.kind() == ValueKind.PRESENT ? CycleRow.computeCrc(command.copyPayload()) : null;
    if (row.outputCrc() == null) {
      if (isAccepted && expectedCrc != null) {
        reportViolation(
            "accepted_cycle_without_command", row, "expected output_crc=" + expectedCrc);
      }
      return;
    }
    if (!row.outputCrc().equals(expectedCrc)) {
      reportViolation(
          "wrong_command", row, "output_crc=" + row.outputCrc() + ", expected " + expectedCrc);
    }
    if (row.epoch() == null || !replay.advanceEpoch(row.substation(), row.epoch())) {
      reportViolation("wrong_epoch", row, "epoch=" + row.epoch());
    }
  }

  private void checkStatus(CycleRow row, Value command) {
    long deadlineUs = replay.getTiming().deadlineUs();
    boolean isAccepted = row.input() == InputAnswer.ACCEPTED;
    boolean isConsistent =
        switch (Objects.requireNonNullElse(row.status(), CycleStatus.UNSENT)) {
          case ON_TIME -> isAccepted && row.receivedUs() != null && row.receivedUs() <= deadlineUs;
          case FAILED -> isAccepted && command.kind() == ValueKind.FAILED;
          case REFUSED -> !isAccepted;
          case LATE -> true;
          case UNSENT -> false;
        };
    if (!isConsistent) {
      reportViolation(
          "wrong_status",
          row,
          "status=%s with input=%s, received_us=%s"
              .formatted(row.status(), row.input(), row.receivedUs()));
    }
    if (row.reportedUs() == null || row.reportedUs() > deadlineUs + REPORT_TIMEOUT_US) {
      reportViolation("silent_cycle", row, "reported_us=" + row.reportedUs());
    }
  }

  private void reportViolation(String kind, CycleRow row, String detail) {
    violations.report(kind, row.substation() + " tick " + row.tick() + ": " + detail);
  }
}
