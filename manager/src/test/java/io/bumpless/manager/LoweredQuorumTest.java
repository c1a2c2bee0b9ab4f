package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StreamReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoweredQuorumTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsTheLastReplicaUnlessItWasOutvoted(boolean isOutvoted) {
    ManagerFixture fixture = new ManagerFixture(3);
    fixture.network.getComponent("control-0").replicas = 3;
    fixture.applyChange("initial");
    StreamReport report =
        new StreamReport(
            List.of(),
            List.of(),
            isOutvoted ? List.of("worker-0") : List.of(),
            List.of("worker-1", "worker-2"));
    fixture.gateways.forEach(gateway -> gateway.streams = report);

    fixture.crashNodes("worker-1", "worker-2");
    fixture.runSeconds(5);

    assertThat(fixture.getComponent("control-0").hosting().voters())
        .isEqualTo(isOutvoted ? List.of() : List.of("worker-0"));
  }
}
