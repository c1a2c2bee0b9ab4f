package io.bumpless.simulator;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.StateCopies;
import io.bumpless.engine.state.SnapshotHeader;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Value;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sequential run with which a history is compared. Nondeterministic steps leave values that it
 * cannot compute, so it continues from each state that a resolution has selected. Before that, it
 * checks every word of the state on which two runs agree.
 */
final class ReferenceRun implements AutoCloseable {
  private final List<Interpreter> interpreters = new ArrayList<>();
  private final Set<List<String>> failedVersions = new HashSet<>();
  private @Nullable Network network;
  private Set<String> slowNames = Set.of();

  ReferenceRun(boolean hasSelections) {
    for (int count = 0; count < (hasSelections ? 2 : 1); count++) {
      interpreters.add(new Interpreter(DefectiveArtifact::findCode));
    }
  }

  void switchNetwork(Network newNetwork) {
    network = newNetwork;
    slowNames =
        newNetwork.components().stream()
            .filter(ComponentSpec::hasLongPeriod)
            .map(ComponentSpec::name)
            .collect(Collectors.toSet());
    Network failed =
        newNetwork.withComponents(
            newNetwork.components().stream().map(this::applyFailure).toList());
    forEachRun(
        interpreter -> interpreter.switchNetwork(failedVersions.isEmpty() ? newNetwork : failed));
  }

  void forEachRun(Consumer<Interpreter> action) {
    interpreters.forEach(action);
  }

  /** Returns true if {@code producer} is slow, and has an output for {@code tick}, the next one. */
  boolean hasDueSlowOutput(String producer, long tick) {
    Interpreter interpreter = interpreters.getFirst();
    return slowNames.contains(producer) && interpreter.findDueOutput(producer, tick) != null;
  }

  Value getCommand(String substation) {
    return interpreters.getFirst().getCommand(substation);
  }

  Value getOutput(String component) {
    return interpreters.getFirst().getOutput(component);
  }

  /** Takes a state that was selected after {@code tick}, the last one that has run. */
  void adoptSelection(SelectionMonitor.Selection selection, long tick) {
    ComponentDefinition definition = selection.definition();
    if (!selection.isLost()) {
      checkDeterminedWords(definition.name(), selection.snapshot());
      forEachRun(
          interpreter ->
              interpreter.replaceState(
                  definition.name(), StateCopies.restoreState(selection.snapshot())));
    }
    if (selection.isFailed() && network != null) {
      if (!definition.params().getOrDefault("defect", "").startsWith("DIVERGE")) {
        throw new AssertionError("P6: a resolution has failed the correct " + definition.name());
      }
      if (tick + 1 < DefectiveArtifact.getDefectTick(definition).orElseThrow()) {
        throw new AssertionError(
            "P6: "
                + definition.name()
                + " is failed from tick "
                + (tick + 1)
                + ", before its defect_tick: "
                + definition.params());
      }
      failedVersions.add(List.of(definition.name(), definition.version()));
      switchNetwork(network);
    }
  }

  @Override
  public void close() {
    forEachRun(Interpreter::close);
  }

  private ComponentSpec applyFailure(ComponentSpec spec) {
    ComponentDefinition definition = spec.definition();
    return failedVersions.contains(List.of(definition.name(), definition.version()))
        ? new ComponentSpec(
            DefectiveArtifact.createDefinition(
                definition, Integer.parseInt(definition.version()), Defect.THROW, 0),
            spec.replicas(),
            spec.nodes())
        : spec;
  }

  private void checkDeterminedWords(String component, byte[] snapshot) {
    byte[] selected = copyRecords(snapshot);
    byte[] first =
        copyRecords(StateCopies.copyToBytes(interpreters.getFirst().getState(component)));
    byte[] second =
        copyRecords(StateCopies.copyToBytes(interpreters.getLast().getState(component)));
    boolean isEqual = selected.length == first.length;
    for (int start = 0; isEqual && start < first.length; start += Long.BYTES) {
      int end = Math.min(first.length, start + Long.BYTES);
      isEqual =
          !Arrays.equals(first, start, end, second, start, end)
              || Arrays.equals(first, start, end, selected, start, end);
    }
    if (!isEqual) {
      throw new AssertionError(
          "P4: the selected state of " + component + " does not follow from the accepted inputs");
    }
  }

  private static byte[] copyRecords(byte[] snapshot) {
    return Arrays.copyOfRange(snapshot, SnapshotHeader.decodeSize(snapshot), snapshot.length);
  }
}
