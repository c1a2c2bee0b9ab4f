package io.bumpless.cli.cluster;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless node trust-disk}. */
@Command(
    name = "trust-disk",
    description = {
      "Let a restarted gateway or manager vote although one of its peers is down.",
      "Use it only if the node runs on the disk that it had when it stopped."
          + " On an older disk, it can change inputs that were already accepted, or lose committed changes."
    })
final class TrustDiskCommand extends OperatorCommand {
  @Parameters(paramLabel = "NODE", description = "The gateway or manager.")
  private String nodeName;

  private record Result(String node) {}

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    client.trustDisk(nodeName);
    output.printResult(
        new Result(nodeName),
        () -> nodeName + " was told to trust its disk; `bumpless status` shows whether it votes");
    return ExitCode.SUCCESS;
  }
}
