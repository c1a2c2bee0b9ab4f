package io.bumpless.cli.operator;

import io.bumpless.client.operator.OperatorClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless commit}. */
@Command(name = "commit", description = "Apply a change that was submitted with --hold.")
public final class CommitCommand extends OperatorCommand {
  @Parameters(paramLabel = "ID", description = "The held change.")
  private String id;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    client.commitChange(id);
    return ChangeProgress.followChange(client, id, output);
  }
}
