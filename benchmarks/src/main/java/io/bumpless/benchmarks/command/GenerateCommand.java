package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Write a scenario and its networks for `bumpless rig run`.")
final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIRECTORY", description = "Receives scenario.json and the networks.")
  private Path outputDirectory;

  @Mixin private GridOptions grid;
  @Mixin private ScheduleOptions schedule;

  @Override
  public Integer call() throws IOException {
    System.out.println(schedule.writeScenario(grid, outputDirectory));
    return 0;
  }
}
