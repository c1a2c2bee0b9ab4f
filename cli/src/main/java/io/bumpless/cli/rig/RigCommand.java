package io.bumpless.cli.rig;

import picocli.CommandLine.Command;

/** The commands of the test rig. */
@Command(
    name = "rig",
    description = "Test a cluster with load, changes and faults.",
    subcommands = {RigRunCommand.class, RigVerifyCommand.class, RigMonitorCommand.class})
public final class RigCommand {}
