package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.Problem;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A delayed input loses the copies of ticks without a quorum, and passes on the later ticks. */
class SkippedDisputeTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(SporadicType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  @Test
  @ExpectedToFail("Bug 184: a resolution fails steps that a delayed input has passed on")
  void failureKeepsTheStepsThatAnotherRegionHasRead() {
    FaultFixture fixture = new FaultFixture(1, 3);
    Testbed testbed = fixture.testbed;
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    long defectTick = testbed.getCurrentTick() + 120;
    fixture.applyNetwork(createNetwork("1", defectTick));
    fixture.runUntilJustBefore(defectTick);
    List<String> gateways = testbed.getNames(NodeRole.GATEWAY);
    Runnable removeFilter =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) ->
                    !(gateways.contains(receiver) && message instanceof StreamMessage.Entries));
    fixture.runUntilJustBefore(defectTick + 2);
    removeFilter.run();
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.runSeconds(3);

    fixture.applyNetwork(createNetwork("2", 1L << 60));
    fixture.runSeconds(2);

    assertThat(
            testbed.feed.getResults().values().stream()
                .filter(result -> result.substation().equals("b") && result.command() != null)
                .sorted(Comparator.comparingLong(CycleResult::tick))
                .map(result -> ByteBuffer.wrap(requireNonNull(result.command()).payload()))
                .map(payload -> payload.order(ByteOrder.LITTLE_ENDIAN).getLong()))
        .hasSizeGreaterThan(100)
        .isSorted();
    assertThat(testbed.isHealthy()).isTrue();
  }

  private static Network createNetwork(String version, long defectTick) {
    ComponentDefinition counter =
        Probes.createDefinition(
            "a-relay", version, "a", 200, Map.of("defect_tick", Long.toString(defectTick)));
    ComponentDefinition reader =
        new ComponentDefinition(
            "b-relay",
            "probe",
            SHA256,
            "1",
            List.of("b"),
            List.of("a-relay"),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return Probes.createNetwork(
        new ComponentSpec(counter.withArtifact(SHA256), 3, List.of()),
        new ComponentSpec(reader, 3, List.of()));
  }
}
