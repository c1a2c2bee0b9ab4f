package io.bumpless.cli.signal;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.SignalStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless signal history}. */
@Command(name = "history", description = "Show who has sent which values, and what became of them.")
final class SignalHistoryCommand extends OperatorCommand {
  @Parameters(paramLabel = "NAME", arity = "0..1", description = "A signal. Default: all.")
  private @Nullable String signal;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    List<SignalStatus> statuses = client.getSignalClient().listSentValues(signal);
    output.printResult(statuses, () -> SignalText.formatHistory(statuses));
    return ExitCode.SUCCESS;
  }
}
