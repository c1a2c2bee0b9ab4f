package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StreamReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoweredQuorumTest {
  private static final long REPAIR_DELAY_S = ManagerFixture.REPAIR_DELAY.toSeconds();

  private final ManagerFixture fixture = new ManagerFixture(3);

  @BeforeEach
  void runThreeReplicas() {
    fixture.network.getComponent("control-0").replicas = 3;
    fixture.applyChange("initial");
    fixture.runSeconds(REPAIR_DELAY_S);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsTheLastReplicaUnlessItWasOutvoted(boolean isOutvoted) {
    reportSilentPeers(isOutvoted ? List.of("worker-0") : List.of());

    fixture.crashNodes("worker-1", "worker-2");
    fixture.runSeconds(5);

    assertThat(getVoters()).isEqualTo(isOutvoted ? List.of() : List.of("worker-0"));
  }

  @Test
  void trustsTheFirstReplicaAfterAnOutageOnlyOnceTheOthersHadTimeToStart() {
    reportSilentPeers(List.of());
    fixture.crashNodes("worker-0", "worker-1", "worker-2");
    fixture.runSeconds(2 * REPAIR_DELAY_S);

    fixture.startNodes("worker-0");
    fixture.runSeconds(REPAIR_DELAY_S - 1);
    assertThat(getVoters()).isEmpty();

    fixture.runSeconds(4);
    assertThat(getVoters()).containsExactly("worker-0");
  }

  private void reportSilentPeers(List<String> suspects) {
    StreamReport report =
        new StreamReport(List.of(), List.of(), suspects, List.of("worker-1", "worker-2"));
    fixture.gateways.forEach(gateway -> gateway.streams = report);
  }

  private List<String> getVoters() {
    return fixture.getComponent("control-0").hosting().voters();
  }
}
