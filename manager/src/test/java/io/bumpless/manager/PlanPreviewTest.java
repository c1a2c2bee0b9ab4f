package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.planning.OfflinePlanner;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.PlanReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class PlanPreviewTest {
  @Test
  void offlinePlanEqualsThatOfTheCluster() {
    ManagerFixture cluster = createUnevenCluster(800);

    PlanReport live = planChange(cluster);
    PlanReport offline = planOffline(cluster);

    assertThat(live.refusals()).isEmpty();
    assertThat(live.workerLoadsUs()).hasSizeGreaterThan(6).isEqualTo(offline.workerLoadsUs());
    assertThat(live.criticalPath()).isEqualTo(offline.criticalPath());
    assertThat(live.marginDuringUs()).isEqualTo(offline.marginDuringUs());
    assertThat(live.warnings()).isEqualTo(offline.warnings());
  }

  @Test
  void refusalNamesTheWorkersThatPlacementCouldNotUse() {
    ManagerFixture cluster = createUnevenCluster(800);
    cluster.crashNodes(
        "worker-2",
        "worker-3",
        "worker-4",
        "worker-5",
        "worker-6",
        "worker-7",
        "worker-8",
        "worker-9");

    assertThat(planOffline(cluster).refusals()).isEmpty();
    assertThat(planChange(cluster).refusals())
        .last()
        .asString()
        .contains("could not use 8 of the 12 workers", "worker-2");
  }

  @Test
  void onlyTheChangeThatChoosesTwoReplicasSaysWhatTheyGiveUp() {
    ManagerFixture cluster = new ManagerFixture(4);
    assertThat(planChange(cluster).warnings())
        .singleElement()
        .asString()
        .contains("replicas=2", "cannot outvote a wrong value", "control-0 and 3 more");

    cluster.applyChange("initial");
    cluster.network.getComponent("filter-0").version = "2";

    assertThat(planChange(cluster).warnings()).isEmpty();
  }

  @Test
  void manySubstationsNeedMoreGateways() {
    ManagerFixture cluster = createFastCluster(1_000, 20);

    assertThat(planOffline(cluster).warnings())
        .singleElement()
        .asString()
        .contains("1000 substations take about 97% of each of the 3 gateways", "use 6 gateways");
  }

  @Test
  void largeClusterIsAdvisedTwiceAsManyGatewaysAsItsGroupsCanUse() {
    ManagerFixture cluster = createFastCluster(100, 40, 20);

    assertThat(planOffline(cluster).warnings())
        .singleElement()
        .asString()
        .contains("with 3 gateways, groups find few faster ones", "use 12 gateways");
    assertThat(planOffline(createFastCluster(99, 40, 20)).warnings()).isEmpty();
  }

  @Test
  void largeGroupLeavesLittleTimeForItsInputs() {
    ManagerFixture cluster = createFastCluster(500, 500);

    assertThat(planOffline(cluster).warnings())
        .singleElement()
        .asString()
        .contains("500 substations of group group-0", "over 240 bytes");
    assertThat(planOffline(createFastCluster(500, 50)).warnings()).isEmpty();
  }

  @Test
  void componentWithPeersOnManyWorkersIsAdvisedToBeSplit() {
    assertThat(planOffline(createConnectedCluster(700)).warnings())
        .anyMatch(warning -> warning.startsWith("each worker of hub exchanges up to"));
    assertThat(planOffline(createConnectedCluster(5)).warnings())
        .noneMatch(warning -> warning.contains("hub"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 582: the response time bound counts no packets",
      withExceptions = AssertionFailedError.class)
  void refusesAComponentWhosePacketsOverloadItsWorkers() {
    PlanReport plan = planOffline(createConnectedCluster(500));

    // This throws a plain AssertionError, which is not the expected exception.
    assertThat(plan.warnings()).anyMatch(warning -> warning.startsWith("each worker of hub"));
    assertThat(plan.refusals().isEmpty()).isFalse();
  }

  /** Returns a cluster without a network, whose file has 40 regions around one hub. */
  private static ManagerFixture createConnectedCluster(long wcetUs) {
    ManagerFixture cluster = new ManagerFixture(96);
    cluster.network.timing = new Timing(120, 25_000, 5_000);
    IntStream.range(2, 40).forEach(cluster.network::addRegion);
    cluster.network.connectRegions();
    for (TestNetwork.Component component : cluster.network.components.values()) {
      component.replicas = 3;
      component.nodes = List.of();
      component.wcetUs = wcetUs;
    }
    return cluster;
  }

  /** Returns a cluster of 12 workers without a network, whose file has two uneven trees. */
  private static ManagerFixture createUnevenCluster(long meanWcetUs) {
    ManagerFixture cluster = new ManagerFixture(12);
    Random random = new Random(1);
    for (int index = 0; index < 150; index++) {
      List<String> names = List.copyOf(cluster.network.components.keySet());
      cluster.network.addComponent("step-" + index, names.get(random.nextInt(names.size())));
      cluster.network.getComponent("step-" + index).wcetUs = random.nextLong(1, 2 * meanWcetUs);
    }
    return cluster;
  }

  private static ManagerFixture createFastCluster(int substationCount, int groupSize) {
    return createFastCluster(3, substationCount, groupSize);
  }

  private static ManagerFixture createFastCluster(
      int workerCount, int substationCount, int groupSize) {
    ManagerFixture cluster = new ManagerFixture(workerCount);
    cluster.network.timing = new Timing(120, 25_000, 5_000);
    cluster.network.components.clear();
    cluster.network.addComponent("control", "sub-0");
    cluster.network.getComponent("control").replicas = 3;
    for (int index = 0; index < substationCount; index++) {
      String name = "sub-" + index;
      cluster.network.substations.put(
          name, new SubstationSpec(name, "control", "group-" + index / groupSize));
    }
    return cluster;
  }

  private static PlanReport planChange(ManagerFixture cluster) {
    cluster.runSeconds(5);
    return cluster.awaitResult(cluster.service.planChange(cluster.network.build()));
  }

  private static PlanReport planOffline(ManagerFixture cluster) {
    Map<String, ComponentProfile> profiles = new HashMap<>();
    for (String name : cluster.network.components.keySet()) {
      profiles.put(name, new ComponentProfile(8, true, "", "", List.of()));
    }
    return OfflinePlanner.planNetwork(cluster.getTopology(), cluster.network.build(), profiles);
  }
}
