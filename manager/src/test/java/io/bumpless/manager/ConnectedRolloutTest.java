package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectedRolloutTest {
  private static final int AREA_COUNT = 4;

  private final ManagerFixture cluster = new ManagerFixture(4);

  @BeforeEach
  void applyGrid() {
    IntStream.range(2, AREA_COUNT).forEach(cluster.network::addRegion);
    cluster.network.connectRegions();
    cluster.applyChange("initial");
  }

  @Test
  void goesAreaByAreaAndEndsWithTheSharedComponents() {
    upgradeComponents("hub", "filter-0", "control-0", "filter-1", "control-2", "filter-3");

    assertThat(startRollout("group-2"))
        .containsExactly(
            List.of("group-2"),
            List.of("group-0", "group-1"),
            List.of("group-3", "group-0 (shared)"));
    cluster.runSeconds(20);

    assertThat(cluster.awaitResult(cluster.service.listEdits("upgrade-wave-1")))
        .extracting(FieldEdit::name)
        .containsExactly("control-2");
    assertThat(cluster.awaitResult(cluster.service.getRollout("upgrade")).state())
        .isEqualTo(RolloutState.COMPLETED);
  }

  @Test
  void keepsEditedNeighborsInOneWave() {
    upgradeComponents("hub", "estimator-0", "area-2", "filter-1");

    assertThat(startRollout()).containsExactly(List.of("group-0"), List.of("group-1"));
    cluster.runSeconds(2);

    assertThat(cluster.awaitResult(cluster.service.listEdits("upgrade-wave-1")))
        .extracting(FieldEdit::name)
        .containsExactlyInAnyOrder("hub", "estimator-0", "area-2");
  }

  @Test
  void keepsTheRegionWholeIfAWaveCouldFormALoop() {
    cluster.network.getComponent("area-1").inputs = List.of("sub-1");
    cluster.network.getComponent("filter-0").inputs = List.of("sub-0", "control-1");

    assertThat(startRollout()).hasSize(1);

    cluster.runSeconds(2);
    cluster.awaitState("upgrade-wave-1", ChangeState.APPLIED);
  }

  private void upgradeComponents(String... names) {
    Stream.of(names).forEach(name -> cluster.network.getComponent(name).version = "2");
  }

  /** Returns the areas of each wave. */
  private List<List<String>> startRollout(String... firstAreas) {
    ChangeRequest change = new ChangeRequest("upgrade", cluster.network.build(), null, false, "");
    RolloutRequest request = new RolloutRequest(change, 1000, List.of(), List.of(firstAreas));
    return cluster
        .awaitResult(cluster.service.startRollout(ManagerFixture.USER, request))
        .waves()
        .stream()
        .map(RolloutStatus.Wave::regions)
        .toList();
  }
}
