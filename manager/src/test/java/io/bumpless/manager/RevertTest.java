package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevertTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final TestNetwork.Component filter = cluster.network.getComponent("filter-0");

  @Test
  void overtakesATransferThatThenDoesNotBringTheEditsBack() {
    filter.version = "2";
    cluster.applyChange("regretted");
    filter.params.put("gain", "3");
    filter.nodes = List.of("worker-0", "worker-3");
    cluster.workers.get(3).transferring.add("filter-0");
    cluster.submitChange("move");
    cluster.awaitState("move", ChangeState.PREPARING);

    cluster.submitRevert("undo", "regretted", false);
    ChangeStatus undo = cluster.awaitState("undo", ChangeState.APPLIED);
    cluster.workers.get(3).transferring.clear();

    assertThat(cluster.awaitState("move", ChangeState.APPLIED).epoch()).isGreaterThan(undo.epoch());
    ComponentSpec spec = cluster.getComponent("filter-0").spec();
    assertThat(spec.definition().version()).isEqualTo("1");
    assertThat(spec.definition().params()).isEqualTo(filter.params);
    assertThat(spec.nodes()).isEqualTo(filter.nodes);
  }

  @Test
  void undoesAnIncreaseOfAResetCountButNoDecrease() {
    TestNetwork.Component dispatcher = cluster.network.getComponent("control-0");
    dispatcher.type = "breaker-dispatcher";
    dispatcher.params.put("reset_count", "2");
    cluster.applyChange("dispatcher");
    dispatcher.params.put("reset_count", "10");
    cluster.applyChange("increase");
    cluster.submitRevert("undo-increase", "increase", false);
    cluster.awaitState("undo-increase", ChangeState.APPLIED);
    assertThat(cluster.getComponent("control-0").spec().definition().params())
        .containsEntry("reset_count", "2");

    dispatcher.params.clear();
    filter.version = "2";
    cluster.applyChange("decrease");
    cluster.submitRevert("undo-decrease", "decrease", false);
    cluster.awaitState("undo-decrease", ChangeState.APPLIED);

    assertThat(cluster.getComponent("control-0").spec().definition().params()).isEmpty();
    assertThat(cluster.getComponent("filter-0").spec().definition().version()).isEqualTo("1");
  }

  /** A count that the JAR's version has and the built-in type rejects is not carried over. */
  @ParameterizedTest
  @CsvSource({
    "false, true, breaker-dispatcher, , ",
    "false, true, custom-dispatcher, 1, 1",
    "false, true, custom-dispatcher, none, 2",
    "false, false, probe, , 2",
    "true, false, breaker-dispatcher, , 0",
    "true, true, breaker-dispatcher, 1, 1"
  })
  void increasesNoResetCountOfADispatcherFromAJar(
      boolean isOldInJar,
      boolean isNewInJar,
      String newType,
      String newCount,
      String expectedCount) {
    String sha256 = Sha256.computeHex(new byte[1]);
    cluster.awaitResult(cluster.service.storeArtifact(sha256, new byte[1]));
    filter.type = "breaker-dispatcher";
    filter.artifactSha256 = isOldInJar ? sha256 : null;
    filter.params.put("reset_count", "2");
    cluster.applyChange("dispatcher");
    filter.type = newType;
    filter.version = "2";
    filter.artifactSha256 = isNewInJar ? sha256 : null;
    filter.params.compute("reset_count", (_, _) -> newCount);
    cluster.applyChange("replacement");

    cluster.submitRevert("undo", "replacement", false);
    cluster.awaitState("undo", ChangeState.APPLIED);

    assertThat(cluster.getComponent("filter-0").spec().definition().params().get("reset_count"))
        .isEqualTo(expectedCount);
  }

  @Test
  void keepsLaterEditsOfTheSameComponent() {
    TestNetwork.Component control = cluster.network.getComponent("control-0");
    cluster.network.addComponent("guard", "filter-0");
    control.inputs = List.of("guard");
    control.params.put("limit", "1");
    cluster.applyChange("regretted");
    control.inputs = List.of("guard", "sub-0");
    control.params.put("gain", "3");
    cluster.applyChange("later");

    cluster.submitRevert("undo", "regretted", false);
    cluster.awaitState("undo", ChangeState.APPLIED);

    ComponentDefinition definition = cluster.getComponent("control-0").spec().definition();
    assertThat(definition.inputs()).containsExactly("filter-0", "sub-0");
    assertThat(definition.params()).containsOnlyKeys("gain");
    assertThat(cluster.getDeployment().network().components())
        .extracting(ComponentSpec::name)
        .doesNotContain("guard");
  }

  @Test
  void refusesARevertWhoseEditsAreAllSuperseded() {
    filter.version = "2";
    cluster.applyChange("second");
    filter.version = "3";
    cluster.applyChange("third");

    cluster.submitRevert("undo", "second", false);

    assertThat(cluster.awaitState("undo", ChangeState.REFUSED).reason())
        .contains("none of the edits of second");
  }

  @Test
  void resetsStateWithANewStreamAndRewiresEveryConsumer() {
    cluster.network.getComponent("control-1").delayedInputs = List.of("filter-0");
    cluster.applyChange("link");
    filter.version = "2";
    cluster.applyChange("regretted");
    int oldStreamId = cluster.getComponent("filter-0").streamId();

    cluster.submitRevert("undo", "regretted", true);
    ChangeStatus status = cluster.awaitState("undo", ChangeState.APPLIED);

    DeployedComponent reset = cluster.getComponent("filter-0");
    assertThat(reset.creationEpoch()).isEqualTo(status.epoch());
    assertThat(cluster.getDeployment().getComponent(oldStreamId).isRemoved()).isTrue();
    assertThat(cluster.getComponent("control-0").creationEpoch()).isEqualTo(1);
    assertThat(cluster.getComponent("control-0").revisions().getLast().inputStreamIds())
        .containsExactly(reset.streamId());
    assertThat(cluster.getDeployment().groups().values())
        .flatExtracting(group -> group.revisions().getLast().delayedLinks())
        .extracting(GatewayAssignment.DelayedLink::producerStreamId)
        .containsExactly(reset.streamId());
  }

  @Test
  void savesTheTablesThatALargeRevertDrops() {
    for (int index = 0; index < 130; index++) {
      cluster.network.addComponent("monitor-" + index, "sub-0");
    }
    cluster.applyChange("extension");
    cluster.network.components.values().forEach(component -> component.version = "2");
    cluster.applyChange("regretted");
    cluster.workers.forEach(worker -> worker.droppedTables.put("history", 4L));

    cluster.submitRevert("undo", "regretted", false);
    cluster.awaitState("undo", ChangeState.APPLIED);
    cluster.workers.forEach(worker -> worker.droppedTables.clear());
    for (int version = 3; version < 9; version++) {
      filter.version = String.valueOf(version);
      cluster.applyChange("routine-" + version);
    }

    assertThat(cluster.log.readState().desired().savedStates().findRestorePoint("undo"))
        .isPresent();
  }

  @Test
  void passesAFullQueue() {
    filter.version = "2";
    cluster.applyChange("regretted");
    cluster.holdChange("held");
    for (int count = 1; count < ChangeQueue.MAX_UNFINISHED_COUNT; count++) {
      cluster.submitChange("queued-" + count);
    }
    assertThatThrownBy(() -> cluster.submitChange("excess")).hasMessageContaining("queued already");

    cluster.submitRevert("undo", "regretted", false);

    cluster.awaitState("undo", ChangeState.APPLIED);
  }

  @Test
  void recordsTheDeletionOfState() {
    filter.version = "2";
    cluster.applyChange("regretted");

    cluster.submitRevert("undo", "regretted", true);
    cluster.awaitState("undo", ChangeState.APPLIED);

    assertThat(cluster.awaitResult(cluster.service.getAdministration()).actions())
        .extracting(Administration.Action::description)
        .containsExactly("deleted the state of filter-0");
  }

  @Test
  void secondRevertKeepsALaterEqualEdit() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.applyChange("first");
    cluster.submitRevert("undo", "first", false);
    cluster.awaitState("undo", ChangeState.APPLIED);
    cluster.applyChange("second");

    cluster.submitRevert("undo-again", "first", false);
    cluster.awaitState("undo-again", ChangeState.REFUSED);

    assertThat(cluster.getComponent("filter-0").spec().definition().version()).isEqualTo("2");
  }

  @Test
  void restoresAnInputWhoseLaterReplacementIsReverted() {
    for (String name : List.of("second", "third", "extra")) {
      cluster.network.addComponent(name, "sub-0");
    }
    cluster.applyChange("producers");
    for (List<String> inputs :
        List.of(List.of("second"), List.of("third"), List.of("third", "extra"))) {
      cluster.network.getComponent("control-0").inputs = inputs;
      cluster.applyChange(inputs.getLast());
    }

    for (String id : List.of("third", "second")) {
      cluster.submitRevert("undo-" + id, id, false);
      cluster.awaitState("undo-" + id, ChangeState.APPLIED);
    }

    assertThat(cluster.getComponent("control-0").spec().definition().inputs())
        .containsExactly("filter-0", "extra");
  }

  @Test
  void keepsLaterEditsThatHaveTheRevertedValues() {
    filter.version = "2";
    filter.params.put("gain", "16");
    cluster.network.addComponent("meter", "sub-0");
    cluster.applyChange("regretted");
    filter.params.put("gain", "24");
    cluster.network.components.remove("meter");
    cluster.applyChange("removal");
    filter.params.put("gain", "16");
    cluster.network.addComponent("meter", "filter-0");
    cluster.applyChange("addition");

    cluster.submitRevert("undo", "regretted", false);
    cluster.awaitState("undo", ChangeState.APPLIED);

    filter.version = "1";
    assertThat(cluster.getDeployment().network()).isEqualTo(cluster.network.build());
  }

  @Test
  void revertsTwoEditsOfOneFieldInReverseOrder() {
    for (String version : List.of("2", "3")) {
      filter.version = version;
      cluster.applyChange(version);
    }

    for (String version : List.of("3", "2")) {
      cluster.submitRevert("undo-" + version, version, false);
      cluster.awaitState("undo-" + version, ChangeState.APPLIED);
    }

    assertThat(cluster.getComponent("filter-0").spec().definition().version()).isEqualTo("1");
  }

  @Test
  void recordsTheJarThatItPutsBack() {
    String sha256 = Sha256.computeHex(new byte[1]);
    cluster.awaitResult(cluster.service.storeArtifact(sha256, new byte[1]));
    filter.artifactSha256 = sha256;
    cluster.applyChange("upgrade");
    filter.artifactSha256 = null;
    cluster.applyChange("regretted");

    cluster.submitRevert("undo", "regretted", false);

    assertThat(cluster.awaitState("undo", ChangeState.APPLIED).artifactSha256s())
        .containsExactly(sha256);
  }
}
