package io.bumpless.benchmarks.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** The timeline of a generated scenario: warm-up, steady load, then one change after another. */
public final class ScheduleOptions {
  private static final List<String> FAULT_NAMES =
      List.of("kill", "wipe", "stale_disk", "pause", "partition");

  @Option(names = "--warmup-s", description = "Load before the measurement.")
  public int warmupS = 15;

  @Option(names = "--steady-s", description = "Measured load before the first change.")
  public int steadyS = 5;

  @Option(names = "--interval-s", description = "Load after each change, plus time to copy state.")
  public int intervalS = 6;

  @Option(
      names = "--changes",
      split = ",",
      arity = "0..*",
      description = "Any of ${COMPLETION-CANDIDATES}; none if no value follows.")
  public List<StandardChange> changes =
      List.of(
          StandardChange.SWAP_50,
          StandardChange.ADD_25,
          StandardChange.REMOVE_20,
          StandardChange.SWAP_LARGEST,
          StandardChange.MOVE_LARGEST);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT:NODE",
      description = "After the changes, one swap-50 for each of these, such as kill:worker-0.")
  public List<String> faults = List.of();

  @Option(names = "--fault-s", description = "The duration of each fault, from its swap's commit.")
  public int faultS = 3;

  /** Writes a scenario and its networks to {@code directory}, and returns the scenario file. */
  public Path writeScenario(GridOptions options, Path directory) throws IOException {
    if (warmupS < 0 || steadyS < 1 || intervalS < 1) {
      throw new IllegalArgumentException(
          "--warmup-s=%d must be at least 0, and --steady-s=%d and --interval-s=%d at least 1"
              .formatted(warmupS, steadyS, intervalS));
    }
    Grid grid = new Grid(options);
    ScenarioWriter writer = new ScenarioWriter(grid, directory);
    int atS = steadyS;
    for (int index = 0; index < changes.size(); index++) {
      StandardChange change = changes.get(index);
      int occurrence = Collections.frequency(changes.subList(0, index + 1), change);
      change.editGrid(grid);
      writer.addChange(occurrence == 1 ? change.toString() : change + "-" + occurrence, atS);
      atS += intervalS + change.getCopyTimeS(options);
    }
    for (int index = 0; index < faults.size(); index++) {
      addSwapWithFault(grid, writer, index, atS);
      atS += faultS + 2 * intervalS;
    }
    return writer.writeScenario(warmupS, atS);
  }

  private void addSwapWithFault(Grid grid, ScenarioWriter writer, int index, int atS)
      throws IOException {
    String[] parts = faults.get(index).split(":", -1);
    if (parts.length != 2 || !FAULT_NAMES.contains(parts[0]) || faultS < 1) {
      throw new IllegalArgumentException(
          "--faults=%s must be FAULT:NODE with a FAULT of %s, and --fault-s=%d at least 1"
              .formatted(faults.get(index), FAULT_NAMES, faultS));
    }
    String id = "%d-%s-%s".formatted(index + 1, parts[0], parts[1]);
    StandardChange.SWAP_50.editGrid(grid);
    writer.addChange(id, atS);
    writer.addFaultAtCommit(id, parts[0], parts[1], faultS);
  }
}
