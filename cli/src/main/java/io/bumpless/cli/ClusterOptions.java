package io.bumpless.cli;

import io.bumpless.cli.deployment.HostBundles;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin that selects the cluster on which a command acts. */
public final class ClusterOptions {
  @Option(
      names = {"-c", "--cluster"},
      paramLabel = "DIRECTORY",
      defaultValue = "${env:BUMPLESS_CLUSTER:-bumpless-cluster}",
      description =
          "Directory with the cluster file and credentials. Default: BUMPLESS_CLUSTER from the"
              + " environment, or ./bumpless-cluster.")
  private Path directory;

  public Path getDirectory() {
    return directory;
  }

  /** Returns the nodes with these {@code names}, which the cluster must have. */
  public List<Member> readMembers(List<String> names) throws IOException {
    try {
      return names.stream().map(openDirectory().readCluster()::getMember).toList();
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, String.valueOf(e.getMessage()));
    }
  }

  public ClusterDirectory openDirectory() throws IOException {
    return openDirectory(directory);
  }

  /** Returns {@code directory}, which must have a cluster file. */
  public static ClusterDirectory openDirectory(Path directory) throws IOException {
    Path clusterFile = new ClusterDirectory(directory).getClusterFile();
    if (!Files.isRegularFile(clusterFile)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          clusterFile + " does not exist; pass --cluster, or run `bumpless cluster start`");
    }
    ClusterDirectory opened = new ClusterDirectory(directory.toRealPath());
    try {
      HostBundles.repairBundles(opened);
    } catch (FileSystemException e) {
      System.err.println("warning: cannot update the directories in hosts/: " + e);
    }
    return opened;
  }

  /** Starts a client that asks all gateways for locations, and follows the cluster file. */
  public SubstationClient connectSubstationClient(
      String credentialName, Timing timing, SubstationListener listener) throws IOException {
    ClusterDirectory directory = openDirectory();
    Cluster cluster = directory.readCluster();
    SubstationClient client =
        SubstationClient.connect(
            cluster,
            directory.readCredential(credentialName),
            new SubstationOptions(cluster.getTopology().getNames(NodeRole.GATEWAY), timing),
            listener);
    client.followClusterFile(directory.getClusterFile());
    return client;
  }
}
