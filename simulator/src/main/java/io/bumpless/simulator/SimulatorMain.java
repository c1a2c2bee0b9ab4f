package io.bumpless.simulator;

import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/** Runs one seed or a range of seeds, and prints each failure and the sum of the counters. */
public final class SimulatorMain {
  private SimulatorMain() {}

  public static void main(String[] arguments) {
    if (!String.join(" ", arguments).matches("\\d{1,18}( \\d{1,18})?")) {
      System.err.println("usage: scripts/simulate FIRST_SEED [SEED_COUNT]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = arguments.length == 2 ? Long.parseLong(arguments[1]) : 1;
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", seedCount == 1 ? "info" : "off");
    SortedMap<String, Long> counters = new TreeMap<>();
    long failureCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        SimulationRun.runSeed(seed)
            .counters()
            .forEach((name, count) -> counters.merge(name, count, Long::sum));
      } catch (AssertionError | RuntimeException e) {
        failureCount++;
        System.out.println("seed " + seed + " failed: " + e.getMessage());
        LoggerFactory.getLogger(SimulatorMain.class).error("The run failed", e);
      }
    }
    counters.forEach((name, count) -> System.out.printf("%12d  %s%n", count, name));
    System.out.println(failureCount + " of " + seedCount + " seeds failed");
    System.exit(failureCount == 0 ? 0 : 1);
  }
}
