package io.bumpless.rig.verify;

import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.Timing;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Counts missed cycles and latencies per window, and compares them with the miss limit. */
final class TimelinessChecker {
  /** A cluster must be back on time this long after the last fault. */
  private static final int RECOVERY_SECONDS = 10;

  private static final int FINAL_WINDOW_SECONDS = 2;
  private static final double MAX_FINAL_MISS_RATIO = 0.1;

  private record ChangeCounter(
      ChangeRecord change, long firstTick, long lastTick, WindowCounter counter) {}

  private final Scenario scenario;
  private final History history;
  private final Timeline timeline;
  private final long finalWindowTick;
  private final List<ChangeCounter> changeCounters;
  private final WindowCounter measuredRun = new WindowCounter();
  private final WindowCounter insideChanges = new WindowCounter();
  private final WindowCounter outsideChanges = new WindowCounter();
  private final WindowCounter finalWindow = new WindowCounter();
  private final Map<String, Long> consecutiveMissCounts = new HashMap<>();

  TimelinessChecker(Scenario scenario, History history, Timeline timeline) {
    this.scenario = scenario;
    this.history = history;
    this.timeline = timeline;
    Timing timing = scenario.getTiming();
    this.finalWindowTick =
        history.run().lastTick() + 1 - (long) FINAL_WINDOW_SECONDS * timing.rateHz();
    this.changeCounters =
        history.changes().stream()
            .filter(change -> !change.id().equals(Scenario.INITIAL_CHANGE_ID))
            .map(
                change ->
                    new ChangeCounter(
                        change,
                        timing.getTickAt(change.submittedUs() - timing.deadlineUs()),
                        timing.getTickAt(change.finishedUs() + timing.deadlineUs()),
                        new WindowCounter()))
            .toList();
  }

  /** Counts the {@code rows} of the tick that {@code replay} has just run. */
  void addTick(long tick, List<CycleRow> rows, ReferenceReplay replay) {
    List<WindowCounter.CycleSample> cycles =
        rows.stream()
            .filter(
                row ->
                    row.input() != InputAnswer.UNSENT
                        && !scenario.getFeed(row.substation()).isExempt())
            .map(row -> countCycle(row, replay.getTiming()))
            .toList();
    var sample =
        new WindowCounter.TickSample(
            tick, cycles, replay.getLinkCount(), replay.getDroppedLinkCount());
    timeline.addTick(sample);
    boolean isInsideChange = false;
    for (ChangeCounter change : changeCounters) {
      if (change.firstTick <= tick && tick <= change.lastTick) {
        change.counter.addTick(sample);
        isInsideChange = true;
      }
    }
    boolean isMeasured = tick >= history.run().measuredFromTick();
    if (isInsideChange) {
      insideChanges.addTick(sample);
    } else if (isMeasured) {
      outsideChanges.addTick(sample);
    }
    if (isMeasured) {
      measuredRun.addTick(sample);
    }
    if (tick >= finalWindowTick) {
      finalWindow.addTick(sample);
    }
  }

  Verdict createVerdict(Map<String, Verdict.Violation> violations) {
    List<String> failures = findFailures();
    Verdict.Outcome timeliness =
        failures.isEmpty() ? Verdict.Outcome.PASS : Verdict.Outcome.TOO_SLOW;
    Verdict.Window measured = measuredRun.summarize();
    double cpuSeconds =
        history.run().nodes().values().stream().mapToDouble(RunRecord.NodeUsage::cpuSeconds).sum();
    return new Verdict(
        violations.isEmpty()
            ? timeliness
            : RunChecker.INCOMPLETE_RUN_KINDS.containsAll(violations.keySet())
                ? Verdict.Outcome.INCOMPLETE
                : Verdict.Outcome.VIOLATION,
        violations,
        failures,
        scenario.maxMissedPercent(),
        measured,
        insideChanges.summarize(),
        outsideChanges.summarize(),
        changeCounters.stream()
            .map(each -> Verdict.ChangeWindow.fromRecord(each.change, each.counter.summarize()))
            .toList(),
        cpuSeconds > 0 ? Math.round(measured.cycles() / cpuSeconds) : null);
  }

  private WindowCounter.CycleSample countCycle(CycleRow row, Timing timing) {
    long missCount =
        row.status() == CycleStatus.ON_TIME
            ? 0
            : consecutiveMissCounts.getOrDefault(row.substation(), 0L) + 1;
    consecutiveMissCounts.put(row.substation(), missCount);
    Long receivedUs = row.input() == InputAnswer.ACCEPTED ? row.receivedUs() : null;
    return new WindowCounter.CycleSample(
        Objects.requireNonNullElse(receivedUs, WindowCounter.NO_COMMAND_US),
        missCount,
        row.sentUs() != null && row.sentUs() > timing.inputWaitUs());
  }

  private List<String> findFailures() {
    List<String> failures = new ArrayList<>();
    if (isOverLimit(measuredRun.summarize())) {
      failures.add("measured_run");
    }
    for (ChangeCounter counter : changeCounters) {
      if (isOverLimit(counter.counter.summarize())) {
        failures.add("change:" + counter.change.id());
      }
      Long activationTick = counter.change.activationTick();
      if (activationTick != null && activationTick > history.run().lastTick()) {
        failures.add("after_load:" + counter.change.id());
      }
    }
    if (!hasRecovered()) {
      failures.add("recovery");
    }
    return failures;
  }

  private boolean isOverLimit(Verdict.Window window) {
    double ratio = scenario.maxMissedPercent() / 100;
    return window.missed() > window.getMaxMissed(ratio)
        || window.droppedLinks() > window.getMaxDroppedLinks(ratio);
  }

  private boolean hasRecovered() {
    Timing timing = scenario.getTiming();
    long healedTick = finalWindowTick - (long) RECOVERY_SECONDS * timing.rateHz();
    Verdict.Window window = finalWindow.summarize();
    return window.missed() <= MAX_FINAL_MISS_RATIO * window.cycles()
        || history.faults().stream()
            .anyMatch(fault -> timing.getTickAt(fault.endedUs()) > healedTick);
  }
}
