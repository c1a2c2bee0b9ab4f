package io.bumpless.cli.cluster;

import io.bumpless.cli.deployment.ClusterCreateCommand;
import io.bumpless.cli.deployment.ClusterSyncCommand;
import picocli.CommandLine.Command;

/** The commands that act on a whole cluster. */
@Command(
    name = "cluster",
    description = "Create, start and stop clusters, and synchronize their files.",
    subcommands = {
      ClusterCreateCommand.class,
      ClusterStartCommand.class,
      ClusterStopCommand.class,
      ClusterSyncCommand.class
    })
public final class ClusterCommand {}
