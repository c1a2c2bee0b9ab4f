package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrentChangesTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void heldChangeBlocksOnlyItsOwnRegion() {
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");
    cluster.submitEdit(
        "same-region", false, network -> network.getComponent("filter-0").params.put("gain", "3"));
    cluster.submitEdit(
        "other-region", false, network -> network.getComponent("filter-1").version = "2");

    long otherEpoch = cluster.awaitState("other-region", ChangeState.APPLIED).epoch();
    assertThat(cluster.getChange("same-region").reason())
        .isEqualTo("change held must finish first");
    cluster.replaceLeader();
    cluster.runSeconds(1);
    commitChange("held");

    assertThat(cluster.awaitState("held", ChangeState.APPLIED).epoch()).isLessThan(otherEpoch);
    assertThat(cluster.awaitResult(cluster.service.getStatus()).epoch()).isGreaterThan(otherEpoch);
    cluster.awaitState("same-region", ChangeState.APPLIED);
    assertThat(cluster.getDeployment().network())
        .isEqualTo(
            ManagerFixture.editNetwork(
                network -> {
                  network.getComponent("filter-0").version = "2";
                  network.getComponent("filter-0").params.put("gain", "3");
                  network.getComponent("filter-1").version = "2";
                }));
  }

  @Test
  void changeWithoutBaseRunsInSubmissionOrderWithAllOthers() {
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");
    cluster.submitChange("whole");
    cluster.submitEdit("later", false, network -> network.getComponent("filter-1").version = "2");
    cluster.runSeconds(5);
    commitChange("held");

    assertThat(
            Stream.of("held", "whole", "later")
                .map(id -> cluster.awaitState(id, ChangeState.APPLIED).activationTick())
                .toList())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void eachHeldChangeKeepsItsOwnRehearsalsAndRestorePoint() {
    holdEdit("first", network -> network.getComponent("filter-0").version = "2");
    holdEdit("second", network -> network.getComponent("filter-1").version = "2");

    assertThat(cluster.getChange("first").rehearsals())
        .extracting(ChangeStatus.Rehearsal::component)
        .containsExactly("filter-0");
    assertThat(cluster.getChange("second").rehearsals())
        .extracting(ChangeStatus.Rehearsal::component)
        .containsExactly("filter-1");
    cluster.awaitResult(cluster.service.cancelChange("operator", "second"));
    cluster.runSeconds(1);
    commitChange("first");
    cluster.awaitState("first", ChangeState.APPLIED);
    assertThat(
            cluster
                .log
                .readState()
                .desired()
                .savedStates()
                .findRestorePoint("first")
                .orElseThrow()
                .snapshotsByComponent())
        .containsOnlyKeys("filter-0");
  }

  @Test
  void conflictNamesBothChangesAndValues() {
    cluster.submitEdit("first", false, network -> network.getComponent("filter-0").version = "2");
    cluster.submitEdit("second", false, network -> network.getComponent("filter-0").version = "3");

    assertThat(cluster.awaitState("second", ChangeState.REFUSED).reason())
        .isEqualTo(
            "component filter-0: change second sets version 1 -> 3, but change first by operator has set version 1 -> 2");
  }

  @Test
  void editThatIsInEffectActivatesInItsOwnRegion() {
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");
    cluster.submitEdit("first", false, network -> network.getComponent("filter-1").version = "2");
    cluster.submitEdit(
        "repeated", false, network -> network.getComponent("filter-1").version = "2");

    assertThat(cluster.awaitState("repeated", ChangeState.APPLIED).substations())
        .containsExactly("sub-1");
  }

  @Test
  void repeatedRemovalNeverActivatesInAnotherRegion() {
    Consumer<TestNetwork> removal = network -> network.removeRegion(1);
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");
    cluster.submitEdit("first", false, removal);
    cluster.submitEdit("repeated", false, removal);
    cluster.submitEdit("new-region", false, network -> network.addRegion(2));

    assertThat(cluster.awaitState("repeated", ChangeState.REFUSED).reason())
        .contains("removed already");
    assertThat(cluster.awaitState("new-region", ChangeState.APPLIED).substations())
        .containsExactly("sub-2");
  }

  @Test
  void repeatedIdWithAnotherRemovalIsRefused() {
    cluster.submitEdit("removal", false, network -> network.removeRegion(1));
    cluster.awaitState("removal", ChangeState.APPLIED);

    assertThat(cluster.submitEdit("removal", false, network -> network.removeRegion(1)).state())
        .isEqualTo(ChangeState.APPLIED);
    assertThatThrownBy(
            () -> cluster.submitEdit("removal", false, network -> network.removeRegion(0)))
        .hasMessageContaining("needs another id");
  }

  @Test
  void componentNamedAfterAnotherRegionsGroupLocksItsOwnNeighbors() {
    String name = "group group-sub-1";
    cluster.network.addComponent(name, "sub-0");
    cluster.applyChange("addition");
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");

    cluster.submitNextEdit("sibling", false, network -> network.getComponent(name).version = "2");

    assertThat(cluster.getChange("sibling").reason()).isEqualTo("change held must finish first");
  }

  @Test
  void removalWaitsForAChangeThatAddsADelayedInputFromIt() {
    holdEdit(
        "link", network -> network.getComponent("control-0").delayedInputs = List.of("filter-1"));
    cluster.submitEdit("removal", false, network -> network.removeRegion(1));
    cluster.runSeconds(5);
    commitChange("link");

    assertThat(cluster.awaitState("removal", ChangeState.REFUSED).reason())
        .contains("control-0", "filter-1");
  }

  @Test
  void commitValidatesTheMergedNetwork() {
    cluster.submitEdit(
        "link",
        false,
        network -> network.getComponent("control-0").delayedInputs = List.of("control-1"));
    holdEdit(
        "first",
        network -> network.getComponent("control-0").params.put("delayed_type", "voltage"));
    cluster.submitEdit(
        "second",
        false,
        network -> network.getComponent("control-1").params.put("output_type", "current"));
    cluster.awaitState("second", ChangeState.APPLIED);
    cluster.runSeconds(1);

    assertThatThrownBy(() -> commitChange("first"))
        .hasMessageContainingAll(
            "rolled_back", "concurrent change", "control-0 expects payload type voltage");
  }

  @Test
  void revertLeavesAHeldChangeOfAnotherRegionPrepared() {
    cluster.submitEdit(
        "regretted", false, network -> network.getComponent("filter-1").version = "2");
    cluster.awaitState("regretted", ChangeState.APPLIED);
    holdEdit("held", network -> network.getComponent("filter-0").version = "2");
    List<Transition> transitions = cluster.log.readState().desired().transitions();

    cluster.submitRevert("undo", "regretted", false);
    cluster.awaitState("undo", ChangeState.APPLIED);

    assertThat(cluster.log.readState().desired().transitions()).isEqualTo(transitions);
  }

  @Test
  void automaticGroupNameDiffersFromThoseOfHeldChanges() {
    holdGroupWithSuffixedName();

    cluster.submitNextEdit("second", false, network -> addRegion(network, "sub-1-2", null));
    cluster.awaitState("second", ChangeState.APPLIED);
    cluster.runSeconds(1);
    commitChange("first");
    cluster.awaitState("first", ChangeState.APPLIED);

    assertThat(cluster.getDeployment().groups().values())
        .extracting(GatewayAssignment.GroupPlan::name)
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesAGroupThatAHeldChangeCreatesAutomatically() {
    holdGroupWithSuffixedName();

    cluster.submitNextEdit("second", false, network -> addRegion(network, "mill", "group-sub-1-2"));

    assertThat(cluster.awaitState("second", ChangeState.REFUSED).reason())
        .contains("group-sub-1-2", "change first");
  }

  @Test
  void changeSeparatesTwoGroupsThatAnEarlierReleaseNamedAlike() {
    holdGroupWithSuffixedName();
    cluster.log.isLost =
        entry -> {
          if (!(entry instanceof LogEntry.Prepare prepare)
              || prepare.transition().groups().stream()
                  .noneMatch(group -> group.name().equals("group-sub-1-3"))) {
            return false;
          }
          String encoded =
              new String(Codec.of(LogEntry.class).encode(entry), StandardCharsets.ISO_8859_1);
          byte[] renamed =
              encoded
                  .replace("group-sub-1-3", "group-sub-1-2")
                  .getBytes(StandardCharsets.ISO_8859_1);
          cluster.log.propose(
              VersionedCodec.ENTRY.encode(Codec.of(LogEntry.class).decode(renamed)));
          return true;
        };
    cluster.submitNextEdit("second", false, network -> addRegion(network, "sub-1-3", null));
    cluster.awaitState("second", ChangeState.APPLIED);
    cluster.runSeconds(1);
    commitChange("first");
    cluster.awaitState("first", ChangeState.APPLIED);

    cluster.submitNextEdit(
        "older", false, network -> network.getComponent("filter-1").version = "2");
    cluster.awaitState("older", ChangeState.APPLIED);
    cluster.submitNextEdit(
        "newer", false, network -> network.getComponent("relay-sub-1-3").version = "2");
    cluster.awaitState("newer", ChangeState.APPLIED);

    assertThat(cluster.getDeployment().groups().values())
        .extracting(
            group ->
                group.name() + ": " + group.revisions().getLast().substations().getFirst().name())
        .endsWith("group-sub-1-2: sub-1", "group-sub-1-2-2: sub-1-3");
  }

  /**
   * Holds the change {@code first}, whose group is group-sub-1-2 because group-sub-1 still runs.
   */
  private void holdGroupWithSuffixedName() {
    cluster.network.removeRegion(1);
    addRegion(cluster.network, "quarry", "group-sub-1");
    cluster.applyChange("renaming");
    cluster.submitNextEdit("first", true, network -> network.addRegion(1));
    cluster.awaitState("first", ChangeState.HELD);
  }

  private static void addRegion(TestNetwork network, String substation, String group) {
    network.addComponent("relay-" + substation, substation);
    network.substations.put(
        substation, new SubstationSpec(substation, "relay-" + substation, group));
  }

  private void holdEdit(String id, Consumer<TestNetwork> edit) {
    cluster.submitEdit(id, true, edit);
    cluster.awaitState(id, ChangeState.HELD);
  }

  private void commitChange(String id) {
    cluster.awaitResult(cluster.service.commitChange("approver", id));
  }
}
