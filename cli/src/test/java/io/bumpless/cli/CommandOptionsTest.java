package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CommandOptionsTest {
  @Test
  void everyCommandHasTheJsonOption() {
    assertThat(findLeafCommands(Main.createCommandLine()).map(CommandLine::getCommandSpec))
        .hasSizeGreaterThan(25)
        .filteredOn(command -> !command.helpCommand() && command.findOption("--json") == null)
        .extracting(command -> command.qualifiedName())
        .isEmpty();
  }

  private static Stream<CommandLine> findLeafCommands(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command)
        : command.getSubcommands().values().stream().flatMap(CommandOptionsTest::findLeafCommands);
  }
}
