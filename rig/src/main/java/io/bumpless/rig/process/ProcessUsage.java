package io.bumpless.rig.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A process's CPU time so far, and its peak resident memory. */
public record ProcessUsage(Duration cpuTime, long peakRssBytes) {
  private static final String PEAK_RSS_KEY = "VmHWM:";

  /** Returns the usage of {@code process}, or nothing if it has exited. */
  public static Optional<ProcessUsage> readUsage(ProcessHandle process) {
    List<String> status;
    try {
      status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
    } catch (IOException _) {
      return Optional.empty();
    }
    Optional<Duration> cpuTime = process.info().totalCpuDuration();
    return status.stream()
        .filter(line -> line.startsWith(PEAK_RSS_KEY))
        .findFirst()
        .map(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .flatMap(peakRssBytes -> cpuTime.map(time -> new ProcessUsage(time, peakRssBytes)));
  }
}
