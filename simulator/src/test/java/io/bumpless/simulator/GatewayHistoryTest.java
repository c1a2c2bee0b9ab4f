package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways keep their history when disks are replaced, and store an outage as ranges. */
@Tag("slow")
class GatewayHistoryTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
  private final List<String> gateways = cluster.getTopology().getNames(NodeRole.GATEWAY);
  private final SubstationFeed feed = new SubstationFeed(simulation, gateways);
  private final SimulatedOperator operator =
      new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
  private final Map<String, GatewayReport.Status> statuses = new HashMap<>();
  private final List<SubstationReply.StoredHistory> pages = new ArrayList<>();

  @BeforeEach
  void startNetwork() {
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (message instanceof GatewayReport.Status status) {
                statuses.put(sender, status);
              }
              return true;
            });
    operator.applyNetwork(
        new RegionalNetwork(2, 1, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 3, List.of())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gateway-1", "gateway-2"})
  void keepsResultsAndInputsWhenEachDiskIsReplacedAfterTheLastHasRecovered(String corruptGateway)
      throws IOException {
    simulation.runFor(Duration.ofSeconds(1));
    long firstTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(60));
    SubstationReply.StoredHistory expected = readHistory(gateways.getFirst(), firstTick);
    assertThat(expected.records())
        .hasSize(SubstationRequest.MAX_TICKS_PER_READ)
        .anyMatch(stored -> stored.payloads().length > 0);
    if (gateways.contains(corruptGateway)) {
      corruptInputHistory(simulation.getNode(corruptGateway).getStorage());
    }

    for (String gateway : gateways) {
      simulation.getNode(gateway).crash();
      simulation.getNode(gateway).setStorage(new MemoryStorage());
      statuses.remove(gateway);
      simulation.getNode(gateway).start();
      assertThat(simulation.runUntil(() -> isRecovered(gateway), Duration.ofSeconds(10))).isTrue();
    }
    gateways.forEach(gateway -> simulation.getNode(gateway).crash());

    for (String gateway : gateways) {
      simulation.getNode(gateway).start();
      SubstationReply.StoredHistory actual = readHistory(gateway, firstTick);
      assertThat(encodeRecords(actual)).containsExactlyElementsOf(encodeRecords(expected));
      assertThat(listResults(actual)).containsExactlyElementsOf(listResults(expected));
      simulation.getNode(gateway).crash();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 86_400})
  void recoveryFromATotalOutageDoesNotGrowWithItsLength(int outageSeconds) {
    simulation.runFor(Duration.ofSeconds(8));
    List<String> substations =
        feed.getResults().keySet().stream()
            .map(SubstationFeed.CycleId::substation)
            .distinct()
            .toList();
    feed.drainCycles();

    cluster.getTopology().nodes().forEach(node -> simulation.getNode(node.name()).crash());
    long outageTick = feed.getLastTick() + 1000;
    simulation.runFor(Duration.ofSeconds(outageSeconds));

    feed.setSubstations(substations);
    cluster.getTopology().nodes().forEach(node -> simulation.getNode(node.name()).start());
    simulation.runFor(Duration.ofSeconds(5));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(3));
    feed.drainCycles();

    assertThat(feed.getResults().values())
        .filteredOn(result -> result.tick() > recoveredTick)
        .isNotEmpty()
        .noneMatch(SubstationFeed::isMissed);
    assertThat(statuses.values())
        .allMatch(status -> status.retainedBytes() + status.history().sizeBytes() < 600_000);
    SubstationReply.StoredHistory page = readHistory(gateways.getFirst(), outageTick);
    assertThat(page.records())
        .hasSize(SubstationRequest.MAX_TICKS_PER_READ)
        .allMatch(stored -> stored.streamIds().length == 0);
    assertThat(listResults(page)).hasSameSizeAs(page.records());
  }

  private static List<byte[]> encodeRecords(SubstationReply.StoredHistory page) {
    return page.records().stream()
        .map(Codec.of(SubstationReply.StoredRecord.class)::encode)
        .toList();
  }

  private static List<byte[]> listResults(SubstationReply.StoredHistory page) {
    return page.results().stream().flatMap(block -> block.ticks().stream()).toList();
  }

  private static void corruptInputHistory(Storage storage) throws IOException {
    assertThat(storage.list("inputs-")).isNotEmpty();
    for (String name : storage.list("inputs-")) {
      try (StorageFile file = storage.open(name, Storage.AccessPattern.RANDOM)) {
        file.write(100, ByteBuffer.allocate(Long.BYTES).putLong(0, -1));
      }
    }
  }

  private boolean isRecovered(String gateway) {
    GatewayReport.Status status = statuses.get(gateway);
    return status != null
        && !status.groups().isEmpty()
        && status.missingHistoryTickCount() == 0
        && status.groups().stream().allMatch(GatewayReport.GroupStatus::isVoter);
  }

  private SubstationReply.StoredHistory readHistory(String gateway, long firstTick) {
    int groupId = requireNonNull(statuses.get(gateway)).groups().getFirst().groupId();
    var request =
        new SubstationRequest.RetrieveHistory(
            groupId, firstTick, firstTick + SubstationRequest.MAX_TICKS_PER_READ);
    int pageCount = pages.size();
    simulation
        .addNode(
            "reader-" + pageCount,
            environment ->
                new Role() {
                  @Override
                  public void start() {
                    environment.transport().send(gateway, Transport.TrafficClass.BULK, request);
                  }

                  @Override
                  public void handleMessage(String sender, Message message) {
                    pages.add((SubstationReply.StoredHistory) message);
                  }

                  @Override
                  public boolean finishTurn() {
                    return false;
                  }
                })
        .start();
    assertThat(simulation.runUntil(() -> pages.size() > pageCount, Duration.ofSeconds(5))).isTrue();
    return pages.getLast();
  }
}
