package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.ChangeState;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless cancel}. */
@Command(name = "cancel", description = "Roll back a change that is not committed.")
public final class CancelCommand extends OperatorCommand {
  @Parameters(paramLabel = "ID", description = "A queued, preparing or held change.")
  private String id;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    client.cancelChange(id);
    ChangeState state = ChangeProgress.printOutcome(client, id, output);
    return state == ChangeState.REFUSED || state == ChangeState.ROLLED_BACK
        ? ExitCode.SUCCESS
        : ExitCode.FAILURE;
  }
}
