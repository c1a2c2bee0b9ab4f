package io.bumpless.cli.pmu;

import picocli.CommandLine.Command;

/** The commands of the IEEE C37.118 adapter. */
@Command(
    name = "pmu",
    description = "Read phasor measurement units (IEEE C37.118).",
    subcommands = {PmuForwardCommand.class, PmuDecodeCommand.class})
public final class PmuCommand {}
