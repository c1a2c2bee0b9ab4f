package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MainTest {
  @Test
  void rootHelpIsTheSameWithoutTheOptionsOfSubcommands() {
    assertThat(Main.createCommandLine("--help").getUsageMessage())
        .isEqualTo(Main.createCommandLine().getUsageMessage());
  }
}
