package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One session sends different inputs for one substation and tick to different members. */
class ConflictingInputsTest {
  private final SealingCluster cluster = new SealingCluster(1, 3, 1);
  private final List<String> members = cluster.manager.getGroups().getFirst().gateways();
  private final SimulatedNode lastMember = cluster.simulation.getNode(members.getLast());

  private long tick;

  /** After 3 s the configuration names the session, so its inputs make a record complete. */
  @BeforeEach
  void runUntilSessionIsExpected() {
    cluster.runForMs(3020);
    tick = cluster.getTick() + 1;
  }

  @Test
  void sealsConflictingInputsWithoutFaults() {
    sendConflictingInputToFirstMember();
    assertSealingContinues();
  }

  @Test
  void sealsEqualInputsWhileAMemberIsDown() {
    lastMember.crash();
    assertSealingContinues();
  }

  @Test
  @ExpectedToFail("Bug 310: two different votes of the first round wait for the third member")
  void sealsConflictingInputsWhileAMemberIsDown() {
    sendConflictingInputToFirstMember();
    lastMember.crash();
    assertSealingContinues();
  }

  @Test
  void keepsTheDecisionOnEqualInputsAfterADiskLoss() {
    crashLastMemberAfterItsDecision();
    lastMember.setStorage(new MemoryStorage());
    assertDecisionSurvivesRestart();
  }

  @Test
  void keepsTheDecisionOnConflictingInputsAfterARestart() {
    sendConflictingInputToFirstMember();
    crashLastMemberAfterItsDecision();
    assertDecisionSurvivesRestart();
  }

  @Test
  @ExpectedToFail("Bug 310: recovery cannot tell which of two different votes was decided")
  void keepsTheDecisionOnConflictingInputsAfterADiskLoss() {
    sendConflictingInputToFirstMember();
    crashLastMemberAfterItsDecision();
    lastMember.setStorage(new MemoryStorage());
    assertDecisionSurvivesRestart();
  }

  /** Changes the last byte of one payload of {@link #tick}, in the first member's copy only. */
  private void sendConflictingInputToFirstMember() {
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (message instanceof SubstationRequest.Inputs inputs
                  && receiver.equals(members.getFirst())
                  && cluster.getTick() == tick) {
                inputs.batch()[inputs.batch().length - 1] = 1;
              }
              return true;
            });
  }

  /** The last member receives its peers' votes and releases {@link #tick}. Its own vote is lost. */
  private void crashLastMemberAfterItsDecision() {
    Runnable heal =
        cluster
            .simulation
            .getNetwork()
            .addFilter((sender, _, _) -> !sender.equals(lastMember.getName()));
    GroupSealer sealer = cluster.getRole(lastMember).getSealer();
    assertThat(
            cluster.simulation.runUntil(
                () -> sealer.getReleasedEndTick(0) > tick, Duration.ofSeconds(1)))
        .as("the last member has released tick=%d", tick)
        .isTrue();
    assertThat(cluster.history.getReleases(0)).containsKey(tick);
    lastMember.crash();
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
    lastMember.start();
    cluster.waitUntilRecovered();
  }
}
