package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.scenario.IrregularScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate-irregular",
    description = "Write an irregular connected grid, with its inventory and a rig scenario.")
final class GenerateIrregularCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIRECTORY",
      description = "Receives scenario.json, inventory.json and the networks.")
  private Path outputDirectory;

  @Mixin private IrregularScenario scenario;

  @Override
  public Integer call() throws IOException {
    System.out.println(scenario.writeScenario(outputDirectory));
    return 0;
  }
}
