package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.PlanReport;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that edit the network. */
final class ChangeOptions {
  @Mixin private SubmissionOptions submission;

  @Option(names = "--hold", description = "Stop after the rehearsal, until commit or cancel.")
  private boolean isHeld;

  @Option(
      names = {"-y", "--yes"},
      description = "Delete state, or undo another user's recent edit, without asking.")
  private boolean isConfirmed;

  @Option(
      names = "--save-state",
      description =
          "Keep a restore point for `revert --restore-state`, however large the change is.")
  private boolean isStateSaved;

  @Option(
      names = "--allow-unproven",
      description = "Admit the change even if the analysis cannot prove its deadlines.")
  private boolean allowsUnproven;

  @Option(
      names = "--allow-input-loss",
      description =
          "Replace a version that its workers cannot load, and lose its inputs since the last checkpoint.")
  private boolean allowsInputLoss;

  @Option(
      names = "--auto-revert",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Revert the change if a changed component fails, overruns or diverges within this time, such as 10m.")
  private Duration autoRevertPeriod = Duration.ZERO;

  ChangeRequest createRequest(Network network, Map<String, Long> importedStates) {
    return new ChangeRequest(
            submission.getId(),
            network,
            null,
            isHeld,
            submission.getComment(),
            new TreeMap<>(importedStates),
            isStateSaved,
            null,
            allowsUnproven,
            autoRevertPeriod.toMillis())
        .withInputLoss(allowsInputLoss);
  }

  /**
   * Prints the plan, and asks before anything is lost. Returns false if the change would be
   * refused.
   *
   * @param importedNames the components that start from an imported state
   */
  boolean reviewChange(ChangePreview preview, Set<String> importedNames, OutputOptions output)
      throws IOException {
    PlanReport plan = preview.plan();
    if (!plan.refusals().isEmpty()) {
      output.printResult(plan, () -> PlanCommand.describePlan(plan, Set.of()));
      return false;
    }
    Set<String> deletedNames = new TreeSet<>(importedNames);
    deletedNames.retainAll(new HashSet<>(plan.removedComponents()));
    output.printProgress(
        EditText.describePreview(preview) + PlanCommand.describePlan(plan, deletedNames));
    deletedNames.addAll(plan.deletedState().keySet());
    if (!preview.undoneEdits().isEmpty()) {
      confirmWarning(
          "this change undoes recent edits of other users, which --base OLD_FILE would keep");
    }
    if (!deletedNames.isEmpty()) {
      confirmWarning(
          "components that lose state in this change: " + Text.formatNames(deletedNames));
    }
    return true;
  }

  /** Limits {@code request} to the deletions that {@link #reviewChange} has had confirmed. */
  ChangeRequest limitDeletions(ChangeRequest request, ChangePreview preview) {
    PlanReport plan = preview.plan();
    Set<String> names = new TreeSet<>(request.importedStates().keySet());
    names.retainAll(new HashSet<>(plan.removedComponents()));
    plan.deletedState().keySet().forEach(name -> names.addAll(plan.listDeletions(name)));
    return isConfirmed ? request : request.withDeletableComponents(List.copyOf(names));
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private void confirmWarning(String warning) {
    if (isConfirmed) {
      return;
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw new CommandException(ExitCode.FAILURE, warning + "; confirm with --yes");
    }
    String answer = console.readLine("%s. Continue? [y/N] ", warning);
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new CommandException(ExitCode.FAILURE, "the change was not submitted");
    }
  }
}
