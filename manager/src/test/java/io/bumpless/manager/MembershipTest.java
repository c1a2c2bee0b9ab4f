package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @BeforeEach
  void addWorkerAndDrainOthers() {
    cluster.addWorker("added");
    for (String worker : List.of("worker-2", "worker-3", "worker-0")) {
      cluster.awaitResult(cluster.service.setDrained("administrator", worker, true));
    }
    cluster.workers.forEach(worker -> worker.clusterRevision = 1);
  }

  @Test
  void usesAnAddedWorkerOnlyOnceEveryNodeKnowsIt() {
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0")).doesNotContain("added");

    cluster.gateways.forEach(gateway -> gateway.clusterRevision = 1);
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-1", "added");
  }

  @Test
  void leaderWithAnOutdatedClusterFileMovesNothing() {
    cluster.gateways.forEach(gateway -> gateway.clusterRevision = 1);
    cluster.runSeconds(5);

    cluster.replaceLeader();
    cluster.awaitResult(cluster.service.setDrained("administrator", "worker-0", false));
    cluster.runSeconds(20);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-1", "added");

    cluster.updateTopology();
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-0", "worker-1");
  }
}
