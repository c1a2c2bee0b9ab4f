package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.allocation.AllocationCommand;
import io.bumpless.benchmarks.planning.AutoRevertCommand;
import io.bumpless.benchmarks.planning.ChangeTimeCommand;
import io.bumpless.benchmarks.planning.CommandTimeCommand;
import io.bumpless.benchmarks.planning.ShadowRunCommand;
import io.bumpless.benchmarks.plot.PlotCommand;
import io.bumpless.benchmarks.regression.RegressionCommand;
import io.bumpless.model.file.InvalidFileException;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of scripts/benchmark. */
@Command(
    name = "benchmark",
    description = "Benchmarks of whole clusters. Without arguments, runs `changes`.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      AllocationCommand.class,
      AutoRevertCommand.class,
      ChangesCommand.class,
      ChangeTimeCommand.class,
      CommandTimeCommand.class,
      CompareCommand.class,
      GenerateCommand.class,
      GenerateIrregularCommand.class,
      PlotCommand.class,
      JarSwapCommand.class,
      RegressionCommand.class,
      RooflineCommand.class,
      ShadowRunCommand.class,
      StateBenchmarkCommand.class,
      SweepCommand.class,
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(
        createCommandLine().execute(arguments.length == 0 ? new String[] {"changes"} : arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchmarkMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(BenchmarkMain::reportError);
  }

  private static int reportError(Exception error, CommandLine command, ParseResult parseResult)
      throws Exception {
    int exitCode =
        switch (error) {
          case IllegalArgumentException _, InvalidFileException _ -> ExitCode.USAGE;
          case IOException _ -> ExitCode.SOFTWARE;
          default -> throw error;
        };
    command.getErr().println("error: " + (exitCode == ExitCode.USAGE ? error.getMessage() : error));
    return exitCode;
  }
}
