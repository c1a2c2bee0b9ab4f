package io.bumpless.model.plan;

import static io.bumpless.model.Networks.GIB;
import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.pinComponent;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Networks;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final Topology TOPOLOGY = Networks.createTopology(6, 0);
  private static final Set<String> ALL_WORKERS = Set.copyOf(TOPOLOGY.getNames(NodeRole.WORKER));
  private static final ComponentSpec SMALL = createComponent("small", 5, 2, "sub");

  @Test
  void namedNodesWinOverCurrentHosts() {
    assertThat(
            chooseHosts(
                ALL_WORKERS, createRequest(pinComponent(SMALL, "w0", "w3"), "a", "w1", "w2")))
        .containsExactly(List.of("w0", "w3"));
  }

  @Test
  void repairReplacesOnlyTheLostHostAndAvoidsTheSurvivorsZone() {
    assertThat(chooseHosts(Set.of("w0", "w3", "w5"), createRequest(SMALL, "a", "w0", "w1")))
        .containsExactly(List.of("w0", "w5"));
  }

  @Test
  void replicaThatSharesAZoneMovesToAnUnusedZone() {
    assertThat(chooseHosts(Set.of("w0", "w3", "w5"), createRequest(SMALL, "a", "w0", "w3")))
        .containsExactly(List.of("w0", "w5"));
  }

  @Test
  void replicaThatSharesAZoneStaysIfTheUnusedZoneLacksMemory() {
    Placement.Request shared = new Placement.Request(SMALL, 2 * GIB, List.of("w0", "w3"), "a");
    Placement.Request other =
        new Placement.Request(createComponent("other", 5, 1, "sub"), 2 * GIB, List.of("w5"), "b");

    assertThat(chooseHosts(Set.of("w0", "w3", "w5"), shared, other))
        .containsExactly(List.of("w0", "w3"), List.of("w5"));
  }

  @Test
  void lostHostIsKeptWithoutASubstitute() {
    assertThat(chooseHosts(Set.of("w0"), createRequest(SMALL, "a", "w0", "w1")))
        .containsExactly(List.of("w0", "w1"));
  }

  @Test
  void stagesOfARegionShareWorkersAndRegionsSpread() {
    List<List<String>> hosts =
        chooseHosts(
            ALL_WORKERS,
            createRequest(SMALL, "a"),
            createRequest(SMALL, "a"),
            createRequest(SMALL, "b"));

    assertThat(hosts.get(1)).hasSameElementsAs(hosts.get(0));
    assertThat(hosts.get(2)).doesNotContainAnyElementsOf(hosts.get(0));
  }

  @Test
  void regionThatWouldOverloadItsWorkersIsSplit() {
    Placement.Request heavy = createRequest(createComponent("heavy", 30_000, 2, "sub"), "a");

    List<List<String>> hosts = chooseHosts(ALL_WORKERS, heavy, heavy);

    assertThat(hosts.get(1)).doesNotContainAnyElementsOf(hosts.get(0));
  }

  @Test
  void statesShareAWorkerOnlyIfTheirSnapshotsFitToo() {
    Placement.Request large = new Placement.Request(SMALL, 2 * GIB, List.of(), "a");

    List<List<String>> hosts = chooseHosts(ALL_WORKERS, large, large);

    assertThat(hosts.get(1)).doesNotContainAnyElementsOf(hosts.get(0));
  }

  private static Placement.Request createRequest(
      ComponentSpec spec, String regionKey, String... currentHosts) {
    return new Placement.Request(spec, 0, List.of(currentHosts), regionKey);
  }

  private static List<List<String>> chooseHosts(
      Set<String> eligibleWorkers, Placement.Request... requests) {
    return Placement.chooseHosts(TOPOLOGY, eligibleWorkers, Networks.TIMING, List.of(requests));
  }
}
