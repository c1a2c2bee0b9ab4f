package io.bumpless.cli.cluster;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless node drain}. */
@Command(
    name = "drain",
    description = "Start to move all replicas off a worker, or all groups off a gateway.")
final class DrainCommand extends OperatorCommand {
  @Parameters(paramLabel = "NODE", description = "The worker or gateway.")
  private String nodeName;

  @Option(names = "--undo", description = "Let the node take replicas or groups again.")
  private boolean isUndo;

  private record Result(String node, boolean isDrained) {}

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    client.setDrained(nodeName, !isUndo);
    output.printResult(
        new Result(nodeName, !isUndo),
        () ->
            nodeName
                + (isUndo
                    ? " takes replicas or groups again"
                    : " is draining; `bumpless status` shows what remains on it"));
    return ExitCode.SUCCESS;
  }
}
