package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StateService;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A component whose steps fail keeps its state through plans and through a restore. */
class FailingComponentTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(LastTickType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  private final SavedStateFixture fixture = createCluster();

  @Test
  @ExpectedToFail(
      value = "Bug 8: steps fail from a failed migration until its automatic revert",
      withExceptions = AssertionError.class)
  void failsNoCycleWhenAMigrationFailsAfterTheCommit() {
    failMigration(createNetwork(1, 0));

    assertThat(fixture.feed.getResults().values()).noneMatch(result -> result.hasFailed());
  }

  @Test
  void keepsCommandingWhenAMigrationFailsAfterTheCommit() {
    failMigration(createNetwork(1, 0));

    List<ChangeStatus> changes = fixture.callLeader(service -> service.listChanges(0, 10));
    ChangeStatus revert = changes.getLast();
    assertThat(revert.revertedId()).isEqualTo("change-2");
    assertThat(revert.state()).isEqualTo(ChangeState.APPLIED);
    assertThat(revert.comment()).contains("was not migrated");
    assertThat(revert.activationTick() - changes.get(1).activationTick()).isLessThan(40);

    assertThat(listProblemKinds(fixture)).isEmpty();
  }

  @Test
  void revertsAFailedMigrationWhileOneOfTwoReplicasIsDown() {
    List<SimulatedNode> workers = fixture.getNodes(NodeRole.WORKER);
    List<String> hosts = workers.stream().limit(2).map(SimulatedNode::getName).toList();
    fixture.applyNetwork(pinComponent(createNetwork(1, 0), hosts));
    fixture.waitForNextCut();
    workers.getFirst().crash();

    applyFailingMigration(limitTick -> pinComponent(createNetwork(2, limitTick), hosts));

    assertThat(listRevertStates()).contains(ChangeState.APPLIED);
  }

  @Test
  void revertsAFailedMigrationBesideASuccessfulOne() {
    failOneOfTwoMigrations();

    assertThat(listRevertStates()).contains(ChangeState.APPLIED);
    assertThat(listProblemKinds(fixture)).isEmpty();
    ChangeStatus change = fixture.callLeader(service -> service.awaitChange("change-2", null, 0));
    assertThat(change.revertedBy()).isEmpty();
  }

  @Test
  void restoringRevertKeepsTheStateOfAComponentThatAPartialRevertHasCured() {
    failOneOfTwoMigrations();
    assertThat(listRevertStates()).contains(ChangeState.APPLIED);

    assertThat(revertWithRestore("remainder").warnings())
        .contains("the change starts second from a saved state");
    assertThat(revertWithRestore("repetition").warnings())
        .anyMatch(
            warning ->
                warning.contains(SavedStateFixture.COMPONENT)
                    && warning.endsWith("from a saved state"));
  }

  @Test
  void restoringRevertKeepsTheStateOfAComponentThatWasRemovedAndAddedAgain() {
    Network first = createNetwork(1, Long.MAX_VALUE);
    Network second = createNetwork(2, Long.MAX_VALUE);
    fixture.applyNetwork(addSecondComponent(first, first, "north"));
    fixture.applyNetwork(addSecondComponent(second, second, "north"));
    fixture.applyNetwork(second);
    fixture.applyNetwork(addSecondComponent(second, first, "north"));
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(revertWithRestore("undo").warnings())
        .contains("the change starts " + SavedStateFixture.COMPONENT + " from a saved state");
  }

  @Test
  void restoringRevertKeepsTheStateOfAComponentThatItsChangeRemovedAndAnotherAdded() {
    Network first = createNetwork(1, Long.MAX_VALUE);
    Network second = createNetwork(2, Long.MAX_VALUE);
    fixture.applyNetwork(addSecondComponent(first, first, "north"));
    fixture.applyNetwork(second);
    fixture.applyNetwork(addSecondComponent(second, first, "north"));
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(revertWithRestore("undo").warnings())
        .contains("the change starts " + SavedStateFixture.COMPONENT + " from a saved state");
  }

  private ChangeStatus revertWithRestore(String id) {
    fixture.callLeader(
        service ->
            service.revertChange("operator", new RevertRequest(id, "change-2", false, true, "")));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    ChangeStatus revert = fixture.callLeader(service -> service.awaitChange(id, null, 0));
    assertThat(revert.state()).as(revert.reason()).isEqualTo(ChangeState.APPLIED);
    return revert;
  }

  private void failOneOfTwoMigrations() {
    fixture.applyNetwork(
        addSecondComponent(
            createNetwork(1, 0),
            createNetwork(1, Map.of("limit_tick", "0", "is_first", "true"), SHA256),
            "north"));

    applyFailingMigration(
        limitTick ->
            addSecondComponent(
                createNetwork(2, limitTick), createNetwork(2, Long.MAX_VALUE), "north"));
  }

  @Test
  void partialRevertLeavesAnEarlierWatchedChangeAlone() {
    Network second = createNetwork(1, Map.of("limit_tick", "0", "is_first", "true"), SHA256);
    fixture.applyNetwork(addSecondComponent(createNetwork(1, 0), second, "north"));
    fixture.callLeader(
        service ->
            service.setSafeguard(
                "administrator", new SafeguardRequest(Safeguard.AUTO_REVERT, true, "")));
    ChangeStatus earlier =
        fixture.applyNetwork(
            addSecondComponent(
                createNetwork(1, Map.of("limit_tick", "0", "is_first", "false"), SHA256),
                second,
                "north"));
    assertThat(earlier.state()).as(earlier.reason()).isEqualTo(ChangeState.APPLIED);

    applyFailingMigration(
        limitTick ->
            addSecondComponent(
                createNetwork(
                    2, Map.of("limit_tick", Long.toString(limitTick), "is_first", "false"), SHA256),
                createNetwork(2, Long.MAX_VALUE),
                "north"));

    assertThat(listRevertStates()).containsExactly(ChangeState.REFUSED, ChangeState.APPLIED);
  }

  @Test
  void revertsNoFailedMigrationAloneIfItsConsumerHasMigrated() {
    fixture.applyNetwork(
        addSecondComponent(
            createNetwork(1, 0),
            createNetwork(1, Map.of("limit_tick", "0", "is_first", "true"), SHA256),
            SavedStateFixture.COMPONENT));

    applyFailingMigration(
        limitTick ->
            addSecondComponent(
                createNetwork(2, limitTick),
                createNetwork(2, Long.MAX_VALUE),
                SavedStateFixture.COMPONENT));

    assertThat(listRevertStates()).containsExactly(ChangeState.REFUSED);
  }

  @Test
  void plansWithTheFormatThatAFailedMigrationLeft() {
    failMigration();

    PlanReport plan = fixture.callLeader(service -> service.planChange(createNetwork(3, 0)));

    assertThat(plan.deletedState()).containsOnlyKeys(SavedStateFixture.COMPONENT);
  }

  @Test
  void restoresAStateThatAFailedMigrationLeft() {
    Network network = failMigration();
    byte[] snapshot = exportSnapshot(fixture);

    SavedStateFixture restored = restoreCluster(network, snapshot, List.of());

    assertThat(listProblemKinds(restored)).contains(Problem.Kind.STEPS_FAILING);
    assertThat(clearHistoryHash(exportSnapshot(restored))).isEqualTo(clearHistoryHash(snapshot));
    restored.applyNetwork(createNetwork(3, Long.MAX_VALUE));
    restored.waitUntil(() -> listProblemKinds(restored).isEmpty(), "the corrected version runs");
  }

  @Test
  void restoresResolutionsAndSafeguardsWithTheNetwork() {
    Network network = createNetwork(1, 0);
    fixture.applyNetwork(network);

    SavedStateFixture restored =
        restoreCluster(network, exportSnapshot(fixture), List.of(SavedStateFixture.COMPONENT));

    Administration administration = restored.callLeader(OperatorService::getAdministration);
    assertThat(administration.safeguards()).containsExactly(Safeguard.AUTO_REVERT);
    assertThat(listProblemKinds(restored))
        .contains(Problem.Kind.COMPONENT_FAILED, Problem.Kind.COMMANDS_STOPPED);
    NetworkCut cut = restored.callStateService(StateService::describeCut);
    assertThat(cut.regions().getFirst().snapshots().getFirst().isFailed()).isTrue();
  }

  @Test
  void refusesToExportALostStateAfterACut() {
    loseState();

    assertThatThrownBy(fixture::createExport).hasMessageContaining("its state was lost");

    fixture.applyNetwork(createNetwork(2, 0));
    fixture.waitForNextCut();
    assertThat(exportSnapshot(fixture)).isNotEmpty();
  }

  @Test
  void keepsNoRestorePointOfALostStateAfterACut() {
    loseState();
    ChangeStatus change = fixture.applyNetwork(createNetwork(2, 0));
    fixture.waitForNextCut();

    ChangeStatus revert = fixture.restoreState(change, createNetwork(1, 0));

    assertThat(revert.state()).isEqualTo(ChangeState.REFUSED);
    assertThat(revert.reason()).contains("its state was lost");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void reportsUnloadableCodeAndResumesAfterAChange(boolean isRemoval, boolean hasCut)
      throws IOException {
    Runnable allowCuts =
        fixture
            .simulation
            .getNetwork()
            .addFilter(new StatusFilter((_, status) -> hasCut || status.checkpoints().isEmpty()));
    fixture.applyNetwork(createNetwork(1, 0));
    if (hasCut) {
      fixture.waitForNextCut();
    }
    assertThat(fixture.fetchStatus().regions().getFirst().cutTick() > 0).isEqualTo(hasCut);
    if (!hasCut) {
      for (SimulatedNode worker : fixture.getNodes(NodeRole.WORKER)) {
        worker.crash();
        worker.getStorage().list("checkpoint-").forEach(worker.getStorage()::delete);
      }
    }
    allowCuts.run();
    restartWorkersWithoutJar();
    denyJarPermanently();
    fixture.waitUntil(
        () ->
            fixture.fetchStatus().problems().stream()
                .anyMatch(problem -> problem.formatSummary().contains("do not have the JAR")),
        "status names the cause");
    String rebuiltSha256 = uploadRebuiltJar();

    ChangeStatus change =
        isRemoval
            ? fixture.applyNetwork(SavedStateFixture.createNetwork("relay", 1, 1, 1024, 3))
            : fixture.applyNetworkWithInputLoss(createNetwork(2, Long.MAX_VALUE, rebuiltSha256));

    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
    fixture.waitForNextCut();
    fixture.waitUntil(() -> listProblemKinds(fixture).isEmpty(), "the region is healthy");
    assertThat(fixture.feed.getResults().values())
        .filteredOn(result -> result.tick() >= change.activationTick() && result.command() != null)
        .isNotEmpty()
        .noneMatch(result -> result.hasFailed());
  }

  @Test
  void planWarnsThatTheSuccessorOfUnloadableCodeMayLackInputs() throws IOException {
    fixture.applyNetwork(createNetwork(1, 0));
    fixture.waitForNextCut();
    restartWorkersWithoutJar();
    denyJarPermanently();
    fixture.waitUntil(
        () -> listProblemKinds(fixture).contains(Problem.Kind.LOAD_FAILED), "the load fails");
    var request =
        new ChangeRequest(
            "successor", createNetwork(2, Long.MAX_VALUE, uploadRebuiltJar()), null, false, "");

    ChangePreview preview =
        fixture.callLeader(service -> service.previewChange("operator", request));

    assertThat(preview.plan().warnings())
        .anyMatch(warning -> warning.contains("--allow-input-loss"));
  }

  @Test
  void successorOfUnloadableCodeKeepsTheDeliveredTicks() throws IOException {
    checkSuccessorKeepsTheDeliveredTicks(() -> {});
  }

  @Test
  void rollsBackASuccessorThatWouldLackDeliveredTicks() throws IOException {
    checkSuccessorKeepsTheDeliveredTicks(
        () -> {
          Runnable allowJar = denyJarPermanently();

          ChangeStatus change =
              fixture.applyNetwork(createNetwork(2, Long.MAX_VALUE, uploadRebuiltJar()));

          assertThat(change.state()).isEqualTo(ChangeState.ROLLED_BACK);
          assertThat(change.reason()).contains(SavedStateFixture.COMPONENT, "--allow-input-loss");
          allowJar.run();
        });
  }

  /** Bug 620. */
  @Test
  void refusesTheCommitOfAHeldSuccessorOnceItsPredecessorIsUnloadable() throws IOException {
    fixture.applyNetwork(createNetwork(1, 0));
    fixture.waitForNextCut();
    var request =
        new ChangeRequest(
            "held", createNetwork(2, Long.MAX_VALUE, uploadRebuiltJar()), null, true, "");
    fixture.callLeader(service -> service.submitChange("operator", request));
    fixture.waitUntil(() -> fetchChange("held").state() == ChangeState.HELD, "the change is held");

    restartWorkersWithoutJar();
    denyJarPermanently();
    fixture.waitUntil(
        () -> listProblemKinds(fixture).contains(Problem.Kind.LOAD_FAILED), "the load fails");
    fixture.simulation.runFor(Duration.ofSeconds(5));

    fixture.cluster.callManagers(
        service -> {
          var _ = service.commitChange("operator", "held");
        });
    fixture.simulation.runFor(Duration.ofSeconds(20));

    ChangeStatus change = fetchChange("held");
    assertThat(change.state()).isEqualTo(ChangeState.HELD);
    assertThat(change.reason()).contains(SavedStateFixture.COMPONENT, "--allow-input-loss");
  }

  private ChangeStatus fetchChange(String id) {
    return fixture.callLeader(service -> service.awaitChange(id, null, 0));
  }

  private void checkSuccessorKeepsTheDeliveredTicks(Runnable beforeChange) throws IOException {
    fixture.applyNetwork(createNetwork(1, 0));
    fixture.waitForNextCut();
    long cutTick = fixture.fetchStatus().regions().getFirst().cutTick();
    // Snapshots are 40 ticks apart.
    fixture.waitUntil(() -> (getCurrentTick() - cutTick) % 40 / 5 == 4, "time advances");
    long deliveredTick = getCurrentTick() - 5;
    fixture.feed.setSubstations(List.of());
    restartWorkersWithoutJar();
    beforeChange.run();

    fixture.applyNetwork(createNetwork(2, Long.MAX_VALUE, uploadRebuiltJar()));
    fixture.feed.setSubstations(List.of());
    fixture.waitForNextCut();

    byte[] snapshot = exportSnapshot(fixture);
    ByteBuffer lastTick = ByteBuffer.wrap(snapshot, snapshot.length - Long.BYTES, Long.BYTES);
    assertThat(lastTick.order(ByteOrder.LITTLE_ENDIAN).getLong()).isGreaterThan(deliveredTick);
  }

  private String uploadRebuiltJar() {
    byte[] rebuiltJar = Arrays.copyOf(JAR, JAR.length + 1);
    String rebuiltSha256 = Sha256.computeHex(rebuiltJar);
    fixture.callLeader(service -> service.storeArtifact(rebuiltSha256, rebuiltJar));
    return rebuiltSha256;
  }

  private void restartWorkersWithoutJar() throws IOException {
    fixture.getNodes(NodeRole.MANAGER).forEach(SimulatedNode::crash);
    for (SimulatedNode worker : fixture.getNodes(NodeRole.WORKER)) {
      worker.crash();
      worker.getStorage().delete("artifact-" + SHA256);
      worker.start();
    }
    for (int count = 0; count < 20; count++) {
      fixture.simulation.runFor(Duration.ofMillis(100));
      fixture.getNodes(NodeRole.WORKER).forEach(this::denyJar);
    }
    fixture.getNodes(NodeRole.MANAGER).forEach(SimulatedNode::start);
  }

  /** Returns what ends the denial. */
  private Runnable denyJarPermanently() {
    return fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (message instanceof ArtifactMessage.Reply reply && reply.sha256().equals(SHA256)) {
                denyJar(fixture.simulation.getNode(receiver));
                return false;
              }
              return true;
            });
  }

  private void denyJar(SimulatedNode worker) {
    var denial = new ArtifactMessage.Missing(SHA256, true);
    worker.execute(
        () -> fixture.cluster.getWorker(worker.getName()).handleMessage("manager-0", denial));
  }

  private void loseState() {
    fixture.applyNetwork(createNetwork(1, 0));
    fixture.waitForNextCut();
    for (SimulatedNode worker : fixture.getNodes(NodeRole.WORKER)) {
      worker.crash();
      worker.setStorage(new MemoryStorage());
      worker.start();
    }
    fixture.waitUntil(
        () -> listProblemKinds(fixture).contains(Problem.Kind.COMPONENT_FAILED),
        "the state is lost");
    fixture.waitForNextCut();
  }

  /** The first version refuses the automatic revert, so the state keeps its format. */
  private Network failMigration() {
    return failMigration(createNetwork(1, Map.of("limit_tick", "0", "is_first", "true"), SHA256));
  }

  private Network failMigration(Network first) {
    fixture.applyNetwork(first);
    Network network = applyFailingMigration(limitTick -> createNetwork(2, limitTick));
    fixture.waitForNextCut();
    return network;
  }

  private Network applyFailingMigration(LongFunction<Network> networkByLimitTick) {
    long limitTick = getCurrentTick() + 100;
    Network network = networkByLimitTick.apply(limitTick);
    ChangeStatus change =
        fixture.applyHeldNetwork(
            network,
            () ->
                fixture.simulation.runUntil(
                    () -> getCurrentTick() >= limitTick - 1, Duration.ofSeconds(10)),
            () -> {});
    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
    return network;
  }

  private List<ChangeState> listRevertStates() {
    fixture.simulation.runFor(Duration.ofSeconds(5));
    return fixture.callLeader(service -> service.listChanges(0, 10)).stream()
        .filter(change -> !change.revertedId().isEmpty())
        .map(ChangeStatus::state)
        .toList();
  }

  private static Network pinComponent(Network network, List<String> hosts) {
    ComponentDefinition definition = network.components().getFirst().definition();
    return new Network(
        network.timing(),
        network.substations(),
        List.of(new ComponentSpec(definition, hosts.size(), hosts)));
  }

  /** Adds the component of {@code template} to {@code network}, under another name. */
  private static Network addSecondComponent(Network network, Network template, String input) {
    ComponentDefinition old = template.components().getFirst().definition();
    ComponentDefinition second =
        new ComponentDefinition(
            "second",
            old.type(),
            old.artifactSha256(),
            old.version(),
            List.of(input),
            old.delayedInputs(),
            old.wcetUs(),
            old.params(),
            old.onFailedInput(),
            old.stepWhenAbsent());
    return new Network(
        network.timing(),
        network.substations(),
        List.of(network.components().getFirst(), new ComponentSpec(second, 3, List.of())));
  }

  private long getCurrentTick() {
    return NetworkGenerator.TIMING.getTickAt(fixture.simulation.getUnixUs());
  }

  private static SavedStateFixture restoreCluster(
      Network network, byte[] snapshot, List<String> failedComponents) {
    SavedStateFixture restored = createCluster();
    long importId = restored.importSnapshot(snapshot);
    RestoreRequest request =
        new RestoreRequest(
            "change-" + (importId + 1), List.of(Safeguard.AUTO_REVERT), failedComponents);
    restored.callStateService(service -> service.startRestore(request));
    ChangeStatus change =
        restored.applyNetwork(network, Map.of(SavedStateFixture.COMPONENT, importId), false);
    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
    restored.waitForNextCut();
    return restored;
  }

  private static SavedStateFixture createCluster() {
    SavedStateFixture cluster = new SavedStateFixture(1);
    cluster.callLeader(service -> service.storeArtifact(SHA256, JAR));
    return cluster;
  }

  private static byte[] exportSnapshot(SavedStateFixture cluster) {
    return cluster.downloadExport(cluster.createExport(), () -> {});
  }

  /** Waits for the gateways' statistics, which cover the last three seconds. */
  private static List<Problem.Kind> listProblemKinds(SavedStateFixture cluster) {
    cluster.simulation.runFor(Duration.ofSeconds(4));
    return cluster.fetchStatus().problems().stream().map(Problem::kind).toList();
  }

  private static Network createNetwork(int version, long limitTick) {
    return createNetwork(version, limitTick, SHA256);
  }

  private static Network createNetwork(int version, long limitTick, String sha256) {
    return createNetwork(version, Map.of("limit_tick", Long.toString(limitTick)), sha256);
  }

  private static Network createNetwork(int version, Map<String, String> params, String sha256) {
    ComponentDefinition definition =
        new ComponentDefinition(
            SavedStateFixture.COMPONENT,
            LastTickType.NAME,
            sha256,
            Integer.toString(version),
            List.of("north"),
            List.of(),
            200,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", definition.name(), null)),
        List.of(new ComponentSpec(definition, 3, List.of())));
  }

  /** A failed step extends the history, although it changes no record. */
  private static byte[] clearHistoryHash(byte[] snapshot) {
    try (State state = StateCopies.restoreState(snapshot)) {
      state.setHistoryHash(0);
      return StateCopies.copyToBytes(state);
    }
  }
}
