package io.bumpless.cli.signal;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.PeriodConverter;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.NoAnswerException;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SignalStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless signal send}. */
@Command(
    name = "send",
    description =
        "Seal a value into the next tick, exactly once. Exit 0 once every consumer has it.")
final class SignalSendCommand extends OperatorCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "A signal of the running network.")
  private String signal;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VALUE",
      description = "A number, true or false, or several separated by commas. An event has none.")
  private String value = "";

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Repeating the command with this id sends nothing again. Default: random.")
  private String id = UUID.randomUUID().toString();

  @Option(
      names = {"-m", "--comment"},
      paramLabel = "TEXT",
      description = "Why, for the audit record.")
  private String comment = "";

  @Option(
      names = "--within",
      paramLabel = "DURATION",
      converter = PeriodConverter.class,
      description = "Give up if no tick in this time can take the value. Default: 5s.")
  private Duration timeout = Duration.ofMillis(SignalRequest.DEFAULT_TIMEOUT_MS);

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    SignalStatus status;
    try {
      status = client.getSignalClient().sendSignal(signal, createRequest());
    } catch (NoAnswerException e) {
      throw new CommandException(ExitCode.UNAVAILABLE, e.getMessage() + "\n" + getRepetitionHint());
    }
    output.printResult(status, () -> signal + ": " + SignalText.describeOutcome(status));
    return switch (status.state()) {
      case APPLIED -> ExitCode.SUCCESS;
      case PARTLY_APPLIED, NOT_APPLIED -> ExitCode.FAILURE;
      case PENDING -> throw new CommandException(ExitCode.UNAVAILABLE, getRepetitionHint());
    };
  }

  private SignalRequest createRequest() {
    try {
      return new SignalRequest(id, value, comment, timeout.toMillis());
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, String.valueOf(e.getMessage()));
    }
  }

  private String getRepetitionHint() {
    return "the value may have been applied; repeat the command with --id=" + id;
  }
}
