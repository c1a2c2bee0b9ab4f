package io.bumpless.cli.cluster;

import picocli.CommandLine.Command;

/** The commands that act on one node. */
@Command(
    name = "node",
    description = "Run and manage single nodes.",
    subcommands = {NodeStartCommand.class})
public final class NodeCommand {}
