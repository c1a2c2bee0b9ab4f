package io.bumpless.cli.cluster;

import io.bumpless.cli.deployment.NodeAddCommand;
import io.bumpless.cli.deployment.NodeRemoveCommand;
import io.bumpless.cli.deployment.NodeReplaceCommand;
import picocli.CommandLine.Command;

/** The commands that act on one node. */
@Command(
    name = "node",
    description = "Run and manage single nodes.",
    subcommands = {
      NodeStartCommand.class,
      NodeStopCommand.class,
      NodeAddCommand.class,
      NodeReplaceCommand.class,
      NodeRemoveCommand.class,
      DrainCommand.class,
      TrustDiskCommand.class,
      SafeToStopCommand.class
    })
public final class NodeCommand {}
