package io.bumpless.cli.rig;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.rig.cluster.ClusterAccess;
import io.bumpless.rig.run.Rig;
import io.bumpless.rig.run.RunOptions;
import io.bumpless.rig.run.Shard;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.verify.Verdict;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Run a scenario, record what its clients see, and verify that history.")
final class RigRunCommand implements Callable<Integer> {
  private static final Duration ATTACH_TIMEOUT = Duration.ofMinutes(1);

  @Parameters(paramLabel = "SCENARIO", description = "A YAML or JSON scenario file.")
  private Path scenarioFile;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIRECTORY",
      description = "Receives the history, the report and the node logs.")
  private Path outputDirectory;

  @Option(
      names = "--connection-per-substation",
      description = "Give each substation its own client and connections.")
  private boolean connectionPerSubstation;

  @Option(
      names = "--attach",
      paramLabel = "DIRECTORY",
      description =
          "Use the running, unused cluster of this cluster directory instead of starting one.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--shard-count",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "With --attach: how many rigs share the substations. Default: 1.")
  private int shardCount;

  @Option(
      names = "--shard-index",
      paramLabel = "INDEX",
      description = "Which of those rigs this is, from 0.")
  private int shardIndex;

  @Option(
      names = "--shard-by-group",
      description = "Feed all substations of a group from one rig, instead of spreading them.")
  private boolean isShardedByGroup;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkInput(
        shardIndex >= 0 && shardIndex < shardCount,
        "--shard-index must be at least 0 and less than --shard-count");
    checkInput(shardCount == 1 || clusterDirectory != null, "--shard-count needs --attach");
    RigConsole console = new RigConsole(output);
    Rig rig = console.createRig(scenarioFile, outputDirectory);
    RunOptions options =
        new RunOptions(
            connectionPerSubstation, new Shard(shardIndex, shardCount, isShardedByGroup));
    if (clusterDirectory == null) {
      rig.runOnLocalCluster(options);
    } else {
      checkInput(
          rig.scenario().getFaults().isEmpty(),
          "the rig cannot inject faults with --attach; remove the fault events");
      rig.runOnAttachedCluster(
          attachCluster(ClusterOptions.openDirectory(clusterDirectory)), options);
    }
    if (shardCount > 1) {
      output.printResult(
          options,
          () ->
              "Recorded shard "
                  + shardIndex
                  + ". Pass every shard's directory to `bumpless rig verify --merge`.");
      return ExitCode.SUCCESS;
    }
    return console.printVerdict(rig) == Verdict.Outcome.PASS ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  /** The rig replaces the running network, and its verifier assumes initial state. */
  private ClusterAccess attachCluster(ClusterDirectory directory) throws IOException {
    ClusterAccess access = new ClusterAccess(directory.readCluster(), directory);
    try (var operator = access.connectOperator(ATTACH_TIMEOUT)) {
      checkInput(
          operator.listChanges(0).stream()
              .allMatch(change -> shardCount > 1 && change.id().equals(Scenario.INITIAL_CHANGE_ID)),
          "the cluster of "
              + directory.path()
              + " has received changes; the rig attaches only to an unused cluster");
    }
    return access;
  }

  private static void checkInput(boolean isValid, String message) {
    if (!isValid) {
      throw new CommandException(ExitCode.INVALID_INPUT, message);
    }
  }
}
