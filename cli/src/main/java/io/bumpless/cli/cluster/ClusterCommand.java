package io.bumpless.cli.cluster;

import picocli.CommandLine.Command;

/** The commands that act on a whole cluster. */
@Command(
    name = "cluster",
    description = "Create, start and stop clusters.",
    subcommands = {ClusterStartCommand.class, ClusterStopCommand.class})
public final class ClusterCommand {}
