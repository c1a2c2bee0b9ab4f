package io.bumpless.benchmarks.harness;

import io.bumpless.rig.history.History;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.report.Summary;
import io.bumpless.rig.verify.Verdict;

/** A run of the rig in which every safety check held. */
public record RunResult(Verdict verdict, History history, HistoryDirectory directory) {
  public Verdict.ChangeWindow getChange(String id) {
    return verdict.changes().stream()
        .filter(change -> change.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the run has no change with id=" + id));
  }

  /** Returns the rig's table of windows, its four headline figures and its verdict. */
  public String formatSummary() {
    return Summary.fromVerdict(verdict).formatText();
  }

  /** Returns 0 if the run was within its miss limit, and 1 otherwise. */
  public int getExitCode() {
    return verdict.outcome() == Verdict.Outcome.PASS ? 0 : 1;
  }
}
