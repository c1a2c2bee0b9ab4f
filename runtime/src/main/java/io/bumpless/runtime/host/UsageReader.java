package io.bumpless.runtime.host;

import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.transport.SendCounter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.StringTokenizer;

/** Reads the usage of this process and its machine from the files that proc(5) describes. */
public final class UsageReader {
  /** {@code USER_HZ} is 100 on x86-64. */
  private static final long MS_PER_CLOCK_TICK = 10;

  private static final int MAX_FIELD_COUNT = 16;

  private UsageReader() {}

  public static UsageCounters readUsage(Clock clock) {
    // The fields after the command's name, which may contain spaces.
    long[] process = parseFields(String.join(" ", readLines("/proc/self/stat")), ')');
    List<String> cores =
        readLines("/proc/stat").stream().filter(line -> line.startsWith("cpu")).toList();
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] cpu = parseFields(cores.isEmpty() ? "" : cores.getFirst(), 'u');
    // A packet of a tunnel, bond or VLAN passes several interfaces, so a sum would count it again.
    long packetCount = 0;
    for (String line : readLines("/proc/net/dev")) {
      if (line.contains(":") && !line.strip().startsWith("lo:")) {
        packetCount = Math.max(packetCount, parseFields(line, ':')[9]);
      }
    }
    return new UsageCounters(
        clock.getUnixUs(),
        ProcessHandle.current().pid(),
        MS_PER_CLOCK_TICK * process[11],
        MS_PER_CLOCK_TICK * process[12],
        SendCounter.getSendCount(),
        Math.max(1, cores.size() - 1),
        MS_PER_CLOCK_TICK * (cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]),
        MS_PER_CLOCK_TICK * cpu[4],
        MS_PER_CLOCK_TICK * cpu[7],
        packetCount);
  }

  /** Returns the fields after the last {@code separator}. One that is missing or no count is 0. */
  private static long[] parseFields(String line, char separator) {
    var tokens = new StringTokenizer(line.substring(line.lastIndexOf(separator) + 1));
    long[] fields = new long[MAX_FIELD_COUNT];
    Arrays.setAll(
        fields,
        _ -> {
          String token = tokens.hasMoreTokens() ? tokens.nextToken() : "0";
          return Character.isDigit(token.charAt(0)) ? Long.parseUnsignedLong(token) : 0;
        });
    return fields;
  }

  /** Returns no lines if a sandbox hides the file. */
  private static List<String> readLines(String path) {
    try {
      return Files.readAllLines(Path.of(path), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return List.of();
    }
  }
}
