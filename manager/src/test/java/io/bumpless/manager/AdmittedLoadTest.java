package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Changes, repair and rebalancing, where the workers' time is scarce. */
class AdmittedLoadTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void unprovenChangeNeedsTheOptionButARevertToItDoesNot() {
    cluster.network.timing = new Timing(20, 42_000, 40_000);
    cluster.submitChange("tight");
    assertThat(cluster.awaitState("tight", ChangeState.REFUSED).reason())
        .contains("not proven", "--allow-unproven");

    applyUnprovenChange();
    cluster.network.timing = TestNetwork.TIMING;
    cluster.applyChange("relaxed");
    cluster.submitRevert("revert", "relaxed", false);

    cluster.awaitState("revert", ChangeState.APPLIED);
  }

  @Test
  void changesOfDifferentRegionsShareTheTimeOfTheirWorkers() {
    cluster.network.getComponent("filter-1").nodes = List.of("worker-0", "worker-1");
    cluster.applyChange("pin");
    cluster.submitEdit("first", true, network -> network.getComponent("filter-0").wcetUs = 30_000);
    cluster.awaitState("first", ChangeState.HELD);

    cluster.submitEdit(
        "second", false, network -> network.getComponent("filter-1").wcetUs = 20_000);
    assertThat(cluster.awaitState("second", ChangeState.REFUSED).reason())
        .contains("worker worker-0 needs");

    cluster.awaitResult(cluster.service.cancelChange(ManagerFixture.USER, "first"));
    cluster.submitEdit("third", false, network -> network.getComponent("filter-1").wcetUs = 20_000);
    cluster.awaitState("third", ChangeState.APPLIED);
  }

  @Test
  void regionStaysDegradedUntilAWorkerWithTimeIsAdded() {
    cluster.network.getComponent("filter-0").wcetUs = 22_000;
    cluster.network.getComponent("filter-1").wcetUs = 22_000;
    cluster.applyChange("slow");

    cluster.crashNodes("worker-2");
    cluster.runSeconds(2 * ManagerFixture.REPAIR_DELAY.toSeconds());
    assertThat(cluster.getHosts("filter-1")).containsExactly("worker-2", "worker-3");

    cluster.addWorker("worker-4");
    cluster.workers.forEach(worker -> worker.clusterRevision = 1);
    cluster.gateways.forEach(gateway -> gateway.clusterRevision = 1);
    cluster.runSeconds(2 * ManagerFixture.REPAIR_DELAY.toSeconds());
    assertThat(cluster.getComponent("filter-1").hosting().targets())
        .containsExactly("worker-4", "worker-3");
  }

  @Test
  void componentMovesBeforeAChangeThatItsWorkersCannotRun() {
    growBothComponentsOfRegionOne();

    assertThat(cluster.awaitResult(cluster.service.planChange(cluster.network.build())))
        .satisfies(
            plan -> assertThat(plan.refusals()).isEmpty(),
            plan -> assertThat(plan.movedComponents()).isNotEmpty());
    assertThat(cluster.applyChange("grow").warnings()).isEmpty();
    assertThat(cluster.getHosts("filter-1"))
        .doesNotContainAnyElementsOf(cluster.getHosts("other-1"));
  }

  @Test
  void newLeaderFinishesAChangeWhoseComponentsWereMoving() {
    growBothComponentsOfRegionOne();
    cluster.submitChange("grow");
    assertThat(
            cluster.simulation.runUntil(
                () -> cluster.getHosts("filter-1").size() + cluster.getHosts("other-1").size() > 4,
                Duration.ofSeconds(5)))
        .isTrue();
    assertThat(cluster.getDeployment().getEpoch().number()).isEqualTo(2);

    cluster.replaceLeader();

    cluster.awaitState("grow", ChangeState.PREPARING);
    assertThat(cluster.getHosts("filter-1"))
        .doesNotContainAnyElementsOf(cluster.getHosts("other-1"));
    cluster.awaitState("grow", ChangeState.APPLIED);
  }

  /** Edits, but does not submit, two parallel components that no longer fit one worker together. */
  private void growBothComponentsOfRegionOne() {
    cluster.network.addComponent("other-1", "sub-1");
    cluster.applyChange("add");
    assertThat(cluster.getHosts("other-1")).isEqualTo(cluster.getHosts("filter-1"));
    cluster.network.getComponent("filter-1").wcetUs = 30_000;
    cluster.network.getComponent("other-1").wcetUs = 30_000;
  }

  @Test
  void undrainedWorkerTakesReplicasAgain() {
    cluster.awaitResult(cluster.service.setDrained(ManagerFixture.USER, "worker-2", true));
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-1")).containsOnly("worker-0", "worker-3");

    cluster.awaitResult(cluster.service.setDrained(ManagerFixture.USER, "worker-2", false));
    cluster.runSeconds(5);

    assertThat(cluster.getHosts("filter-1")).containsOnly("worker-2", "worker-3");
    assertThat(cluster.getHosts("control-1")).containsOnly("worker-2", "worker-3");
  }

  @Test
  void revertIsRefusedIfALaterChangeHasTakenTheTimeOfItsPinnedWorkers() {
    submitRevertAfterNeighborHasGrown();

    assertThat(cluster.awaitState("revert", ChangeState.REFUSED).reason())
        .contains("later changes have taken the time of worker worker-0");

    cluster.submitRevert("revert-neighbor", "neighbor", false);
    cluster.awaitState("revert-neighbor", ChangeState.APPLIED);
    cluster.runSeconds(5);
    cluster.submitRevert("second-revert", "fast", false);
    assertThat(cluster.awaitState("second-revert", ChangeState.APPLIED).warnings()).isEmpty();
  }

  @Test
  void revertMovesAnUnpinnedComponentOffAnOverloadedWorker() {
    cluster.network.getComponent("filter-0").nodes = List.of();

    submitRevertAfterNeighborHasGrown();

    assertThat(cluster.awaitState("revert", ChangeState.APPLIED).warnings())
        .noneMatch(warning -> warning.contains("its backlog has no bound"));
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0"))
        .doesNotContainAnyElementsOf(cluster.getHosts("filter-1"));
  }

  @Test
  void revertMovesAnUnpinnedComponentWhileAnUnrelatedWorkerIsBusy() {
    checkMoveBesideUnrelatedLoad(40_000);
  }

  @Test
  void revertMovesAnUnpinnedComponentWhileAnUnrelatedWorkerIsOverloaded() {
    checkMoveBesideUnrelatedLoad(60_000);
  }

  private void checkMoveBesideUnrelatedLoad(long unrelatedWcetUs) {
    cluster.network.timing = new Timing(20, 100_000, 55_000);
    cluster.network.components.values().forEach(component -> component.replicas = 1);
    cluster.network.getComponent("filter-0").nodes = List.of();
    cluster.network.getComponent("filter-0").wcetUs = 30_000;
    cluster.applyChange("slow");
    cluster.network.getComponent("filter-0").wcetUs = 500;
    cluster.applyChange("fast");
    String host = cluster.getHosts("filter-0").getFirst();
    List<String> workers = new ArrayList<>(List.of("worker-0", "worker-1", "worker-2", "worker-3"));
    Collections.swap(workers, 0, workers.indexOf(host));
    List<Long> wcetsUs = List.of(25_000L, 18_500L, 18_500L, unrelatedWcetUs);
    for (int index = 0; index < workers.size(); index++) {
      String name = "load-" + index;
      cluster.network.substations.put("sub-" + name, new SubstationSpec("sub-" + name, name, null));
      cluster.network.addComponent(name, "sub-" + name);
      TestNetwork.Component load = cluster.network.getComponent(name);
      load.replicas = 1;
      load.nodes = List.of(workers.get(index));
      load.wcetUs = wcetsUs.get(index);
    }
    applyUnprovenChange();
    assertThat(cluster.getHosts("filter-0")).as("before the revert").containsExactly(host);

    cluster.submitRevert("revert", "fast", false);
    cluster.awaitState("revert", ChangeState.APPLIED);
    cluster.runSeconds(5);

    assertThat(cluster.getHosts("filter-0")).as("after the revert").doesNotContain(host);
  }

  private void applyUnprovenChange() {
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest(
                "allowed",
                cluster.network.build(),
                null,
                false,
                "",
                new TreeMap<>(),
                false,
                null,
                true,
                0)));
    cluster.awaitState("allowed", ChangeState.APPLIED);
  }

  private void submitRevertAfterNeighborHasGrown() {
    cluster.network.getComponent("filter-0").wcetUs = 30_000;
    cluster.applyChange("slow");
    cluster.network.getComponent("filter-0").wcetUs = 5;
    cluster.applyChange("fast");
    cluster.network.getComponent("filter-1").nodes = cluster.getHosts("filter-0");
    cluster.network.getComponent("filter-1").wcetUs = 25_000;
    cluster.applyChange("neighbor");

    cluster.submitRevert("revert", "fast", false);
  }
}
