package io.bumpless.cli.cluster;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.StopVerdict;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless node safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description = "Check that stopping a node now would cost no cycle. Exit 0 if so, else 1.")
final class SafeToStopCommand extends OperatorCommand {
  @Parameters(paramLabel = "NODE", description = "A manager, gateway or worker.")
  private String nodeName;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    StopVerdict verdict = client.checkSafeToStop(nodeName);
    output.printResult(
        verdict,
        () ->
            verdict.isSafe()
                ? nodeName + " is safe to stop"
                : nodeName + " is not safe to stop:\n  " + String.join("\n  ", verdict.reasons()));
    return verdict.isSafe() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }
}
