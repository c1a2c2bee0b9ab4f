package io.bumpless.cli.pmu;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.pmu.capture.Capture;
import io.bumpless.pmu.frame.DataFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "decode", description = "Print the data frames of a packet capture.")
final class PmuDecodeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CAPTURE", description = "A pcap or pcapng file.")
  private Path file;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Capture capture = readCapture();
    output.printResult(
        capture,
        () -> capture.frames().stream().map(DataFrame::toString).collect(Collectors.joining("\n")));
    output.printProgress(
        "Decoded %d data frames and skipped %d."
            .formatted(capture.frames().size(), capture.skippedCount()));
    return ExitCode.SUCCESS;
  }

  private Capture readCapture() {
    try {
      return Capture.readFile(file);
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          file + ": " + (Files.exists(file) ? e.getMessage() : "no such file"));
    }
  }
}
