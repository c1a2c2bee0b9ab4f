package io.bumpless.cli.bridge;

import io.bumpless.bridge.Bridge;
import io.bumpless.bridge.BridgeReport;
import io.bumpless.bridge.points.PointList;
import io.bumpless.bridge.points.PointListReader;
import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link Bridge}, and prints its state. */
@Command(
    name = "bridge",
    description = "Connect field equipment by IEC 60870-5-104 and Modbus TCP, until stopped.")
public final class BridgeCommand implements Callable<Integer> {
  private static final int FIRST_REPORT_SECONDS = 3;
  private static final int REPORT_INTERVAL_SECONDS = 10;

  @Parameters(paramLabel = "POINTS", description = "The point list, in YAML or JSON.")
  private Path pointsFile;

  @Option(names = "--check", description = "Only check the point list. Connect to nothing.")
  private boolean isCheckOnly;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      defaultValue = "bridge",
      description = "How `status` names this bridge. Default: bridge.")
  private String name;

  @Option(
      names = "--credential",
      paramLabel = "NAME",
      defaultValue = ClusterDirectory.CONCENTRATOR,
      description = "The credential to use. Default: ${DEFAULT-VALUE}.")
  private String credentialName;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PointList points = PointListReader.readFile(pointsFile);
    if (isCheckOnly) {
      output.printResult(points, () -> describePoints(points));
      return ExitCode.SUCCESS;
    }
    try (Bridge bridge =
        new Bridge(
            name,
            points,
            (timing, listener) ->
                clusterOptions.connectSubstationClient(credentialName, timing, listener))) {
      CompletableFuture<Void> termination = bridge.getTermination();
      for (int seconds = FIRST_REPORT_SECONDS; ; seconds = REPORT_INTERVAL_SECONDS) {
        try {
          termination.get(seconds, TimeUnit.SECONDS);
          return ExitCode.SUCCESS;
        } catch (TimeoutException _) {
          BridgeReport report = bridge.createReport();
          output.printResult(report, () -> describeReport(report));
        }
      }
    }
  }

  private static String describePoints(PointList points) {
    return "The point list is valid. Stations: %d; measurements: %d; commands: %d."
        .formatted(
            points.stations().size(),
            points.stations().stream().mapToInt(station -> station.measurements().size()).sum(),
            points.stations().stream().mapToInt(station -> station.commands().size()).sum());
  }

  private static String describeReport(BridgeReport report) {
    return "stations: %d active, %d standby, %d offline\n%s"
        .formatted(
            report.activeCount(),
            report.onlineCount() - report.activeCount(),
            report.stationCount() - report.onlineCount(),
            Text.escapeControls(String.join("\n", report.problems())));
  }
}
