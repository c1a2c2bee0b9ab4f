package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.PlanReport;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless apply}. */
@Command(name = "apply", description = "Change the running network to match a network file.")
public final class ApplyCommand extends OperatorCommand {
  @Parameters(paramLabel = "NETWORK", description = "The whole desired network, in YAML or JSON.")
  private Path networkPath;

  @Mixin private SubmissionOptions submission;

  @Option(
      names = "--base-epoch",
      paramLabel = "EPOCH",
      description = "Refuse the change unless this epoch still runs. Default: the current epoch.")
  private @Nullable Long baseEpoch;

  @Option(names = "--hold", description = "Stop after the rehearsal, until commit or cancel.")
  private boolean isHeld;

  @Option(
      names = {"-y", "--yes"},
      description = "Delete or replace the state of components without asking.")
  private boolean isDeletionConfirmed;

  @Option(
      names = "--state",
      paramLabel = "COMPONENT=ID",
      description = "Start a component from the state that `state import` stored as ID.")
  private Map<String, Long> importedStates = new TreeMap<>();

  @Option(
      names = "--save-state",
      description =
          "Keep a restore point for `revert --restore-state`, however large the change is.")
  private boolean isStateSaved;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    Network network = PlanCommand.uploadNetwork(client, networkPath);
    for (String name : importedStates.keySet()) {
      if (network.components().stream().noneMatch(component -> component.name().equals(name))) {
        throw new CommandException(
            ExitCode.INVALID_INPUT, "--state: " + networkPath + " has no component " + name);
      }
    }
    PlanReport plan = client.planChange(network);
    if (!plan.refusals().isEmpty()) {
      output.printResult(plan, () -> PlanCommand.describePlan(plan, Set.of()));
      return ExitCode.FAILURE;
    }
    Set<String> deletedNames = new TreeSet<>(importedStates.keySet());
    plan.addedComponents().forEach(deletedNames::remove);
    output.printProgress(PlanCommand.describePlan(plan, deletedNames));
    deletedNames.addAll(plan.deletedState().keySet());
    if (!deletedNames.isEmpty() && !isDeletionConfirmed) {
      confirmDeletion(deletedNames);
    }
    // The base epoch makes sure that the change deletes only the state that was confirmed.
    long expectedEpoch = baseEpoch == null ? plan.baseEpoch() : baseEpoch;
    if (expectedEpoch > plan.baseEpoch()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "--base-epoch is " + expectedEpoch + ", but the newest epoch is " + plan.baseEpoch());
    }
    output.printProgress("submitting change " + submission.getId());
    client.submitChange(
        new ChangeRequest(
            submission.getId(),
            network,
            expectedEpoch,
            isHeld,
            submission.getComment(),
            new TreeMap<>(importedStates),
            isStateSaved));
    return ChangeProgress.followChange(client, submission.getId(), output);
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private static void confirmDeletion(Set<String> names) {
    String warning = "components that lose state in this change: " + Text.formatNames(names);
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
