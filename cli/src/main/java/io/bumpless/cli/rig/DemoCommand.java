package io.bumpless.cli.rig;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.rig.demo.GridDemo;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.run.RunOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a built-in scenario. Only safety decides its exit code, because a laptop may be busy. */
@Command(
    name = "demo",
    description =
        "Change a small grid under load while nodes are killed, and verify every command.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      description =
          "Receives the scenario, the history and the report. Default: a new temporary directory.")
  private @Nullable Path outputDirectory;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("bumpless-demo-");
    RigConsole console = new RigConsole(output);
    Rig rig = console.createRig(GridDemo.writeFiles(directory.resolve("scenario")), directory);
    rig.runOnLocalCluster(RunOptions.DEFAULT);
    output.printProgress(GridDemo.describeTrip(new HistoryDirectory(directory)));
    return !console.printSummary(rig).isVerifiedSafe() ? ExitCode.FAILURE : ExitCode.SUCCESS;
  }
}
