package io.bumpless.cli.pmu;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.pmu.PmuReceiver;
import io.bumpless.pmu.TickSampler;
import io.bumpless.pmu.frame.StreamDecoder;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "forward",
    description = "Send a PMU's frames as a substation's inputs, until stopped.")
final class PmuForwardCommand implements Callable<Integer> {
  private static final int REPORT_INTERVAL_SECONDS = 10;

  /** Applies only until a gateway reports the network's deadline. */
  private static final long INITIAL_DEADLINE_US = 100_000;

  record Report(StreamDecoder.Counts frames, Map<CycleStatus, Long> cycles) {}

  @Parameters(paramLabel = "SUBSTATION", description = "The substation's name in the network.")
  private String substation;

  @Option(names = "--host", required = true, description = "The PMU's host name or address.")
  private String host;

  @Option(
      names = "--port",
      required = true,
      description = "The PMU's port, usually 4712 for TCP and 4713 for UDP.")
  private int port;

  @Option(names = "--protocol", defaultValue = "tcp", description = "tcp (default) or udp.")
  private PmuReceiver.Protocol protocol;

  @Option(
      names = "--id-code",
      required = true,
      paramLabel = "IDCODE",
      description = "The IDCODE of the data stream.")
  private int idCode;

  @Option(
      names = "--rate-hz",
      required = true,
      paramLabel = "RATE",
      description = "The network's rate_hz.")
  private int rateHz;

  @Option(
      names = "--credential",
      paramLabel = "NAME",
      description = "The credential to use. Default: the substation's own.")
  private @Nullable String credentialName;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  private final Map<CycleStatus, Long> cycleCounts = new ConcurrentSkipListMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandException.checkRange("--port", port, 1, 0xFFFF);
    CommandException.checkRange("--id-code", idCode, 0, 0xFFFF);
    CommandException.checkRange("--rate-hz", rateHz, 1, NetworkLimits.MAX_RATE_HZ);
    Timing timing = new Timing(rateHz, INITIAL_DEADLINE_US, 0);
    TickSampler sampler = new TickSampler(substation, timing);
    try (SubstationClient client = connectClient(timing);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      client.followClusterFile(clusterOptions.openDirectory().getClusterFile());
      PmuReceiver receiver =
          new PmuReceiver(
              new PmuReceiver.Source(protocol, host, port, idCode),
              frame -> sampler.sampleFrame(frame).map(List::of).ifPresent(client::sendInputs));
      var _ =
          timer.scheduleAtFixedRate(
              () -> printReport(receiver.getCounts()),
              REPORT_INTERVAL_SECONDS,
              REPORT_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
      receiver.receiveFrames();
    }
    return ExitCode.SUCCESS;
  }

  private SubstationClient connectClient(Timing timing) throws IOException {
    ClusterDirectory directory = clusterOptions.openDirectory();
    Cluster cluster = directory.readCluster();
    return SubstationClient.connect(
        cluster,
        directory.readCredential(Objects.requireNonNullElse(credentialName, substation)),
        new SubstationOptions(cluster.getTopology().getNames(NodeRole.GATEWAY), timing),
        new SubstationListener() {
          @Override
          public void handleStatus(String name, long tick, CycleStatus status) {
            cycleCounts.merge(status, 1L, Long::sum);
          }
        });
  }

  private void printReport(StreamDecoder.Counts counts) {
    try {
      output.printResult(
          new Report(counts, cycleCounts),
          () ->
              "frames: %d decoded, %d malformed, %d without configuration; cycles: %s"
                  .formatted(
                      counts.dataCount(),
                      counts.malformedCount(),
                      counts.unconfiguredCount(),
                      cycleCounts));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
