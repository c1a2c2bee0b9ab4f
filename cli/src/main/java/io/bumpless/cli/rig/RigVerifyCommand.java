package io.bumpless.cli.rig;

import com.fasterxml.jackson.core.JacksonException;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.history.HistoryMerger;
import io.bumpless.rig.history.HostRecords;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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

  @Option(
      names = "--usage",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Add the nodes' usage, from these outputs of `rig monitor`, to the history.")
  private List<Path> usageFiles = new ArrayList<>();

  @Option(
      names = "--faults",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Add faults that the rig did not cause, in the format of faults.jsonl, to the history.")
  private List<Path> faultFiles = new ArrayList<>();

  @Option(
      names = "--traces",
      arity = "1..*",
      paramLabel = "DIRECTORY",
      description =
          "Add the nodes' trace-* files from these directories and their subdirectories, to show where the time went.")
  private List<Path> traceDirectories = new ArrayList<>();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    RigConsole console = new RigConsole(output);
    Rig rig = console.createRig(scenarioFile, historyDirectory);
    List<Path> hostFiles = Stream.concat(usageFiles.stream(), faultFiles.stream()).toList();
    for (Path file : hostFiles) {
      if (!Files.isRegularFile(file)) {
        throw new CommandException(ExitCode.INVALID_INPUT, file + " is not a file");
      }
    }
    for (Path directory : traceDirectories) {
      if (!Files.isDirectory(directory)) {
        throw new CommandException(ExitCode.INVALID_INPUT, directory + " is not a directory");
      }
    }
    try {
      HostRecords records = HostRecords.readFiles(usageFiles, faultFiles);
      if (shardDirectories.isEmpty()) {
        openHistory(historyDirectory);
      } else if (rig.output().isComplete()) {
        throw new CommandException(
            ExitCode.INVALID_INPUT, historyDirectory + " already holds a history");
      } else {
        HistoryMerger.mergeShards(
            shardDirectories.stream().map(RigVerifyCommand::openHistory).toList(), rig.output());
      }
      if (!hostFiles.isEmpty()) {
        History history = rig.output().readHistory();
        rig.output().writeHistory(records.addToHistory(history, rig.scenario().getTiming()));
      }
      for (Path directory : traceDirectories) {
        if (rig.getTraces().importFiles(directory) == 0) {
          output.printProgress("warning: " + directory + " has no trace file of this release");
        }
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
