package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.HistoryClient;
import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.model.HeldValue;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.CycleTiming;
import io.bumpless.protocol.api.NetworkHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless explain}. It shows what it can get, also while the managers are down. */
@Command(
    name = "explain",
    description =
        "Show a past cycle's inputs, component versions and command, or why it had none. Exit 1 if no gateway has it.")
public final class ExplainCommand extends OperatorCommand {
  private static final Duration MAX_DEFAULT_RECOMPUTATION = Duration.ofSeconds(10);

  @Parameters(
      index = "0",
      paramLabel = "SUBSTATION",
      description = "A current or former substation.")
  private String substation;

  @Parameters(index = "1", paramLabel = "TICK", description = TickArgument.DESCRIPTION)
  private String tickText;

  @Option(
      names = "--outputs",
      negatable = true,
      description =
          "Recompute each component's output on this machine. Default: if that takes at most about 10 s.")
  private @Nullable Boolean recomputesOutputs;

  @Option(
      names = "--timing",
      description =
          "Show instead when the cycle passed each phase, and which machine it waited for.")
  private boolean showsTiming;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    long tick =
        TickArgument.isNumber(tickText)
            ? Long.parseLong(tickText)
            : TickArgument.parseTick("TICK", tickText, client.getNetworkHistory(0, 0).timing());
    if (showsTiming) {
      return explainTiming(client, tick);
    }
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
        upstream = describeUpstream(client, gateways, tick);
      } catch (IOException | ApiException e) {
        output.printProgress("warning: the managers did not supply the history: " + e.getMessage());
      }
      CycleExplanation explanation =
          CycleExplanation.describeCycle(substation, tick, cycle, changes, upstream);
      output.printResult(explanation, explanation::formatText);
    }
    return ExitCode.SUCCESS;
  }

  private int explainTiming(OperatorClient client, long tick) throws IOException {
    try {
      CycleTiming timing = client.getCycleTiming(substation, tick);
      output.printResult(timing, () -> TimingText.describeTiming(timing));
      return ExitCode.SUCCESS;
    } catch (ApiException e) {
      if (e.getCode() != ApiException.Code.NOT_FOUND) {
        throw e;
      }
      throw new CommandException(
          ExitCode.FAILURE, Text.escapeControls(String.valueOf(e.getMessage())));
    }
  }

  private @Nullable UpstreamExplanation describeUpstream(
      OperatorClient client, HistoryClient gateways, long tick) throws IOException {
    boolean skipsOutputs = Boolean.FALSE.equals(recomputesOutputs);
    NetworkHistory history = client.getNetworkHistory(skipsOutputs ? tick : 0, tick);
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
    Map<String, ComponentOutput> outputs = Map.of();
    Map<String, Map<String, HeldValue>> heldValues = Map.of();
    if (recorded != null && !skipsOutputs) {
      try (HistoryReplay replay =
          new HistoryReplay(
              ReplayStart.selectRegion(history, substation),
              new ReplaySources(client, Map.of()),
              gateways::retrieveHistory,
              tick,
              tick)) {
        outputs =
            replay.computeOutputs(
                substation, recomputesOutputs == null ? MAX_DEFAULT_RECOMPUTATION : null);
        heldValues = replay.collectHeldValues();
      } catch (IOException
          | UncheckedIOException
          | ApiException
          | CommandException
          | ComponentException
          | CodeRefusedException e) {
        output.printProgress("warning: the components' outputs are not shown: " + e.getMessage());
      }
    }
    return UpstreamExplanation.describeUpstream(upstream, recorded, outputs, heldValues);
  }
}
