package io.bumpless.benchmarks.scenario;

import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The parameters of a generated network and its cluster. The defaults are the reference load. */
public final class GridOptions implements Cloneable {
  @Option(names = "--substations", description = "Each has six components.")
  public int substationCount = 400;

  @Option(names = "--fan-in", description = "Substations per estimator.")
  public int fanIn = 20;

  @Option(names = "--replicas", description = "Replicas of each component.")
  public int replicaCount = 2;

  @Option(names = "--workers", description = "Worker nodes.")
  public int workerCount = 6;

  @Option(names = "--gateways", description = "Gateway nodes.")
  public int gatewayCount = 3;

  @Option(names = "--rate-hz", description = "Ticks per second.")
  public int rateHz = 20;

  @Option(names = "--deadline-ms", description = "The cycle deadline; input_wait_ms is 40%% of it.")
  public int deadlineMs = 100;

  @Option(names = "--largest-state-mib", description = "The state size of estimator-0.")
  public int largestStateMib = 2048;

  @Option(names = "--estimator-state-kib", description = "The state size of each other estimator.")
  public int estimatorStateKib = 1024;

  @Option(names = "--writes-per-tick", description = "Scattered state writes of estimator-0.")
  public int writesPerTick = 256;

  @Option(names = "--step-us", description = "CPU time of each step, except an estimator's.")
  public int stepUs;

  @Option(names = "--estimator-step-us", description = "CPU time of each step of an estimator.")
  public int estimatorStepUs;

  @Option(
      names = "--site-delay-ms",
      description = "Spread the nodes over three sites with this one-way delay. 0 is one site.")
  public int siteDelayMs;

  @Option(
      names = "--auto-placement",
      description = "Pin only estimator-0. By default, pins make every edge cross processes.")
  public boolean isPlacementAutomatic;

  @Option(names = "--payload-bytes", description = "The smallest sensor payload.")
  public int payloadBytes = 100;

  @Option(
      names = "--skew",
      description = "The largest payload over the smallest, in a Zipf distribution. 1 is even.")
  public int skew = 80;

  @Option(names = "--seed", description = "Determines placement, payloads and changes.")
  public long seed = 1;

  /** Returns a copy with command-line {@code arguments}, such as {@code --workers=12}, applied. */
  public GridOptions withArguments(String... arguments) {
    try {
      return CommandLine.populateCommand((GridOptions) clone(), arguments);
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  void checkRanges() {
    checkMinimum("--substations", substationCount, 1);
    checkMinimum("--fan-in", fanIn, 1);
    checkMinimum("--replicas", replicaCount, 1);
    checkMinimum("--workers", workerCount, replicaCount);
    checkMinimum("--gateways", gatewayCount, 1);
    checkMinimum("--rate-hz", rateHz, 1);
    checkMinimum("--deadline-ms", deadlineMs, 3);
    checkMinimum("--largest-state-mib", largestStateMib, 1);
    checkMinimum("--estimator-state-kib", estimatorStateKib, 1);
    checkMinimum("--writes-per-tick", writesPerTick, 0);
    checkMinimum("--step-us", stepUs, 0);
    checkMinimum("--estimator-step-us", estimatorStepUs, 0);
    checkMinimum("--site-delay-ms", siteDelayMs, 0);
    checkMinimum("--payload-bytes", payloadBytes, 1);
    checkMinimum("--skew", skew, 1);
  }

  static void checkMinimum(String option, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s=%d must be at least %d".formatted(option, value, minimum));
    }
  }
}
