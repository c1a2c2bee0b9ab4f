package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.RevertRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless revert}. */
@Command(name = "revert", description = "Undo an applied change, with a new change.")
public final class RevertCommand extends OperatorCommand {
  @Parameters(paramLabel = "CHANGE", description = "Id of the applied change to undo.")
  private String revertedId;

  @Option(
      names = "--reset-state",
      description = "Delete the state of the reverted components, and start from initial state.")
  private boolean resetState;

  @Option(
      names = "--restore-state",
      description = "Put the state of the reverted components back to just before the change.")
  private boolean restoreState;

  @Mixin private SubmissionOptions submission;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    if (resetState && restoreState) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--reset-state and --restore-state are mutually exclusive");
    }
    output.printProgress("submitting change " + submission.getId());
    client.revertChange(
        new RevertRequest(
            submission.getId(), revertedId, resetState, restoreState, submission.getComment()));
    int exitCode = ChangeProgress.followChange(client, submission.getId(), output);
    ChangeProgress.describeWarnings(client.getChange(submission.getId()))
        .lines()
        .forEach(output::printProgress);
    return exitCode;
  }
}
