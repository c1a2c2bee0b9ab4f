package io.bumpless.cli.pmu;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.model.Timing;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.pmu.ChannelFile;
import io.bumpless.pmu.FramePayload;
import io.bumpless.pmu.PmuReceiver;
import io.bumpless.pmu.TickSampler;
import io.bumpless.pmu.frame.DataFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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
  private static final int FIRST_REPORT_SECONDS = 3;
  private static final int REPORT_INTERVAL_SECONDS = 10;

  /** Applies only until a gateway reports the network's deadline. */
  private static final long INITIAL_DEADLINE_US = 100_000;

  @Parameters(paramLabel = "SUBSTATION", description = "The substation's name in the network.")
  private String substation;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      required = true,
      description = "The PMU's host name or address.")
  private String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      required = true,
      description = "The PMU's port, usually 4712 for TCP and 4713 for UDP.")
  private int port;

  @Option(
      names = "--protocol",
      paramLabel = "PROTOCOL",
      defaultValue = "tcp",
      description = "tcp (default) or udp.")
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

  @Option(
      names = "--delay-ticks",
      paramLabel = "COUNT",
      description =
          "Send each frame as the input of a tick that is COUNT later, for a device whose latency"
              + " exceeds input_wait_ms. Use one value in a whole region. Default: 0.")
  private int delayTicks;

  @Option(
      names = "--channels",
      paramLabel = "FILE",
      description =
          "The payload's channels; written from the device's configuration if it does not exist."
              + " Default: data/SUBSTATION/channels.json in the cluster directory.")
  private @Nullable Path channelFile;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  private @Nullable FramePayload payload;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandException.checkRange("--port", port, 1, 0xFFFF);
    CommandException.checkRange("--id-code", idCode, 0, 0xFFFF);
    CommandException.checkRange("--rate-hz", rateHz, 1, NetworkLimits.MAX_RATE_HZ);
    Timing timing = new Timing(rateHz, INITIAL_DEADLINE_US, 0);
    CommandException.checkRange(
        "--delay-ticks", delayTicks, 0, timing.countTicks(ForwardingMonitor.MAX_LATENCY_US));
    Path layoutFile =
        Objects.requireNonNullElse(
            channelFile,
            clusterOptions.openDirectory().getDataDirectory(substation).resolve("channels.json"));
    TickSampler sampler = new TickSampler(substation, timing, delayTicks);
    ForwardingMonitor monitor = new ForwardingMonitor(timing, delayTicks);
    try (SubstationClient client =
            clusterOptions.connectSubstationClient(
                Objects.requireNonNullElse(credentialName, substation), timing, monitor);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      PmuReceiver receiver =
          new PmuReceiver(
              new PmuReceiver.Source(protocol, host, port, idCode),
              frame -> {
                if (payload == null) {
                  payload = openPayload(layoutFile, frame);
                  sampler.setPayload(payload);
                }
                SensorInput input = sampler.sampleFrame(frame).orElse(null);
                monitor.recordOmittedFrames(payload.takeOmittedFrameCount());
                if (input != null
                    && monitor.recordInput(
                        input.tick(),
                        frame.unixUs(),
                        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                        payload.findMissingChannels(frame))) {
                  client.sendInputs(List.of(input));
                }
              });
      var _ =
          timer.scheduleAtFixedRate(
              () -> printReport(monitor.takeReport(receiver.getCounts())),
              FIRST_REPORT_SECONDS,
              REPORT_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
      receiver.receiveFrames();
    }
    return ExitCode.SUCCESS;
  }

  private FramePayload openPayload(Path file, DataFrame firstFrame) {
    if (!Files.exists(file)) {
      try {
        ChannelFile.writeLayout(file, FramePayload.getLayout(firstFrame));
      } catch (IOException e) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "cannot write " + file + " (" + e + "); pass a writable path as --channels");
      }
      output.printProgress("Wrote the device's channels to " + file + ".");
    }
    return new FramePayload(ChannelFile.readLayout(file));
  }

  private void printReport(ForwardingMonitor.Report report) {
    try {
      output.printResult(report, report::formatText);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
