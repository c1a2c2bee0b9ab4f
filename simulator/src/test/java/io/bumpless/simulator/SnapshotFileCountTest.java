package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Small snapshots share files, because each file costs an fsync. */
class SnapshotFileCountTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 2);
  private final SubstationFeed feed =
      new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
  private final SimulatedOperator operator =
      new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));

  @Test
  void archiveSharesFilesFromWhichTheOnlyHostRecovers() {
    applyOnOneWorker(new RegionalNetwork(1, 10, 0));

    // A file for each of the 61 components would take 122 syncs.
    assertThat(countSyncsOfTwoCuts("worker-1")).isBetween(1L, 30L);

    SimulatedNode host = simulation.getNode("worker-0");
    host.crash();
    host.setStorage(new MemoryStorage());
    host.start();
    simulation.runFor(Duration.ofSeconds(10));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(3));
    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(feed.getResults().values())
        .filteredOn(result -> result.tick() > recoveredTick)
        .isNotEmpty()
        .noneMatch(SubstationFeed::isMissed);
  }

  @Test
  void hostOfManyRegionsSharesFilesBetweenThem() {
    applyOnOneWorker(new RegionalNetwork(100, 1, 0));

    assertThat(countSyncsOfTwoCuts("worker-0")).isBetween(1L, 50L);
  }

  @Test
  void partsOfAnImportShareOneFileOnEachHolder() {
    SavedStateFixture fixture = new SavedStateFixture(1, 2);
    byte[] snapshots = new byte[100];
    CRC32C checksum = new CRC32C();
    checksum.update(snapshots);
    List<StateImport.Part> parts =
        IntStream.range(0, snapshots.length)
            .mapToObj(index -> new StateImport.Part("part-" + index, 1))
            .toList();

    fixture.callStateService(
        service ->
            service.startImport(
                "operator", new StateImport(1, snapshots.length, checksum.getValue(), parts)));
    fixture.callStateService(service -> service.writeImport(1, 0, snapshots));
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(fixture.getNodes(NodeRole.WORKER))
        .allSatisfy(worker -> assertThat(worker.getStorage().list("checkpoint-")).hasSize(1));
  }

  private void applyOnOneWorker(RegionalNetwork network) {
    operator.applyNetwork(
        network.createNetwork(definition -> new ComponentSpec(definition, 1, List.of("worker-0"))));
  }

  private long countSyncsOfTwoCuts(String worker) {
    MemoryStorage storage = simulation.getNode(worker).getStorage();
    long initialSyncCount = storage.getSyncCount();
    simulation.runFor(Duration.ofSeconds(20));
    return storage.getSyncCount() - initialSyncCount;
  }
}
