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
    startGroup();
    long pauseTick = fixture.testbed.getCurrentTick();
    setWorkersPaused(true);
    fixture.runSeconds(120);
    assertThat(fixture.testbed.fetchStatus().problems())
        .anyMatch(problem -> problem.description().contains("only some of its commands on time"));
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

  @Test
  void acceptsAnOnTimeSubstationAgainAfterItWasSilent() {
    startGroup();
    setWorkersPaused(true);
    fixture.testbed.feed.setSubstations(List.of("b"));
    fixture.runSeconds(3);
    fixture.testbed.feed.setSubstations(List.of("a", "b"));
    long resumeTick = fixture.testbed.getCurrentTick() + 1;
    fixture.runSeconds(3);
    setWorkersPaused(false);
    fixture.runSeconds(5);

    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(
        result -> result.substation().equals("a") && result.tick() >= resumeTick);
  }

  @Test
  void aChangeDuringTheStallKeepsTheOtherSubstationOnTime() {
    startGroup();
    long stallTick = fixture.testbed.getCurrentTick();
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !(sender.matches("worker-[345]") && receiver.startsWith("gateway")));
    fixture.runSeconds(2);
    applyVersion(2);
    fixture.runSeconds(2);
    heal.run();
    fixture.runSeconds(5);

    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(
        result -> result.substation().equals("a") && result.tick() >= stallTick);
  }

  private void startGroup() {
    applyVersion(1);
    fixture.runSeconds(2);
  }

  private void applyVersion(int version) {
    fixture.applyNetwork(
        new Network(
            NetworkGenerator.TIMING,
            List.of(
                new SubstationSpec("a", "a-relay", "group"),
                new SubstationSpec("b", "b-relay", "group")),
            List.of(
                Probes.createProbe("a-relay", version, "a", 0, 1, 2),
                Probes.createProbe("b-relay", 1, "b", 3, 4, 5))));
  }

  private void setWorkersPaused(boolean isPaused) {
    IntStream.of(3, 4, 5)
        .forEach(index -> fixture.simulation.getNode("worker-" + index).setPaused(isPaused));
  }
}
