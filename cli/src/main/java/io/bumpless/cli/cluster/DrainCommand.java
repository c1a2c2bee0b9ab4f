package io.bumpless.cli.cluster;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless node drain}. */
@Command(name = "drain", description = "Start to move all replicas off a worker.")
final class DrainCommand extends OperatorCommand {
  @Parameters(paramLabel = "NODE", description = "The worker.")
  private String nodeName;

  @Option(names = "--undo", description = "Let the worker take replicas again.")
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
                    ? " takes replicas again"
                    : " is draining; `bumpless status` shows its remaining replicas"));
    return ExitCode.SUCCESS;
  }
}
