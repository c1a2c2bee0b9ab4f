package io.bumpless.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent changes in one region. Each edits the initial network of three areas. */
class ConnectedChangesTest {
  private final ManagerFixture cluster = new ManagerFixture(4);

  @BeforeEach
  void applyGrid() {
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER, new ChangeRequest("initial", editGrid(_ -> {}), null, false, "")));
    cluster.awaitState("initial", ChangeState.APPLIED);
  }

  @Test
  void editsOvertakeAMigrationThatKeepsItsRevision() {
    cluster.workers.forEach(worker -> worker.transferring.add("filter-0"));
    submitEdit("slow", false, createUpgrade("filter-0"));
    cluster.runSeconds(1);
    long preparedEpoch = getTransition("slow").epoch();

    submitEdit("first", false, createUpgrade("filter-1"));
    ChangeStatus first = cluster.awaitState("first", ChangeState.APPLIED);
    cluster.replaceLeader();
    cluster.runSeconds(2);
    submitEdit("second", false, createUpgrade("control-2"));
    ChangeStatus second = cluster.awaitState("second", ChangeState.APPLIED);
    cluster.workers.forEach(worker -> worker.transferring.clear());
    ChangeStatus slow = cluster.awaitState("slow", ChangeState.APPLIED);

    assertThat(first.finishedUs() - first.submittedUs()).isLessThan(1_000_000);
    assertThat(List.of(first.epoch(), second.epoch(), slow.epoch())).isSorted();
    assertThat(cluster.getComponent("filter-0").revisions().getLast())
        .matches(
            revision ->
                revision.epoch() == slow.epoch() && revision.preparedEpoch() == preparedEpoch);
    assertThat(
            cluster
                .log
                .readState()
                .desired()
                .savedStates()
                .findRestorePoint("slow")
                .orElseThrow()
                .snapshotsByComponent()
                .values())
        .extracting(snapshot -> snapshot.id().tick())
        .containsExactly(slow.epoch());
  }

  @ParameterizedTest
  @CsvSource({
    "filter-0, filter-0",
    "filter-0, estimator-0",
    "estimator-0, estimator-1",
    "filter-0, hub"
  })
  void anEditOfANeighborOrWithACommonOneWaits(String heldName, String laterName) {
    holdEdit("held", createUpgrade(heldName));

    submitEdit("later", false, network -> network.getComponent(laterName).params.put("gain", "3"));
    cluster.runSeconds(2);

    assertThat(cluster.getChange("later").reason()).isEqualTo("change held must finish first");
  }

  @Test
  void aRollbackGivesTheChangesBehindItNewNumbers() {
    cluster.workers.forEach(worker -> worker.unrehearsed.addAll(List.of("control-0", "control-1")));
    submitEdit("cancelled", false, createUpgrade("control-0"));
    submitEdit("behind", false, createUpgrade("control-1"));
    cluster.awaitState("behind", ChangeState.PREPARING);
    long firstEpoch = getTransition("behind").epoch();

    cluster.awaitResult(cluster.service.cancelChange(ManagerFixture.USER, "cancelled"));
    cluster.workers.forEach(worker -> worker.unrehearsed.clear());

    assertThat(cluster.awaitState("behind", ChangeState.APPLIED).epoch()).isGreaterThan(firstEpoch);
  }

  @Test
  void anOvertakenHeldChangeIsRehearsedAgainBeforeItsCommit() {
    holdEdit("held", createUpgrade("filter-0"));
    submitEdit("other", false, createUpgrade("control-1"));
    cluster.awaitState("other", ChangeState.APPLIED);
    cluster.workers.forEach(worker -> worker.unrehearsed.add("control-1"));
    cluster.runSeconds(1);

    CompletableFuture<ChangeStatus> commit = cluster.service.commitChange("approver", "held");
    cluster.runSeconds(2);
    assertThat(cluster.getChange("held").reason()).startsWith("control-1 has 0 of");
    cluster.workers.forEach(worker -> worker.unrehearsed.clear());

    assertThat(cluster.awaitResult(commit).decidedBy()).isEqualTo("approver");
    cluster.awaitState("held", ChangeState.APPLIED);
  }

  @Test
  void aDeferredChangeSwitchesTheGroupsThatOthersHaveAdded() {
    holdEdit("held", createUpgrade("filter-0"));
    submitEdit(
        "addition",
        false,
        network -> {
          network.addComponent("relay", "control-1");
          network.substations.put("mill", new SubstationSpec("mill", "relay", "mill"));
        });
    cluster.awaitState("addition", ChangeState.APPLIED);
    cluster.runSeconds(1);

    assertThat(getTransition("held").rehearsedStreamIds())
        .contains(cluster.getComponent("relay").streamId());
    cluster.awaitResult(cluster.service.commitChange("approver", "held"));
    assertThat(cluster.awaitState("held", ChangeState.APPLIED).substations())
        .containsExactlyInAnyOrder("sub-0", "sub-1", "sub-2", "mill");
  }

  @Test
  void rewiringsThatCouldFormALoopRunOneAfterAnother() {
    submitEdit("monitors", false, ConnectedChangesTest::addChains);
    cluster.awaitState("monitors", ChangeState.APPLIED);
    submitChainEdit(
        "first",
        true,
        network -> network.getComponent("left-0").inputs = List.of("sub-0", "right-3"));
    cluster.awaitState("first", ChangeState.HELD);

    submitChainEdit(
        "second",
        false,
        network -> network.getComponent("right-0").inputs = List.of("sub-1", "left-3"));
    cluster.runSeconds(2);
    assertThat(cluster.getChange("second").reason()).isEqualTo("change first must finish first");
    cluster.awaitResult(cluster.service.commitChange("approver", "first"));

    assertThat(cluster.awaitState("second", ChangeState.REFUSED).reason()).contains("loop through");
  }

  @Test
  void aRevertSendsAConflictingChangeBackToTheQueue() {
    submitEdit("regretted", false, createInsertion("control-1"));
    cluster.awaitState("regretted", ChangeState.APPLIED);
    holdEdit("held", createInsertion("filter-0"));

    cluster.submitRevert("undo", "regretted", false);

    cluster.awaitState("undo", ChangeState.APPLIED);
    cluster.awaitState("held", ChangeState.HELD);
  }

  @Test
  void aChangeThatWaitsForAnythingElseIsOvertakenAndStillApplied() {
    cluster.workers.forEach(worker -> worker.unrehearsed.add("control-0"));
    submitEdit("stuck", false, createUpgrade("control-0"));

    submitEdit("other", false, createUpgrade("control-1"));
    ChangeStatus other = cluster.awaitState("other", ChangeState.APPLIED);
    cluster.workers.forEach(worker -> worker.unrehearsed.clear());

    assertThat(other.finishedUs() - other.submittedUs()).isLessThan(2_000_000);
    cluster.awaitState("stuck", ChangeState.APPLIED);
  }

  /** Planning sees both other changes applied, or neither. Only one of them frees time. */
  @Test
  void admissionIsRepeatedOnTheChangesThatWereCommitted() {
    submitEdit("load", false, network -> pinSteps(network, 20_000, 5, 5));
    cluster.awaitState("load", ChangeState.APPLIED);
    Network base = editGrid(network -> pinSteps(network, 20_000, 5, 5));
    Map<String, Network> networks = new LinkedHashMap<>();
    networks.put("relief", editGrid(network -> pinSteps(network, 5, 5, 5)));
    networks.put("first", editGrid(network -> pinSteps(network, 20_000, 15_000, 5)));
    networks.put("second", editGrid(network -> pinSteps(network, 20_000, 5, 15_000)));
    networks.forEach(
        (id, network) -> {
          submitRequest(id, true, base, network);
          cluster.awaitState(id, ChangeState.HELD);
        });
    cluster.runSeconds(1);

    cluster.awaitResult(cluster.service.commitChange("approver", "first"));
    cluster.awaitState("first", ChangeState.APPLIED);
    cluster.runSeconds(1);
    var _ = cluster.service.commitChange("approver", "second");
    cluster.runSeconds(3);

    assertThat(cluster.getChange("second").reason()).isEqualTo("change relief must finish first");
    cluster.awaitResult(cluster.service.commitChange("approver", "relief"));
    cluster.awaitState("second", ChangeState.APPLIED);
  }

  @Test
  void changesAreSpacedUntilACutRetiresTheirEpochs() {
    submitEdit("chains", false, ConnectedChangesTest::addChains);
    cluster.awaitState("chains", ChangeState.APPLIED);
    for (int index = 0; index < 1_023; index++) {
      submitEdit("empty-" + index, false, _ -> {});
      assertThat(measureWaitMs("empty-" + index)).isLessThan(1_000);
    }

    submitChainEdit("left", false, createUpgrade("left-3"));
    submitChainEdit("right", false, createUpgrade("right-3"));
    assertThat(measureWaitMs("left")).isBetween(4_500L, 7_000L);
    assertThat(measureWaitMs("right")).isBetween(4_500L, 7_000L);

    // The cut needs the restore point of the last swap.
    cluster.runSeconds(2);
    cluster.takeCheckpoint();
    assertThat(cluster.getComponent("left-3").revisions()).hasSize(1);
    submitChainEdit("after-cut", false, createUpgrade("left-0"));
    assertThat(measureWaitMs("after-cut")).isLessThan(1_000);
  }

  private long measureWaitMs(String id) {
    long startUs = cluster.simulation.getUnixUs();
    cluster.awaitState(id, ChangeState.APPLIED);
    return (cluster.simulation.getUnixUs() - startUs) / 1_000;
  }

  private static void pinSteps(TestNetwork network, long... wcetsUs) {
    for (int index = 0; index < wcetsUs.length; index++) {
      network.getComponent("control-" + index).wcetUs = wcetsUs[index];
      network.getComponent("control-" + index).nodes = List.of("worker-2", "worker-3");
    }
  }

  private static void addChains(TestNetwork network) {
    for (int index = 0; index < 4; index++) {
      network.addComponent("left-" + index, index == 0 ? "sub-0" : "left-" + (index - 1));
      network.addComponent("right-" + index, index == 0 ? "sub-1" : "right-" + (index - 1));
    }
  }

  private static Consumer<TestNetwork> createUpgrade(String name) {
    return network -> network.getComponent(name).version = "2";
  }

  private static Consumer<TestNetwork> createInsertion(String consumer) {
    return network -> {
      network.addComponent("before-" + consumer, network.getComponent(consumer).inputs.getFirst());
      network.getComponent(consumer).inputs = List.of("before-" + consumer);
    };
  }

  private static Network editGrid(Consumer<TestNetwork> edit) {
    TestNetwork network = new TestNetwork(3);
    network.connectRegions();
    edit.accept(network);
    return network.build();
  }

  private void submitEdit(String id, boolean hold, Consumer<TestNetwork> edit) {
    submitRequest(id, hold, editGrid(_ -> {}), editGrid(edit));
  }

  private void submitChainEdit(String id, boolean hold, Consumer<TestNetwork> edit) {
    Consumer<TestNetwork> chains = ConnectedChangesTest::addChains;
    submitRequest(id, hold, editGrid(chains), editGrid(chains.andThen(edit)));
  }

  private void submitRequest(String id, boolean hold, Network base, Network network) {
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER, new ChangeRequest(id, network, null, hold, "").withBase(base)));
  }

  private void holdEdit(String id, Consumer<TestNetwork> edit) {
    submitEdit(id, true, edit);
    cluster.awaitState(id, ChangeState.HELD);
  }

  private Transition getTransition(String id) {
    return requireNonNull(cluster.log.readState().desired().findTransition(id));
  }
}
