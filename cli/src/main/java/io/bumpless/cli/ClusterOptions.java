package io.bumpless.cli;

import java.nio.file.Path;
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
}
