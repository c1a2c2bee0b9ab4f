package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.simulator.DefectiveType.CrashPhase;
import io.bumpless.simulator.DefectiveType.Defect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An error of the JVM in a new version's code ends the change, and stops no worker. */
class CrashingVersionTest {
  private static final Network GRID =
      new RegionalNetwork(1, 1, 0).createNetwork(probe -> new ComponentSpec(probe, 3, List.of()));

  @ParameterizedTest
  @CsvSource({
    "CONSTRUCTOR, existing, REFUSED",
    "INITIALIZER, added, ROLLED_BACK",
    "MIGRATION, existing, ROLLED_BACK"
  })
  void endsTheChange(CrashPhase phase, String component, ChangeState expectedState) {
    Testbed testbed = new Testbed(new Simulation(1), SimulatedCluster.createTopology(3, 4, 3, 0));
    DefectiveArtifact.uploadJar(testbed);
    Network initial = putComponent(GRID, "existing", CrashPhase.NONE);
    testbed.operator.applyNetwork(initial);

    ChangeRequest request =
        new ChangeRequest("crashing", putComponent(initial, component, phase), null, false, "");
    testbed.callLeader(service -> service.submitChange("operator", request));
    testbed.simulation.runFor(Duration.ofSeconds(5));

    ChangeStatus status = testbed.callLeader(service -> service.awaitChange("crashing", null, 0));
    assertThat(status.state()).isEqualTo(expectedState);
    assertThat(status.reason()).contains(component, "OutOfMemoryError");
    assertThat(testbed.isHealthy()).isTrue();
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  /** Adds or replaces the component {@code name}, with the inputs of the first one. */
  private static Network putComponent(Network network, String name, CrashPhase phase) {
    ComponentDefinition template =
        DefectiveArtifact.createDefinition(
            GRID.components().getFirst().definition(), 1, Defect.NONE, 0);
    SortedMap<String, String> params = new TreeMap<>(template.params());
    params.put("crash_phase", phase.name());
    ComponentDefinition definition =
        new ComponentDefinition(
            name,
            template.type(),
            template.artifactSha256(),
            template.version(),
            template.inputs(),
            List.of(),
            template.wcetUs(),
            params,
            template.onFailedInput(),
            false);
    List<ComponentSpec> components = new ArrayList<>(network.components());
    components.removeIf(spec -> spec.name().equals(name));
    components.add(new ComponentSpec(definition, 3, List.of()));
    return new Network(network.timing(), network.substations(), components);
  }
}
