package io.bumpless.simulator;

import java.util.Arrays;
import picocli.CommandLine;

/** The command line of the simulator. */
public final class SimulatorMain {
  private static final String USAGE =
      """
      usage: scripts/simulate FIRST_SEED [SEED_COUNT [THREAD_COUNT]]
             scripts/simulate --machines MACHINE_COUNT...    (10 to 9999)
             scripts/simulate --latency NETWORK [OPTION...]""";

  private SimulatorMain() {}

  public static void main(String[] arguments) {
    String commandLine = String.join(" ", arguments);
    System.getProperties()
        .putIfAbsent(
            "org.slf4j.simpleLogger.defaultLogLevel", arguments.length == 1 ? "info" : "off");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
    System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
    if (commandLine.matches("--machines( [1-9]\\d{1,3})+")) {
      for (int index = 1; index < arguments.length; index++) {
        System.out.println(ScaleRun.runCluster(Integer.parseInt(arguments[index])).formatReport());
      }
    } else if (commandLine.startsWith("--latency")) {
      System.exit(
          new CommandLine(new LatencyCommand())
              .execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
    } else if (commandLine.matches("\\d{1,18}( [1-9]\\d{0,8}( [1-9]\\d{0,2})?)?")) {
      SeedRange range =
          new SeedRange(
              Long.parseLong(arguments[0]),
              arguments.length > 1 ? Long.parseLong(arguments[1]) : 1);
      int threadCount =
          arguments.length > 2
              ? Integer.parseInt(arguments[2])
              : Runtime.getRuntime().availableProcessors();
      System.exit(range.runSeeds(threadCount) ? 0 : 1);
    } else {
      System.err.println(USAGE);
      System.exit(2);
    }
  }
}
