package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
  @Test
  void rootHelpIsTheSameWithoutTheOptionsOfSubcommands() {
    assertThat(Main.createCommandLine("--help").getUsageMessage())
        .isEqualTo(Main.createCommandLine().getUsageMessage());
  }

  @Test
  void lostOutputIsAFailure() {
    PrintWriter closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    StringWriter stderr = new StringWriter();

    int exitCode =
        Main.createCommandLine("--help")
            .setOut(closedOutput)
            .setErr(new PrintWriter(stderr))
            .execute("--help");

    assertThat(exitCode).isEqualTo(ExitCode.FAILURE);
    assertThat(stderr.toString()).contains("standard output");
  }

  @Test
  void localIoErrorIsNotAMissingLeader() {
    CommandLine command =
        Main.createCommandLine("--help").setErr(new PrintWriter(new StringWriter()));

    assertThat(
            new FailureHandler()
                .handleExecutionException(
                    new IOException("No space left on device"),
                    command,
                    command.parseArgs("--help")))
        .isEqualTo(ExitCode.FAILURE);
  }
}
