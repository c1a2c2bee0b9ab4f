package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's caches must change no plan. A new leader has none, and plans everything anew. */
class IncrementalPlanningTest {
  private static final int EDIT_COUNT = 25;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void leaderThatPlannedEveryEditAgreesWithANewLeader(int seed) {
    ManagerFixture cached = ManagerFixture.createRunning();
    ManagerFixture uncached = ManagerFixture.createRunning();
    for (int index = 0; index < EDIT_COUNT; index++) {
      long editSeed = new Random(seed * 1_000L + index).nextLong();
      editNetwork(cached.network, new Random(editSeed), index);
      editNetwork(uncached.network, new Random(editSeed), index);
      uncached.replaceLeader();

      assertThat(planChange(cached)).as("edit %d", index).isEqualTo(planChange(uncached));

      uncached.replaceLeader();
      cached.applyChange("edit-" + index);
      uncached.applyChange("edit-" + index);
      assertThat(describeComponents(cached)).isEqualTo(describeComponents(uncached));
    }
  }

  @Test
  void locksFollowRegionsThatJoinAndSplit() {
    ManagerFixture cluster = ManagerFixture.createRunning();
    assertThat(editBesideHeldChange(cluster, "apart")).isEqualTo(ChangeState.APPLIED);

    cluster.network.getComponent("control-1").inputs = List.of("filter-1", "filter-0");
    cluster.applyChange("join");
    assertThat(editBesideHeldChange(cluster, "joined")).isEqualTo(ChangeState.QUEUED);

    cluster.network.getComponent("control-1").inputs = List.of("filter-1");
    cluster.applyChange("split");
    var _ = cluster.takeCheckpoint();
    assertThat(editBesideHeldChange(cluster, "apart-again")).isEqualTo(ChangeState.APPLIED);
  }

  /** Returns the state that an edit of region 1 reaches while one of region 0 is held. */
  private static ChangeState editBesideHeldChange(ManagerFixture cluster, String id) {
    String heldId = id + "-held";
    cluster.submitNextEdit(heldId, true, network -> network.getComponent("filter-0").version = id);
    cluster.awaitState(heldId, ChangeState.HELD);
    cluster.submitNextEdit(id, false, network -> network.getComponent("filter-1").version = id);
    cluster.runSeconds(5);
    ChangeState state = cluster.getChange(id).state();
    cluster.awaitResult(cluster.service.commitChange(ManagerFixture.USER, heldId));
    cluster.awaitState(id, ChangeState.APPLIED);
    cluster.awaitState(heldId, ChangeState.APPLIED);
    return state;
  }

  private static PlanReport planChange(ManagerFixture cluster) {
    cluster.runSeconds(5);
    return cluster.awaitResult(cluster.service.planChange(cluster.network.build()));
  }

  private static List<List<?>> describeComponents(ManagerFixture cluster) {
    return cluster.getDeployment().listRunningComponents().stream()
        .<List<?>>map(
            component ->
                List.of(
                    component.streamId(),
                    component.spec(),
                    component.hosting().targets(),
                    component.hosting().plannedFinishUs(),
                    component.revisions().getLast()))
        .toList();
  }

  /** A component reads only earlier ones at the same tick, so no edit forms a loop. */
  private static void editNetwork(TestNetwork network, Random random, int editIndex) {
    List<String> names = new ArrayList<>(network.components.keySet());
    int index = random.nextInt(names.size());
    String name = names.get(index);
    TestNetwork.Component component = network.getComponent(name);
    switch (random.nextInt(8)) {
      case 0 -> network.addComponent("added-" + editIndex, name);
      case 1 -> component.inputs = List.of(index == 0 ? "sub-1" : names.get(random.nextInt(index)));
      case 2 -> component.delayedInputs = List.of(names.get(random.nextInt(names.size())));
      case 3 -> removeIfUnread(network, names.getLast());
      case 4 -> network.substations.put("sub-0", new SubstationSpec("sub-0", name, null));
      case 5 -> component.wcetUs = random.nextLong(1, 2_000);
      default -> component.version = "edit-" + editIndex;
    }
  }

  private static void removeIfUnread(TestNetwork network, String name) {
    if (network.substations.values().stream().noneMatch(spec -> spec.commandFrom().equals(name))
        && network.components.values().stream()
            .noneMatch(component -> component.delayedInputs.contains(name))) {
      network.components.remove(name);
    }
  }
}
