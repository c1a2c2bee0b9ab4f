package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.NodeRole;
import io.bumpless.worker.replica.RecoveryPath;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** worker-0 is outvoted and takes its peers' state. Then both of its peers crash. */
class OutvotedReplicaTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @BeforeEach
  void startRelay() {
    testbed.operator.applyNetwork(
        Probes.createNetwork(Probes.createProbe("a-relay", 1, "a", 0, 1, 2)));
    fixture.waitForCutAfter(0);
  }

  @Test
  void doesNotCountAloneAfterACutWithoutInputs() {
    fixture.corruptInput("worker-0");
    testbed.feed.setSubstations(List.of());
    fixture.runSeconds(2);
    fixture.waitForCutAfter(testbed.getCurrentTick());

    crashPeers();
    testbed.feed.setSubstations(List.of("a"));
    fixture.runSeconds(10);

    assertQuorumIsKept();
  }

  @Test
  void doesNotCountAloneAfterARestartOfTheGateways() {
    fixture.corruptInput("worker-0");
    fixture.runSeconds(1);

    crashPeers();
    fixture.restartProcesses(testbed.getNames(NodeRole.GATEWAY));
    fixture.runSeconds(10);

    assertQuorumIsKept();
  }

  @Test
  void countsAloneOnceACutFollowsItsCorrectOutputs() {
    fixture.corruptInput("worker-0");
    fixture.runSeconds(1);
    fixture.waitForCutAfter(testbed.getCurrentTick());

    crashPeers();

    assertSurvivorCountsAlone();
  }

  @Test
  void countsAloneLongAfterTheRepairOfAnIdleComponent() {
    fixture.corruptInput("worker-0");
    testbed.feed.setSubstations(List.of());
    fixture.runSeconds(60);

    crashPeers();
    fixture.runSeconds(10);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.QUORUM_LOWERED)).isOne();
  }

  @Test
  void countsAloneAfterItsOwnRestart() {
    fixture.corruptInput("worker-0");
    fixture.runSeconds(1);

    crashPeers();
    fixture.restartProcesses(List.of("worker-0"));
    fixture.runSeconds((int) SimulatedCluster.MANAGER_SETTINGS.repairDelay().toSeconds() - 1);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.QUORUM_LOWERED)).isZero();

    assertSurvivorCountsAlone();
  }

  private void crashPeers() {
    assertThat(fixture.simulation.getPathCount(RecoveryPath.DIVERGED)).isPositive();
    List.of("worker-1", "worker-2").forEach(name -> fixture.simulation.getNode(name).crash());
  }

  private void assertQuorumIsKept() {
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.QUORUM_LOWERED)).isZero();
    List.of("worker-1", "worker-2").forEach(name -> fixture.simulation.getNode(name).start());
    fixture.runSeconds(10);
    testbed.checkHistory();
  }

  private void assertSurvivorCountsAlone() {
    fixture.runSeconds(5);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(1);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.QUORUM_LOWERED)).isOne();
    testbed.checkHistory();
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }
}
