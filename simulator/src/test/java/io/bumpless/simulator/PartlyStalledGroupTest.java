package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartlyStalledGroupTest {
  private final FaultFixture fixture = new FaultFixture(1, 6);

  @Test
  void refusesOnlyTheStalledSubstationAndKeepsTheOtherOnTime() {
    fixture.applyNetwork(
        new Network(
            NetworkGenerator.TIMING,
            List.of(
                new SubstationSpec("a", "a-relay", "group"),
                new SubstationSpec("b", "b-relay", "group")),
            List.of(
                Probes.createProbe("a-relay", 1, "a", 0, 1, 2),
                Probes.createProbe("b-relay", 1, "b", 3, 4, 5))));
    fixture.runSeconds(2);
    long pauseTick = fixture.testbed.getCurrentTick();
    setWorkersPaused(true);
    fixture.runSeconds(120);
    long resumeTick = fixture.testbed.getCurrentTick();
    setWorkersPaused(false);
    fixture.runSeconds(5);
    long recoveredTick = fixture.testbed.getCurrentTick();
    fixture.runSeconds(5);

    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(
        result -> result.tick() >= (result.substation().equals("a") ? pauseTick : recoveredTick));
    long acceptedCount =
        fixture.testbed.feed.getResults().values().stream()
            .filter(result -> result.substation().equals("b"))
            .filter(result -> result.tick() > pauseTick && result.tick() < resumeTick)
            .filter(result -> result.input() == InputAnswer.ACCEPTED)
            .count();
    assertThat(acceptedCount).as("accepted inputs of b during the pause").isBetween(1L, 1_050L);
  }

  private void setWorkersPaused(boolean isPaused) {
    IntStream.of(3, 4, 5)
        .forEach(index -> fixture.simulation.getNode("worker-" + index).setPaused(isPaused));
  }
}
