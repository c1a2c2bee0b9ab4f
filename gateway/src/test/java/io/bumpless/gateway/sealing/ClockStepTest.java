package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GatewayCommand;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall clocks of a majority of gateways step, while a silent substation makes ticks expire. */
class ClockStepTest {
  private static final int SENT_MASK = InputFeed.ALL_PRESENT_MASK - 1;
  private static final long MAX_LATENCY_US = ScriptedManager.TIMING.inputWaitUs() + 8_000;

  private final SealingCluster cluster = new SealingCluster(1, 3, 2);
  private final List<SimulatedNode> majority = cluster.gateways.subList(0, 2);

  @ParameterizedTest
  @ValueSource(longs = {45_000, 95_000, 145_000, 20_000_000})
  void aForwardStepRefusesNoInput(long offsetUs) {
    cluster.feed.setSentMask(SENT_MASK);
    cluster.runForMs(200);
    long firstTick = cluster.getTick();

    setClockOffsetUs(offsetUs);
    cluster.runForMs(5_000);
    setClockOffsetUs(0);
    cluster.runForMs(1_000);

    cluster.assertReleasedSince(firstTick, SENT_MASK, MAX_LATENCY_US);
  }

  @ParameterizedTest
  @ValueSource(longs = {500_000, 3_600_000_000L})
  void aStartWithFastClocksSealsNoFutureTick(long offsetUs) {
    cluster.feed.setSentMask(SENT_MASK);
    setClockOffsetUs(offsetUs);
    for (SimulatedNode gateway : majority) {
      gateway.crash();
      gateway.start();
      cluster.runForMs(3_000);
    }
    setClockOffsetUs(0);

    assertOnTimeAfterMs(100, SENT_MASK);
  }

  @Test
  void aStartWithFastClocksAndSilentSubstationsSealsNoFutureTick() {
    cluster
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof GatewayCommand.Poll));
    cluster.feed.setSentMask(0);
    cluster.gateways.forEach(SimulatedNode::crash);
    cluster.gateways.forEach(gateway -> gateway.setClockOffsetUs(20_000_000));
    cluster.gateways.forEach(SimulatedNode::start);
    cluster.runForMs(6_000);
    cluster.gateways.forEach(gateway -> gateway.setClockOffsetUs(0));

    assertOnTimeAfterMs(1_000, SENT_MASK);
  }

  @Test
  void aForwardStepWithoutInputsCostsATenthOfItsDuration() {
    cluster.feed.setSentMask(0);
    setClockOffsetUs(20_000_000);
    cluster.runForMs(5_000);
    setClockOffsetUs(0);

    assertOnTimeAfterMs(600, SENT_MASK);
  }

  @Test
  void aCorrectionIsFollowedWithTheNextInput() {
    restartWithSlowClocks();
    setClockOffsetUs(0);

    assertOnTimeAfterMs(300, SENT_MASK);
  }

  @Test
  void aCorrectionIsFollowedGraduallyWithoutInputs() {
    restartWithSlowClocks();
    setClockOffsetUs(0);

    assertOnTimeAfterMs(22_000, 0);
  }

  private void restartWithSlowClocks() {
    cluster.feed.setSentMask(0);
    setClockOffsetUs(-2_000_000);
    for (SimulatedNode gateway : majority) {
      gateway.crash();
      gateway.start();
      cluster.runForMs(1_500);
    }
  }

  private void setClockOffsetUs(long offsetUs) {
    majority.forEach(gateway -> gateway.setClockOffsetUs(offsetUs));
  }

  private void assertOnTimeAfterMs(long delayMs, int sentMask) {
    cluster.feed.setSentMask(sentMask);
    cluster.runForMs(delayMs);
    long firstTick = cluster.getTick();
    cluster.runForMs(1_000);
    cluster.assertReleasedSince(firstTick, sentMask, MAX_LATENCY_US);
  }
}
