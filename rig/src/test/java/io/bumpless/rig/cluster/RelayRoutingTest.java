package io.bumpless.rig.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Topology;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.rig.relay.Relay;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.FaultEffect;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.Trigger;
import io.bumpless.rig.scenario.Zones;
import io.bumpless.rig.verify.SampleRun;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 99 nodes in three zones, of which worker i is in zone i modulo 3. */
class RelayRoutingTest {
  private static final ClusterSize SIZE = new ClusterSize(3, 9, 87);
  private static final Zones ZONES =
      new Zones(
          List.of("a", "b", "c"),
          List.of(
              new Topology.Link("a", "b", 5000),
              new Topology.Link("a", "c", 7000),
              new Topology.Link("b", "c", 10_000)));

  private final Map<String, String> relayHostsByClient = new HashMap<>();

  @Test
  void nodesOfOneZoneShareTheirListeners() throws IOException {
    assertThat(countListeners()).isLessThan(3 * SIZE.getNames().size());
    assertThat(relayHostsByClient.get("worker-0"))
        .isEqualTo(relayHostsByClient.get("worker-3"))
        .isNotEqualTo(relayHostsByClient.get("worker-1"));
  }

  @Test
  void nodesThatAFaultTellsApartHaveTheirOwnListeners() throws IOException {
    int listenerCount =
        countListeners(
            new Action.Fault(
                new FaultEffect.Partition(false),
                List.of("worker-0", "worker-3"),
                OptionalLong.empty()),
            new Action.Fault(
                new FaultEffect.SlowLink(1000, 10),
                List.of("worker-6", "worker-9"),
                OptionalLong.empty()));

    assertThat(listenerCount).isLessThan(6 * SIZE.getNames().size());
    assertThat(relayHostsByClient.get("worker-0")).isEqualTo(relayHostsByClient.get("worker-3"));
    assertThat(
            Stream.of("worker-0", "worker-6", "worker-9", "worker-12").map(relayHostsByClient::get))
        .doesNotHaveDuplicates();
  }

  private int countListeners(Action.Fault... faults) throws IOException {
    Scenario sample = SampleRun.SCENARIO;
    List<Scenario.Event> events =
        Stream.of(faults).map(fault -> new Scenario.Event(new Trigger.AtTime(0), fault)).toList();
    Scenario scenario =
        new Scenario(
            SIZE, ZONES, sample.initial(), 1, 0, 0, 0, sample.defaultFeed(), Map.of(), events);
    LoopbackAddresses addresses = new LoopbackAddresses();
    Cluster cluster = ZONES.applyTo(LocalCluster.createLayout(SIZE, addresses));
    try (Relay relay = new Relay()) {
      RelayRouting routing = new RelayRouting(scenario, cluster, addresses, relay);
      for (Member node : cluster.members()) {
        routing.routeNode(node).stream()
            .filter(line -> line.endsWith(" worker-2"))
            .forEach(line -> relayHostsByClient.put(node.name(), line));
      }
      return routing.countListeners();
    }
  }
}
