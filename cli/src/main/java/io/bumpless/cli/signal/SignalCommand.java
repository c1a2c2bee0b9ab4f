package io.bumpless.cli.signal;

import picocli.CommandLine.Command;

/** {@code bumpless signal}. */
@Command(
    name = "signal",
    description = "Send set-points and operator commands to running components.",
    subcommands = {SignalSendCommand.class, SignalListCommand.class, SignalHistoryCommand.class})
public final class SignalCommand {}
