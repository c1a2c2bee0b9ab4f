package io.bumpless.gateway.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.model.Timing;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The deadline rises from 100 ms to 2 s, and then replies to the client are delayed by 300 ms. */
class DeadlineChangeTest {
  private final DeliveryFixture fixture = new DeliveryFixture(1);

  @Test
  void resultsAreOnTimeIfTheClientKnowsTheLongerDeadline() {
    checkResultsWithDelayedReplies(5);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 89: a client applies the previous deadline until a reply has the new one",
      withExceptions = AssertionError.class)
  void resultsAreOnTimeIfTheClientMissesTheFirstReplyWithTheLongerDeadline() {
    checkResultsWithDelayedReplies(0);
  }

  private void checkResultsWithDelayedReplies(int ticksAfterActivation) {
    fixture.runForSeconds(1);
    long delayStartTick =
        fixture.addRevision(new Timing(20, 2_000_000, 40_000), Map.of("a", 0, "b", 1))
            + ticksAfterActivation;
    long delayStartUs = DeliveryFixture.TIMING.getStartUs(delayStartTick);
    fixture.simulation.runUntil(
        () -> fixture.simulation.getUnixUs() >= delayStartUs, Duration.ofSeconds(2));
    fixture
        .simulation
        .getNetwork()
        .setLinkDelaysNs((_, receiver) -> receiver.equals("client") ? 300_000_000 : 0);
    fixture.runForSeconds(3);

    assertThat(fixture.drainResults())
        .extracting(CycleResult::status)
        .containsOnly(CycleStatus.ON_TIME);
  }
}
