package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds small networks of probes with three replicas. */
final class Probes {
  private Probes() {}

  /** Most of its state is never read. Without {@code workerIndexes}, the manager places it. */
  static ComponentSpec createProbe(String name, int version, String input, int... workerIndexes) {
    return new ComponentSpec(
        createDefinition(
            name, Integer.toString(version), input, 200, Map.of("state_bytes", "8192")),
        3,
        Arrays.stream(workerIndexes).mapToObj(index -> "worker-" + index).toList());
  }

  /** Returns the only component of {@code substation}, for the manager to place. */
  static ComponentSpec createRelay(
      String substation, String version, long wcetUs, Map<String, String> params) {
    return new ComponentSpec(
        createDefinition(substation + "-relay", version, substation, wcetUs, params), 3, List.of());
  }

  /**
   * Returns the only component of substation {@code a}, with the code of {@link DefectiveArtifact}.
   */
  static ComponentSpec createDefectiveRelay(
      int version, DefectiveType.Defect defect, long defectTick) {
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(
            createProbe("a-relay", version, "a").definition(), version, defect, defectTick),
        3,
        List.of());
  }

  /** Each component named {@code X-relay} commands a substation {@code X} in a group of its own. */
  static Network createNetwork(ComponentSpec... components) {
    List<SubstationSpec> substations =
        Arrays.stream(components)
            .map(ComponentSpec::name)
            .filter(name -> name.endsWith("-relay"))
            .map(
                name ->
                    new SubstationSpec(
                        name.replace("-relay", ""), name, name.replace("relay", "group")))
            .toList();
    return new Network(NetworkGenerator.TIMING, substations, List.of(components));
  }

  static ComponentDefinition createDefinition(
      String name, String version, String input, long wcetUs, Map<String, String> params) {
    return new ComponentDefinition(
        name,
        "probe",
        null,
        version,
        List.of(input),
        List.of(),
        wcetUs,
        new TreeMap<>(params),
        ComponentDefinition.FailedInputPolicy.FAIL,
        false);
  }
}
