package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArchivedSnapshotTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @Test
  @ExpectedToFail("Bug 189: a worker with an empty disk copies no archived snapshots")
  void survivesReimagingEveryWorkerInTurn() throws IOException {
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.waitForCutAfter(0);
    List<String> workers = testbed.getNames(NodeRole.WORKER);
    for (String worker : workers) {
      waitUntilSafeToStop(worker);
      archiveSnapshots(fixture.simulation.getNode(worker));
    }

    for (String worker : workers) {
      waitUntilSafeToStop(worker);
      fixture.replaceDisk(worker);
    }

    assertThat(workers)
        .flatMap(worker -> fixture.simulation.getNode(worker).getStorage().list("archived-"))
        .isNotEmpty();
  }

  private void waitUntilSafeToStop(String worker) {
    fixture.runSeconds(2);
    testbed.waitUntil(() -> testbed.isSafeToStop(worker), () -> worker + " is not safe to stop");
  }

  /** The worker would do so itself only after 85 minutes. */
  private static void archiveSnapshots(SimulatedNode worker) throws IOException {
    worker.crash();
    for (String name : worker.getStorage().list("checkpoint-")) {
      worker.getStorage().rename(name, "archived-" + name);
    }
    worker.start();
  }
}
