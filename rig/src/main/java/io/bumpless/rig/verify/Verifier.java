package io.bumpless.rig.verify;

import com.fasterxml.jackson.databind.MappingIterator;
import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history against the promises. It recomputes every command with the components' own code,
 * so it works for any deterministic component, and it reads one tick at a time.
 */
public final class Verifier {
  /** A verdict, with the data that a report plots. */
  public record Result(Verdict verdict, History history, Timeline timeline) {}

  private Verifier() {}

  public static Result verifyHistory(Scenario scenario, HistoryDirectory directory)
      throws IOException {
    History history = directory.readHistory();
    RunRecord run = history.run();
    for (ChangeRecord change : history.changes()) {
      if (change.id().equals(Scenario.INITIAL_CHANGE_ID)
          && isRefused(change)
          && run.errors().isEmpty()) {
        return new Result(createRefusalVerdict(change), history, new Timeline(run));
      }
    }
    Violations violations = new Violations();
    RunChecker.checkRun(scenario, history, violations);
    List<ChangeRecord> changes =
        history.changes().stream()
            .sorted(Comparator.comparingLong(ChangeRecord::submittedUs))
            .toList();
    List<Activation> activations = new ChangeChecker(scenario, violations).checkChanges(changes);
    CoverageChecker coverage = new CoverageChecker(scenario, changes, violations);
    Timeline timeline = new Timeline(run);
    TimelinessChecker timeliness = new TimelinessChecker(scenario, history, timeline);

    try (ReferenceReplay replay =
            new ReferenceReplay(scenario, activations, history.absentLinks());
        MappingIterator<CycleRow> rowIterator = directory.readCycles()) {
      CycleChecker cycles = new CycleChecker(scenario, run.firstTick(), replay, violations);
      // A component with step_when_absent runs from its activation, before any input.
      for (long tick = findReplayStart(scenario, changes, run); tick < run.firstTick(); tick++) {
        replay.runTick(tick, Map.of());
      }
      CycleRow nextRow = readRow(rowIterator);
      for (long tick = run.firstTick(); tick <= run.lastTick(); tick++) {
        List<CycleRow> rows = new ArrayList<>();
        for (; nextRow != null && nextRow.tick() == tick; nextRow = readRow(rowIterator)) {
          rows.add(nextRow);
        }
        coverage.checkTick(tick, rows);
        cycles.checkTick(tick, rows);
        timeliness.addTick(tick, rows, replay);
      }
      if (nextRow != null) {
        violations.report(
            "tick_sequence", "tick " + nextRow.tick() + " is out of order or outside the run");
      }
    } catch (ComponentException | CodeRefusedException e) {
      violations.report("invalid_change_applied", String.valueOf(e.getMessage()));
    }
    return new Result(timeliness.createVerdict(violations.getByKind()), history, timeline);
  }

  private static boolean isRefused(ChangeRecord change) {
    return change.state().isFinal()
        && change.state() != ChangeState.APPLIED
        && change.acknowledgedUs() == null;
  }

  private static Verdict createRefusalVerdict(ChangeRecord initial) {
    Verdict.Window empty = new WindowCounter().summarize();
    return new Verdict(
        Verdict.Outcome.NETWORK_REFUSED,
        Map.of(),
        List.of(),
        0,
        empty,
        empty,
        empty,
        List.of(Verdict.ChangeWindow.fromRecord(initial, empty)),
        null);
  }

  private static long findReplayStart(
      Scenario scenario, List<ChangeRecord> changes, RunRecord run) {
    return changes.isEmpty()
        ? run.firstTick()
        : scenario.getTiming().getTickAt(changes.getFirst().submittedUs());
  }

  private static @Nullable CycleRow readRow(MappingIterator<CycleRow> rows) throws IOException {
    return rows.hasNextValue() ? rows.nextValue() : null;
  }
}
