package io.bumpless.node.launch;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The part of a node's log file that a new process writes, from {@code offsetBytes}. */
public record NodeLog(Path file, long offsetBytes) {
  private static final String READY_LINE = "ready";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Makes {@code builder} append all output to the log of {@code node} in {@code directory}. */
  public static NodeLog redirectOutput(ProcessBuilder builder, Path directory, String node)
      throws IOException {
    Path file = Files.createDirectories(directory).resolve(node + ".log");
    builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()));
    return new NodeLog(file, file.toFile().length());
  }

  /** Waits until the node prints that it has started. */
  public void awaitReady(BooleanSupplier isAlive) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    while (!readLines().contains(READY_LINE)) {
      if (!isAlive.getAsBoolean() || System.nanoTime() - startNs > START_TIMEOUT.toNanos()) {
        throw createStartException();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  IOException createStartException() throws IOException {
    return new IOException(
        "a node did not start; " + file + " has:\n" + String.join("\n", readLines()));
  }

  private List<String> readLines() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offsetBytes);
      return new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))
          .lines()
          .toList();
    }
  }
}
