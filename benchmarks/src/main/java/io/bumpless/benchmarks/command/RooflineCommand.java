package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.roofline.Roofline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "roofline", description = "Measure the hardware limits of this machine.")
final class RooflineCommand implements Callable<Integer> {
  static final int DEFAULT_SAMPLE_COUNT = 3000;

  @Mixin private ClusterHarness harness;

  @Option(names = "--state-mib", description = "The size of the bulk operations.")
  private int stateMib = 2048;

  @Option(names = "--samples", description = "Samples of each latency.")
  private int sampleCount = DEFAULT_SAMPLE_COUNT;

  @Override
  public Integer call() throws IOException {
    Path directory = harness.createDirectory("roofline");
    System.out.print(Roofline.measureMachine(directory, stateMib, sampleCount).formatTables());
    return 0;
  }
}
