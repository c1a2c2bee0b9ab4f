package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two nodes of one role fail, and the second never returns. No cycle may be missed. The managers'
 * disks are not simulated; {@code RatisLogTest} replaces those.
 */
class SuccessiveFailureTest {
  private static final int CHANGED_COMPONENT_COUNT = 50;

  @ParameterizedTest
  @CsvSource({"GATEWAY, EMPTY_DISK", "GATEWAY, OLD_DISK", "WORKER, EMPTY_DISK", "WORKER, OLD_DISK"})
  void recoveredNodeReplacesAPeerThatIsThenKilled(NodeRole role, Fault fault) {
    FaultFixture fixture = new FaultFixture(1, 3);
    Testbed testbed = fixture.testbed;
    testbed.operator.applyNetwork(createNetwork(1, 0));
    fixture.runSeconds(4);
    SimulatedNode recovered = fixture.simulation.getNode(testbed.getNames(role).get(0));
    SimulatedNode killed = fixture.simulation.getNode(testbed.getNames(role).get(1));
    MemoryStorage oldDisk =
        recovered.getStorage().copyAfterPowerLoss(fixture.simulation.splitRandom());
    testbed.operator.applyNetwork(createNetwork(1, 5));
    fixture.waitForCutAfter(testbed.getCurrentTick());

    recovered.crash();
    recovered.setStorage(fault == Fault.OLD_DISK ? oldDisk : new MemoryStorage());
    fixture.runSeconds(2);
    recovered.start();
    testbed.waitUntil(
        () -> testbed.isSafeToStop(killed.getName()), () -> "the node has not recovered");
    killed.crash();

    // A change and a cut each need the recovered node for their quorum.
    testbed.operator.applyNetwork(createNetwork(1, 10));
    fixture.waitForCutAfter(testbed.getCurrentTick());
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  /** Each leader dies when it first sends a message of {@code triggerType}. */
  @ParameterizedTest
  @ValueSource(classes = {AssignmentMessage.Update.class, GatewayCommand.Activate.class})
  void changeIsAppliedAlthoughTwoOfFiveManagersDieAsItsLeader(Class<?> triggerType) {
    List<Topology.Node> nodes =
        new ArrayList<>(SimulatedCluster.createTopology(3, 3, 3, 0).nodes());
    for (int index = 3; index < 5; index++) {
      nodes.add(new Topology.Node("manager-" + index, NodeRole.MANAGER, "zone-" + index, 0));
    }
    FaultFixture fixture =
        new FaultFixture(1, new Topology(nodes, List.of()), SimulatedCluster.MANAGER_SETTINGS);
    Testbed testbed = fixture.testbed;
    testbed.operator.applyNetwork(createNetwork(4, 0));
    // The assignments of the first cut are not to trigger a fault.
    fixture.waitForCutAfter(0);
    List<String> deadLeaders = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (triggerType.isInstance(message)
                  && deadLeaders.size() < 2
                  && !deadLeaders.contains(sender)) {
                deadLeaders.add(sender);
                fixture.simulation.schedule(0, fixture.simulation.getNode(sender)::crash);
                // Only the second leader's message arrives, and at one node.
                return deadLeaders.size() == 2;
              }
              return !deadLeaders.contains(sender);
            });

    testbed.operator.applyNetwork(createNetwork(4, CHANGED_COMPONENT_COUNT));
    assertThat(deadLeaders).hasSize(2);
    fixture.runSeconds(1);

    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  /** Each region has 13 components. */
  private static Network createNetwork(int regionCount, int upgradedCount) {
    return new RegionalNetwork(regionCount, 2, upgradedCount)
        .createNetwork(definition -> new ComponentSpec(definition, 3, List.of()));
  }
}
