package io.bumpless.cli.signal;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.SignalSummary;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code bumpless signal list}. */
@Command(name = "list", description = "List the signals, each with its last applied value.")
final class SignalListCommand extends OperatorCommand {
  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    List<SignalSummary> summaries = client.getSignalClient().listSignals();
    output.printResult(summaries, () -> SignalText.formatSummaries(summaries));
    return ExitCode.SUCCESS;
  }
}
