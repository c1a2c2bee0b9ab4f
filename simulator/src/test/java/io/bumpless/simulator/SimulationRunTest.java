package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationRunTest {

  static LongStream listSeeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest(name = "scripts/simulate {0}")
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) {
    // The overload scenario applies only its initial network.
    int minChangeCount = Scenario.selectBySeed(seed) == Scenario.OVERLOAD ? 1 : 2;
    assertThat(SimulationRun.runSeed(seed).counters().get("change APPLIED"))
        .isGreaterThanOrEqualTo(minChangeCount);
  }

  @Test
  void seedReplaysExactly() {
    assertThat(SimulationRun.runSeed(4)).isEqualTo(SimulationRun.runSeed(4));
  }

  /** In this run, a wave leaves its group without commands, although every tick is computed. */
  @Test
  void rolloutEndsInARegionWithoutCommands() {
    assertThat(SimulationRun.runSeed(31921).counters()).containsKey("rollout COMPLETED");
  }

  /** In this run, a change adds a consumer while another group's offer of a value is retried. */
  @Test
  void newConsumerGetsAValueThatWasPendingAtItsActivation() {
    assertThat(SimulationRun.runSeed(701008).counters().get("change APPLIED")).isGreaterThan(1);
  }

  /** In this run, a correct component cannot recompute, because its fragment reads the defect. */
  @Test
  void disputeEndsWithoutTheVoteOfABlockedComponent() {
    assertThat(SimulationRun.runSeed(6007105).counters().get("change APPLIED")).isGreaterThan(1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 566: the first input after a substation has attached is refused",
      withExceptions = AssertionError.class)
  void firstInputOfAnAttachedSubstationIsAccepted() {
    assertThat(SimulationRun.runSeed(6016192).counters().get("change APPLIED")).isGreaterThan(1);
  }

  /** In this run, a change puts a live replica in one fragment with one that repair is adding. */
  @Test
  void activationWaitsForNoLaggingReplica() {
    assertThat(SimulationRun.runSeed(422012).counters().get("change APPLIED")).isGreaterThan(1);
  }
}
