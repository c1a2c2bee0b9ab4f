package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.ManagerSettings;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A failed component's delivered outputs stay final, although they exceed what a worker retains.
 */
class LargeOutputTest {
  private static final List<String> HOSTS = List.of("worker-0", "worker-1", "worker-2");
  private static final int OUTPUT_BYTES = 96 << 10;

  /** The defect starts 7 s after a snapshot, and so before the next. */
  private static final int DEFECT_DELAY_TICKS = 140;

  private final FaultFixture fixture =
      new FaultFixture(1, SimulatedCluster.createTopology(3, 5, 3, 0), ManagerSettings.DEFAULT);
  private final Testbed testbed = fixture.testbed;

  @Test
  void consumersOfDivergingSourcesKeepTheDeliveredTicks() {
    checkDivergence(3, List.of());
  }

  @Test
  void statusesAndAssignmentsStaySmall() {
    IntSummaryStatistics sizes = fixture.measureControlMessages();

    checkDivergence(1, List.of());

    assertThat(sizes.getMax()).isLessThan(OUTPUT_BYTES);
  }

  @Test
  void hostsThatRestartAfterTheResolutionKeepTheDeliveredTicks() {
    checkDivergence(1, HOSTS);
  }

  @Test
  void consumerOfALostStateKeepsTheDeliveredTicksThroughAReplay() {

    List<String> sourceHosts = List.of("worker-3", "worker-4");
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(1, sourceHosts, 1, Defect.NONE, 0));
    fixture.waitForCutAfter(0);
    long lossTick = fixture.fetchCutTick() + DEFECT_DELAY_TICKS;
    fixture.runUntilJustBefore(lossTick);
    sourceHosts.forEach(fixture::replaceDisk);
    waitForFailure();

    fixture.restartNodes(HOSTS.subList(0, 2));
    fixture.runSeconds(2);
    fixture.applyNetwork(createNetwork(1, sourceHosts, 2, Defect.NONE, 0));
    fixture.runSeconds(1);

    HistoryChecker checker = new HistoryChecker(testbed);
    checker.expectReset("source-0", fixture.activations.getLast().status().activationTick());
    expectNetwork(0, createNetwork(1, sourceHosts, 1, Defect.THROW, lossTick));
    checker.checkHistory(fixture.activations);
  }

  /** The {@code restartedWorkers} restart once a resolution has failed the sources. */
  private void checkDivergence(int sourceCount, List<String> restartedWorkers) {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(sourceCount, HOSTS, 1, Defect.NONE, 0));
    fixture.waitForCutAfter(0);
    long defectTick = fixture.fetchCutTick() + DEFECT_DELAY_TICKS;
    assertThat(defectTick - testbed.getCurrentTick()).isGreaterThan(40);
    fixture.applyNetwork(createNetwork(sourceCount, HOSTS, 2, Defect.DIVERGE_IN_FIELD, defectTick));
    waitForFailure();
    fixture.restartNodes(restartedWorkers);
    fixture.runSeconds(3);

    fixture.applyNetwork(createNetwork(sourceCount, HOSTS, 3, Defect.NONE, 0));
    fixture.waitForCutAfter(testbed.getCurrentTick());

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  private void expectNetwork(int index, Network network) {
    fixture.activations.set(
        index, new Activation(network, fixture.activations.get(index).status()));
  }

  private void waitForFailure() {
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  private static Network createNetwork(
      int sourceCount, List<String> sourceHosts, int version, Defect defect, long defectTick) {
    List<ComponentSpec> components = new ArrayList<>();
    for (int index = 0; index < sourceCount; index++) {
      String substation = Character.toString('a' + index);
      ComponentDefinition source =
          Probes.createProbe("source-" + index, version, substation).definition();
      components.add(
          new ComponentSpec(
              DefectiveArtifact.createDefinition(source, version, defect, defectTick, OUTPUT_BYTES),
              sourceHosts.size(),
              sourceHosts));
      components.add(Probes.createProbe(substation + "-relay", 1, source.name(), 0, 1, 2));
    }
    return Probes.createNetwork(components.toArray(ComponentSpec[]::new));
  }
}
