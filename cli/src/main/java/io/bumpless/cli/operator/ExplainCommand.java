package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.CycleLookup;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless explain}. */
@Command(
    name = "explain",
    description =
        "Show a past cycle's input and command, or why it had none. Exit 1 if no gateway has it.")
public final class ExplainCommand extends OperatorCommand {
  @Parameters(
      index = "0",
      paramLabel = "SUBSTATION",
      description = "A current or former substation.")
  private String substation;

  @Parameters(index = "1", paramLabel = "TICK", description = "Unix time in seconds times rate_hz.")
  private long tick;

  @Override
  int runCommand(OperatorClient client) throws IOException {
    if (tick < 0 || tick == Long.MAX_VALUE) {
      throw new CommandException(ExitCode.INVALID_INPUT, "TICK " + tick + " is out of range");
    }
    CycleExplanation explanation =
        CycleExplanation.describeCycle(substation, tick, findCycle(), readChanges(client));
    output.printResult(explanation, explanation::formatText);
    return ExitCode.SUCCESS;
  }

  private SubstationReply.LoggedCycle findCycle() throws IOException {
    ClusterDirectory directory = getClusterDirectory();
    try {
      return CycleLookup.findCycle(
              directory.readCluster(), readCredential(directory), substation, tick, getTimeout())
          .orElseThrow(
              () ->
                  new CommandException(
                      ExitCode.FAILURE,
                      "no gateway has substation "
                          + substation
                          + " at tick "
                          + tick
                          + ": it was not in the network then, the tick is unfinished, or its retention is over"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for the gateways", e);
    }
  }

  /** The cycle is worth showing even while the managers are down. */
  private List<ChangeStatus> readChanges(OperatorClient client) {
    try {
      return client.listChanges(0);
    } catch (IOException | ApiException e) {
      output.printProgress("warning: the managers did not list the changes: " + e.getMessage());
      return List.of();
    }
  }
}
