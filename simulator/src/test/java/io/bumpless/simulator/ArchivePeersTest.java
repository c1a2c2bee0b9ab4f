package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.TransferMessage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The count of a worker's connections must not grow with the cluster. */
class ArchivePeersTest {
  private final FaultFixture fixture = new FaultFixture(1, 5);

  /** Each pair of workers of which the first has listed the archive of the second. */
  private final Set<String> listings = new TreeSet<>();

  ArchivePeersTest() {
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (message instanceof TransferMessage.ListArchive && !sender.equals(receiver)) {
                listings.add(sender + ">" + receiver);
              }
              return true;
            });
    fixture.runSeconds(5);
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(
                Probes.createProbe("a-relay", 1, "a").definition(),
                2,
                List.of("worker-0", "worker-1"))));
  }

  @Test
  void newClusterListsOnlyTheArchivesOfSharedComponents() {
    fixture.testbed.waitUntilHealthy();
    assertThat(listings).isEmpty();

    fixture.runSeconds(310);

    assertThat(listings).containsExactly("worker-0>worker-1", "worker-1>worker-0");
  }

  @Test
  void newDiskListsEveryArchive() {
    fixture.replaceDisk("worker-4");
    fixture.runSeconds(10);

    assertThat(listings)
        .containsExactly(
            "worker-4>worker-0", "worker-4>worker-1", "worker-4>worker-2", "worker-4>worker-3");
  }
}
