package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.HistoryClient;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless explain}. It shows what it can get, also while the managers are down. */
@Command(
    name = "explain",
    description =
        "Show a past cycle's inputs, component versions and command, or why it had none. Exit 1 if no gateway has it.")
public final class ExplainCommand extends OperatorCommand {
  @Parameters(
      index = "0",
      paramLabel = "SUBSTATION",
      description = "A current or former substation.")
  private String substation;

  @Parameters(index = "1", paramLabel = "TICK", description = TickArgument.DESCRIPTION)
  private String tickText;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    long tick =
        TickArgument.isNumber(tickText)
            ? Long.parseLong(tickText)
            : TickArgument.parseTick("TICK", tickText, client.getNetworkHistory(0, 0).timing());
    try (HistoryClient gateways = connectGateways()) {
      SubstationReply.LoggedCycle cycle =
          gateways
              .findCycle(substation, tick)
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.FAILURE,
                          "no gateway has substation %s at tick %d: it was not in the network then, the tick is unfinished, or its retention is over"
                              .formatted(substation, tick)));
      List<ChangeStatus> changes = List.of();
      UpstreamExplanation upstream = null;
      try {
        changes = client.listChanges(0);
        upstream = describeUpstream(client.getNetworkHistory(tick, tick), gateways, tick);
      } catch (IOException | ApiException e) {
        output.printProgress("warning: the managers did not supply the history: " + e.getMessage());
      }
      CycleExplanation explanation =
          CycleExplanation.describeCycle(substation, tick, cycle, changes, upstream);
      output.printResult(explanation, explanation::formatText);
    }
    return ExitCode.SUCCESS;
  }

  private @Nullable UpstreamExplanation describeUpstream(
      NetworkHistory history, HistoryClient gateways, long tick) {
    Upstream upstream = Upstream.findUpstream(history, substation, tick).orElse(null);
    if (upstream == null) {
      output.printProgress("warning: the managers do not have the network of tick " + tick);
      return null;
    }
    RecordedTick recorded = null;
    try {
      recorded =
          new RecordedTicks(gateways::retrieveHistory, tick).readTick(upstream.groups(), tick);
    } catch (IOException | CommandException e) {
      output.printProgress("warning: the input payloads are unavailable: " + e.getMessage());
    }
    return UpstreamExplanation.describeUpstream(upstream, recorded);
  }
}
