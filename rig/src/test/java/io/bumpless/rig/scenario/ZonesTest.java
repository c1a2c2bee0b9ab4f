package io.bumpless.rig.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Topology;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZonesTest {
  @Test
  void assignsEachRoleRoundRobinAndDelaysBothDirections() throws IOException {
    Zones zones =
        new Zones(List.of("north", "south"), List.of(new Topology.Link("north", "south", 5000)));

    Cluster cluster =
        zones.applyTo(LocalCluster.createLayout(new ClusterSize(1, 2, 3), new LoopbackAddresses()));

    assertThat(cluster.members())
        .extracting(Member::zone)
        .containsExactly("north", "north", "south", "north", "south", "north");
    assertThat(cluster.links()).isEqualTo(zones.links());
    assertThat(cluster.members())
        .extracting(node -> zones.getDelayUs(node, cluster.getMember("worker-1")))
        .containsExactly(5000L, 5000L, 0L, 5000L, 0L, 5000L);
    assertThat(zones.getDelayUs(cluster.getMember("worker-1"), cluster.getMember("worker-0")))
        .isEqualTo(5000);
  }
}
