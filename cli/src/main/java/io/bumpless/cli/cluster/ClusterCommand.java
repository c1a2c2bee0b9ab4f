package io.bumpless.cli.cluster;

import io.bumpless.cli.deployment.ClusterCreateCommand;
import picocli.CommandLine.Command;

/** The commands that act on a whole cluster. */
@Command(
    name = "cluster",
    description = "Create, start and stop clusters.",
    subcommands = {ClusterCreateCommand.class, ClusterStartCommand.class, ClusterStopCommand.class})
public final class ClusterCommand {}
