package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Builds a grid of equal regions. Each substation has three stages before its region's estimator
 * and three after it, and each estimator reads the next region's as a delayed input.
 */
final class RegionalNetwork {
  private static final int STAGE_COUNT = 3;

  private final List<SubstationSpec> substations = new ArrayList<>();
  private final List<ComponentDefinition> definitions = new ArrayList<>();
  private final int upgradedCount;

  /** The first {@code upgradedCount} components have version 2, and the others version 1. */
  RegionalNetwork(int regionCount, int substationsPerRegion, int upgradedCount) {
    this.upgradedCount = upgradedCount;
    for (int index = 0; index < regionCount; index++) {
      addRegion("r" + index, "r" + (index + 1) % regionCount, substationsPerRegion);
    }
  }

  Network createNetwork(Function<ComponentDefinition, ComponentSpec> placement) {
    return new Network(
        NetworkGenerator.TIMING, substations, definitions.stream().map(placement).toList());
  }

  private void addRegion(String region, String nextRegion, int substationCount) {
    List<String> estimatorInputs = new ArrayList<>();
    for (int index = 0; index < substationCount; index++) {
      String substation = region + "-s" + index;
      estimatorInputs.add(addStages(substation + "-filter", substation));
      substations.add(
          new SubstationSpec(
              substation, addStages(substation + "-control", region + "-estimator"), region));
    }
    addProbe(region + "-estimator", estimatorInputs, List.of(nextRegion + "-estimator"));
  }

  /** Returns the name of the last stage. */
  private String addStages(String prefix, String input) {
    String previous = input;
    for (int stage = 0; stage < STAGE_COUNT; stage++) {
      addProbe(prefix + stage, List.of(previous), List.of());
      previous = prefix + stage;
    }
    return previous;
  }

  private void addProbe(String name, List<String> inputs, List<String> delayedInputs) {
    String version = definitions.size() < upgradedCount ? "2" : "1";
    definitions.add(
        new ComponentDefinition(
            name,
            "probe",
            null,
            version,
            inputs,
            delayedInputs,
            10,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false));
  }
}
