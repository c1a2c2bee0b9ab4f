package io.bumpless.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.NetworkHistory;
import org.junit.jupiter.api.Test;

class NetworkHistoryTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void keepsAVersionThatActivatedAfterOneThatIsLoggedLater() {
    cluster.gateways.forEach(gateway -> gateway.activates = false);
    long firstEpoch = commitUpgrade("filter-0");
    long secondEpoch = commitUpgrade("filter-1");
    cluster.runSeconds(1);
    long tick = cluster.getTick();

    cluster.decisions.put(secondEpoch, new Epoch(secondEpoch, tick));
    cluster.awaitState("filter-1", ChangeState.APPLIED);
    cluster.decisions.put(firstEpoch, new Epoch(firstEpoch, tick - 3));
    cluster.awaitState("filter-0", ChangeState.APPLIED);

    assertThat(cluster.log.readState().history().selectTicks(tick, tick).components())
        .extracting(NetworkHistory.ComponentVersion::changeId)
        .hasSize(4)
        .contains("filter-0", "filter-1");
  }

  @Test
  void aStoredHistoryGetsBackItsRunningVersions() {
    ClusterState.Snapshot intact = cluster.log.readState();
    ClusterState.Snapshot damaged =
        new ClusterState.Snapshot(
            intact.desired(),
            intact.changes(),
            intact.artifacts(),
            intact.heldRehearsals(),
            intact.administration(),
            intact
                .history()
                .selectVersions(
                    version -> !version.definition().name().equals("filter-1"), _ -> false),
            intact.rollouts(),
            intact.entryParts(),
            intact.deletedImportIds(),
            intact.maintenanceVersion(),
            intact.planningVersion(),
            intact.signals());

    NetworkHistory restored = new ClusterState(damaged).getHistory();

    assertThat(restored.groups()).isEqualTo(intact.history().groups());
    assertThat(restored.components())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
            "changeId", "startsFromInitialState")
        .containsExactlyInAnyOrderElementsOf(intact.history().components());
  }

  private long commitUpgrade(String name) {
    cluster.submitNextEdit(name, false, network -> network.getComponent(name).version = "2");
    cluster.awaitState(name, ChangeState.COMMITTED);
    return requireNonNull(cluster.log.readState().desired().findTransition(name)).epoch();
  }
}
