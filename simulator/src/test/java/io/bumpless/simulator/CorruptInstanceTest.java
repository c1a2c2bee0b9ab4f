package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.Sha256;
import io.bumpless.worker.replica.RecoveryPath;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CorruptInstanceTest {
  @Test
  void replacesAnInstanceThatDivergesAgainWithItsPeersState() {
    FaultFixture fixture = new FaultFixture(1, 3);
    byte[] jar = DefectiveArtifact.createJar(CachedSumType.class);
    fixture.testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(jar), jar));
    Map<String, String> params =
        Map.of("first_tick", Long.toString(fixture.testbed.getCurrentTick() + 100));
    fixture.applyNetwork(StepCounts.createNetwork(jar, CachedSumType.NAME, 1, 3, params));
    fixture.runSeconds(6);

    fixture.corruptInput("worker-0");
    fixture.runSeconds(20);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.DIVERGED)).isEqualTo(2);
    assertThat(fixture.testbed.feed.getResults().values()).noneMatch(CycleResult::hasFailed);
    fixture.testbed.waitUntilHealthy();
  }
}
