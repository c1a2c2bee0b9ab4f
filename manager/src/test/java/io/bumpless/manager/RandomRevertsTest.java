package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.migration.SupersededTransitions;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.StateImport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random edits, imports, holds and reverts of every kind, with changes of leader. */
class RandomRevertsTest {
  private static final int REQUEST_COUNT = 60;
  private static final int REGION_COUNT = 3;

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final List<String> changeIds = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyChangeEndsAndCommitsFollowTheEpochs(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    cluster.awaitResult(
        cluster
            .service
            .getStateService()
            .startImport(ManagerFixture.USER, new StateImport(1, 64, 0)));
    for (int index = 0; index < REQUEST_COUNT; index++) {
      switch (index == 0 ? -1 : random.nextInt(10)) {
        case 0, 1, 2 -> submitRevert(random);
        case 3, 4 -> decideHeldChanges(random);
        case 5 -> cluster.replaceLeader();
        default -> submitEdit(random);
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1200)));
      checkTransitions(new ClusterState(cluster.log.readState()));
    }
    for (int index = 0;
        index < REQUEST_COUNT
            && !listChanges().stream().allMatch(change -> change.state().isFinal());
        index++) {
      decideHeldChanges(random);
    }

    assertThat(listChanges())
        .allSatisfy(
            change -> {
              assertThat(change.state().isFinal()).isTrue();
              assertThat(change.reason())
                  .doesNotContain("internal error", "unfinished change", "timed out");
            });
    assertThat(cluster.getDeployment().listRunningComponents())
        .extracting(DeployedComponent::spec)
        .containsExactlyInAnyOrderElementsOf(cluster.getDeployment().network().components());
  }

  private static void checkTransitions(ClusterState state) {
    DesiredState desired = state.getDesired();
    assertThat(desired.transitions())
        .noneMatch(transition -> SupersededTransitions.isSuperseded(transition, desired))
        .flatExtracting(Transition::listEditedGroups)
        .extracting(GatewayAssignment.GroupPlan::groupId)
        .doesNotHaveDuplicates();
    assertThat(desired.transitions())
        .flatExtracting(Transition::edits)
        .extracting(Transition.Edit::streamId)
        .doesNotHaveDuplicates();
    assertThat(state.getCommittedTransitions())
        .noneMatch(Transition::isDeferred)
        .allSatisfy(each -> assertThat(state.findUncommittedPredecessor(each)).isEmpty());
  }

  private void submitEdit(RandomGenerator random) {
    Network running = cluster.getDeployment().network();
    int region = random.nextInt(REGION_COUNT);
    String otherFilter = "filter-" + (region + 1) % REGION_COUNT;
    TestNetwork target = new TestNetwork(REGION_COUNT);
    TestNetwork.Component control = target.getComponent("control-" + region);
    SortedMap<String, Long> imports = new TreeMap<>();
    switch (random.nextInt(7)) {
      case 0 -> target.addComponent("monitor-" + region, "sub-" + region);
      case 1 -> control.delayedInputs = List.of(otherFilter);
      case 2 -> control.inputs = List.of(otherFilter, "filter-" + region);
      case 3 -> target.removeRegion(region);
      case 4 -> imports.put("filter-" + region, 1L);
      default -> target.getComponent("filter-" + region).version = String.valueOf(changeIds.size());
    }
    Set<String> names =
        Stream.of("sub-", "filter-", "control-", "monitor-")
            .map(prefix -> prefix + region)
            .collect(Collectors.toSet());
    NetworkDiff edits =
        NetworkDiff.compute(running, target.build())
            .selectEntries(imports.isEmpty() ? names : Set.of());
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest(
                    addChangeId(), running, null, random.nextInt(3) == 0, "", imports, false)
                .withEdits(edits)));
  }

  private void submitRevert(RandomGenerator random) {
    String revertedId =
        changeIds.get(random.nextInt(Math.max(0, changeIds.size() - 5), changeIds.size()));
    int stateMode = random.nextInt(3);
    cluster.awaitResult(
        cluster.service.revertChange(
            ManagerFixture.USER,
            new RevertRequest(addChangeId(), revertedId, stateMode == 1, stateMode == 2, "")));
  }

  private void decideHeldChanges(RandomGenerator random) {
    cluster.runSeconds(2);
    for (ChangeStatus change : listChanges()) {
      if (change.state() == ChangeState.HELD) {
        // A change that is not ready stays held until the next call.
        var _ =
            random.nextInt(4) == 0
                ? cluster.service.cancelChange("approver", change.id())
                : cluster.service.commitChange("approver", change.id());
      }
    }
  }

  private String addChangeId() {
    changeIds.add("change-" + changeIds.size());
    return changeIds.getLast();
  }

  private List<ChangeStatus> listChanges() {
    return cluster.awaitResult(cluster.service.listChanges(0, Integer.MAX_VALUE));
  }
}
