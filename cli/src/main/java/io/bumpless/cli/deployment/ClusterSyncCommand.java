package io.bumpless.cli.deployment;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.protocol.ClusterFileMessage.Version;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code bumpless cluster sync}. */
@Command(
    name = "sync",
    description =
        "Exchange the cluster file and the revocation list with the managers, so that both sides have the newer ones.")
public final class ClusterSyncCommand extends OperatorCommand {
  private record Result(long revision, int revocationCount, List<String> managers) {}

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    ClusterDirectory directory = openDirectory();
    Credential credential = readCredential(directory);
    ClusterFileSync.Result exchange = ClusterFileSync.exchangeFiles(directory, credential);
    Version version = exchange.newest().version();
    if (version.revision() > directory.readCluster().getRevision()) {
      writeText(directory.getClusterFile(), exchange.newest().files().clusterFile());
    }
    if (version.revocationCount() > exchange.local().revocationCount()) {
      writeText(directory.getRevocationFile(), exchange.newest().files().revocationList());
    }
    Result result = new Result(version.revision(), version.revocationCount(), exchange.managers());
    output.printResult(
        result,
        () ->
            "Exchanged files with %s. This directory has revision %d and %d revocation(s)."
                .formatted(
                    String.join(", ", result.managers), result.revision, result.revocationCount));
    return ExitCode.SUCCESS;
  }

  private static void writeText(Path file, String text) throws IOException {
    DurableFiles.writeFile(file, text.getBytes(StandardCharsets.UTF_8));
  }
}
