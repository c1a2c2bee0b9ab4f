package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The exit code and output of a command that ran in this JVM. */
public record CommandResult(int exitCode, String stdout, String stderr) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode =
        Main.createCommandLine(words)
            .setOut(new PrintWriter(stdout))
            .setErr(new PrintWriter(stderr))
            .execute(words);
    return new CommandResult(exitCode, stdout.toString(), stderr.toString());
  }

  public CommandResult assertExitCode(int expected) {
    assertThat(exitCode).as("%s%s", stderr, stdout).isEqualTo(expected);
    return this;
  }
}
