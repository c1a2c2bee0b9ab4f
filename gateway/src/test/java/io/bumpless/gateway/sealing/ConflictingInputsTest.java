package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** One session sends different inputs for one substation and tick to different members. */
@ParameterizedClass
@CsvSource({"0,0", "0,1", "0,2", "1,0", "1,1", "1,2", "2,0", "2,1", "2,2"})
class ConflictingInputsTest {
  private final SealingCluster cluster = new SealingCluster(1, 3, 1);
  private final SimulatedNode faultyMember;
  private final long tick;

  /** Changes the last byte of one payload of {@link #tick}, in one member's copy only. */
  ConflictingInputsTest(int receiverIndex, int faultyIndex) {
    faultyMember = cluster.gateways.get(faultyIndex);
    // Members vote in the first round from one window after their start.
    cluster.runForMs(3020);
    tick = cluster.getTick() + 1;
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (message instanceof SubstationRequest.Inputs inputs
                  && receiver.equals(cluster.gateways.get(receiverIndex).getName())
                  && cluster.getTick() == tick) {
                inputs.batch()[inputs.batch().length - 1] = 1;
              }
              return true;
            });
  }

  @Test
  void sealsConflictingInputsWithoutFaults() {
    assertSealingContinues();
  }

  @Test
  void sealsConflictingInputsWhileAMemberIsDown() {
    faultyMember.crash();
    assertSealingContinues();
  }

  @Test
  void keepsTheDecisionOnConflictingInputsAfterARestart() {
    crashMemberAfterItsDecision();
    assertDecisionSurvivesRestart();
  }

  @Test
  void keepsTheDecisionOnConflictingInputsAfterADiskLoss() {
    crashMemberAfterItsDecision();
    faultyMember.setStorage(new MemoryStorage());
    assertDecisionSurvivesRestart();
  }

  /** The member receives its peers' votes and releases {@link #tick}. Its own vote is lost. */
  private void crashMemberAfterItsDecision() {
    Runnable heal =
        cluster
            .simulation
            .getNetwork()
            .addFilter((sender, _, _) -> !sender.equals(faultyMember.getName()));
    GroupSealer sealer = cluster.getRole(faultyMember).getSealer();
    assertThat(
            cluster.simulation.runUntil(
                () -> sealer.getReleasedEndTick(0) > tick, Duration.ofSeconds(1)))
        .as("the member has released tick=%d", tick)
        .isTrue();
    assertThat(cluster.history.getReleases(0)).containsKey(tick);
    faultyMember.crash();
    heal.run();
  }

  private void assertSealingContinues() {
    cluster.runForMs(10_000);
    assertThat(cluster.history.getReleases(0).lastKey())
        .as("the last released tick, 10 s after tick=%d", tick)
        .isGreaterThanOrEqualTo(cluster.getTick() - 1);
  }

  /** {@link SealHistory} throws if any member releases a payload other than the first one. */
  private void assertDecisionSurvivesRestart() {
    faultyMember.start();
    cluster.waitUntilRecovered();
  }
}
