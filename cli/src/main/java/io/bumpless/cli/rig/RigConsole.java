package io.bumpless.cli.rig;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.report.Summary;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.scenario.ScenarioReader;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Prints the progress and the verdict of a run. */
final class RigConsole {
  private final OutputOptions output;
  private final long startNs = System.nanoTime();

  RigConsole(OutputOptions output) {
    this.output = output;
  }

  /** Reads the scenario, so that bad input is refused before anything is written. */
  Rig createRig(Path scenarioFile, Path outputDirectory) {
    if (Files.exists(outputDirectory) && !Files.isDirectory(outputDirectory)) {
      throw new CommandException(ExitCode.INVALID_INPUT, outputDirectory + " is not a directory");
    }
    return new Rig(
        ScenarioReader.readScenario(scenarioFile),
        new HistoryDirectory(outputDirectory),
        this::printProgress);
  }

  /** Verifies the history, and prints where the time went and the summary. */
  Verdict.Outcome printVerdict(Rig rig) throws IOException {
    Verdict verdict = verifyHistory(rig);
    return printResult(verdict, rig.describeTiming());
  }

  /** Like {@link #printVerdict}, but writes the tables of the timing only to their file. */
  Verdict.Outcome printSummary(Rig rig) throws IOException {
    Verdict verdict = verifyHistory(rig);
    rig.describeTiming();
    return printResult(verdict, "");
  }

  private Verdict verifyHistory(Rig rig) throws IOException {
    Verdict verdict = rig.verifyHistory();
    printProgress("report: " + rig.output().getReportFile());
    return verdict;
  }

  private Verdict.Outcome printResult(Verdict verdict, String timing) throws IOException {
    output.printResult(verdict, () -> "\n" + timing + Summary.fromVerdict(verdict).formatText());
    return verdict.outcome();
  }

  private void printProgress(String message) {
    output.printProgress(
        String.format(Locale.ROOT, "%6.1f s  %s", (System.nanoTime() - startNs) / 1e9, message));
  }
}
