package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Workers with little spare time get a backlog that is too short for any input to be refused. The
 * simulator charges CPU time only for steps, so a late tick costs no more here than an on-time one.
 */
class LatenessAfterFaultTest {
  private static final double UTILIZATION = 0.99;
  private static final long WCET_US = 1_000;

  @Test
  void isOnTimeWithoutAPause() {
    checkDeadlinesAfterPause(Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 11: a group that is less than a second behind sheds no load, and stays late",
      withExceptions = AssertionError.class)
  void isOnTimeAMinuteAfterAShortPause() {
    checkDeadlinesAfterPause(Duration.ofMillis(850));
  }

  private static void checkDeadlinesAfterPause(Duration pause) {
    FaultFixture fixture = new FaultFixture(1, 3);
    // With two inputs, it also steps in the ticks in which the feed drops one.
    var relay =
        new ComponentDefinition(
            "relay",
            "probe",
            null,
            "1",
            List.of("a", "b"),
            List.of(),
            WCET_US,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    fixture.applyNetwork(
        new Network(
            NetworkGenerator.TIMING,
            List.of(
                new SubstationSpec("a", "relay", "group"),
                new SubstationSpec("b", "relay", "group")),
            List.of(new ComponentSpec(relay, 3, List.of()))));
    List<SimulatedNode> workers =
        IntStream.range(0, 3)
            .mapToObj(index -> fixture.simulation.getNode("worker-" + index))
            .toList();
    double stepTimeUs = UTILIZATION * 1e6 / NetworkGenerator.TIMING.rateHz();
    workers.forEach(worker -> worker.setStepTimeFactor(stepTimeUs / WCET_US));
    fixture.runSeconds(5);
    workers.forEach(worker -> worker.setPaused(true));
    fixture.simulation.runFor(pause);
    workers.forEach(worker -> worker.setPaused(false));
    fixture.runSeconds(60);
    long recoveredTick = fixture.testbed.getCurrentTick();
    fixture.runSeconds(5);

    fixture.testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }
}
