package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.PlanReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MigrationAdmissionTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(GrowingType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);
  private static final long MEMORY_BYTES = 16 << 20;

  private final FaultFixture fixture = createCluster();

  @Test
  @ExpectedToFail(
      value = "Bug 10: only the machine's free memory limits a table's growth after admission",
      withExceptions = AssertionError.class)
  void stopsGrowthAtTheMemoryOfAWorker() {
    fixture.applyNetwork(createNetwork(512));
    fixture.runSeconds(3);

    assertThat(fixture.testbed.cluster.getWorker("worker-0").listIdleStates())
        .allMatch(state -> state.getSizeBytes() <= MEMORY_BYTES);
  }

  private static FaultFixture createCluster() {
    List<Topology.Node> nodes =
        SimulatedCluster.createTopology(3, 3, 3, 0).nodes().stream()
            .map(node -> new Topology.Node(node.name(), node.role(), node.zone(), MEMORY_BYTES))
            .toList();
    FaultFixture fixture =
        new FaultFixture(1, new Topology(nodes, List.of()), SimulatedCluster.MANAGER_SETTINGS);
    fixture.testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    return fixture;
  }

  @Test
  void countsTheGrownRecordsAtTheirNewSize() {
    fixture.applyNetwork(createNetwork(8));
    fixture.runSeconds(3);

    PlanReport narrow =
        fixture.testbed.callLeader(service -> service.planChange(createNetwork(16)));
    PlanReport wide = fixture.testbed.callLeader(service -> service.planChange(createNetwork(512)));

    assertThat(narrow.refusals()).isEmpty();
    assertThat(wide.refusals()).isNotEmpty().allMatch(refusal -> refusal.contains("has 16 MiB"));
  }

  private static Network createNetwork(int recordBytes) {
    ComponentSpec relay =
        Probes.createRelay("a", "1", 200, Map.of("record_bytes", Integer.toString(recordBytes)));
    return Probes.createNetwork(
        new ComponentSpec(relay.definition().withArtifact(SHA256), 3, List.of()));
  }
}
