package io.bumpless.cli.deployment;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Turns an inventory into the files of a cluster on many hosts. */
@Command(
    name = "create",
    description =
        "Write each host's configuration, credentials and systemd units from an inventory.")
public final class ClusterCreateCommand implements Callable<Integer> {
  record Result(int nodeCount, String hostsDirectory) {}

  @Parameters(paramLabel = "INVENTORY", description = "A YAML or JSON inventory file.")
  private Path inventoryFile;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = InventoryReader.readInventory(inventoryFile);
    ClusterDirectory directory = new ClusterDirectory(clusterOptions.getDirectory());
    if (Files.exists(directory.getClusterFile())
        || Files.exists(directory.getAuthorityDirectory())) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          directory.path() + " already holds a cluster; pass another --cluster");
    }
    directory.createCluster(cluster);
    Result result =
        new Result(
            cluster.members().size(), HostBundles.writeBundles(directory, cluster).toString());
    output.printResult(
        result,
        () ->
            "Created %d nodes. Copy each directory in %s to /etc/bumpless on its host."
                .formatted(result.nodeCount, result.hostsDirectory));
    return ExitCode.SUCCESS;
  }
}
