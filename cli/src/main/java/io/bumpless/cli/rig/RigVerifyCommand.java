package io.bumpless.cli.rig;

import com.fasterxml.jackson.core.JacksonException;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.history.HistoryMerger;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Verify a recorded history, and write its report.")
final class RigVerifyCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario of the run.")
  private Path scenarioFile;

  @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The history.")
  private Path historyDirectory;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "SHARD",
      description =
          "First merge these shards' histories into DIRECTORY, which must not hold a history.")
  private List<Path> shardDirectories = new ArrayList<>();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    RigConsole console = new RigConsole(output);
    Rig rig = console.createRig(scenarioFile, historyDirectory);
    try {
      if (shardDirectories.isEmpty()) {
        openHistory(historyDirectory);
      } else if (rig.output().isComplete()) {
        throw new CommandException(
            ExitCode.INVALID_INPUT, historyDirectory + " already holds a history");
      } else {
        HistoryMerger.mergeShards(
            shardDirectories.stream().map(RigVerifyCommand::openHistory).toList(), rig.output());
      }
      return console.printVerdict(rig) == Verdict.Outcome.PASS
          ? ExitCode.SUCCESS
          : ExitCode.FAILURE;
    } catch (JacksonException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, "malformed history: " + e.getMessage());
    }
  }

  private static HistoryDirectory openHistory(Path path) {
    HistoryDirectory directory = new HistoryDirectory(path);
    if (!directory.isComplete()) {
      throw new CommandException(ExitCode.INVALID_INPUT, path + " holds no complete history");
    }
    return directory;
  }
}
