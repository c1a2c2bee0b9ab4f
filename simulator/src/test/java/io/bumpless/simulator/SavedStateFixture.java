package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.engine.Interpreter;
import io.bumpless.engine.StateCopies;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.protocol.api.StateExportRequest;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StateService;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * A simulated cluster with one substation and one probe, and the expected effect of each change.
 */
final class SavedStateFixture {
  static final String COMPONENT = "estimator";
  private static final String SUBSTATION = "north";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Simulation simulation;
  final SubstationFeed feed;
  final SimulatedCluster cluster;

  /** What the sequential interpreter does before each tick. */
  private final NavigableMap<Long, Consumer<Interpreter>> actionsByTick = new TreeMap<>();

  private int nextId = 1;

  SavedStateFixture(long seed) {
    this(seed, 3);
  }

  SavedStateFixture(long seed, int workerCount) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 3, workerCount);
    feed = new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
  }

  static Network createNetwork(
      String name, int version, int stateFormat, long stateBytes, int replicas) {
    SortedMap<String, String> params =
        new TreeMap<>(
            Map.of(
                "state_bytes",
                "" + stateBytes,
                "writes_per_tick",
                "64",
                "state_format",
                "" + stateFormat));
    ComponentDefinition definition =
        new ComponentDefinition(
            name,
            "probe",
            null,
            "" + version,
            List.of(SUBSTATION),
            List.of(),
            200,
            params,
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec(SUBSTATION, name, null)),
        List.of(new ComponentSpec(definition, replicas, List.of())));
  }

  List<SimulatedNode> getNodes(NodeRole role) {
    return cluster.getTopology().getNames(role).stream().map(simulation::getNode).toList();
  }

  ChangeStatus applyNetwork(Network network) {
    return applyNetwork(network, Map.of(), false);
  }

  ChangeStatus applyNetwork(Network network, Map<String, Long> importedStates, boolean saveState) {
    ChangeRequest request =
        new ChangeRequest(
            "change-" + nextId++,
            network,
            null,
            false,
            "",
            new TreeMap<>(importedStates),
            saveState);
    return awaitChange(network, service -> service.submitChange("operator", request));
  }

  /** Holds a change, runs {@code whileHeld}, commits it, and runs {@code afterCommit} at once. */
  ChangeStatus applyHeldNetwork(Network network, Runnable whileHeld, Runnable afterCommit) {
    ChangeRequest request = new ChangeRequest("change-" + nextId++, network, null, true, "");
    Function<OperatorService, CompletableFuture<? extends ChangeStatus>> submission =
        service -> service.submitChange("operator", request);
    waitUntil(() -> callLeader(submission).state() == ChangeState.HELD, "the change is held");
    whileHeld.run();
    callLeader(service -> service.commitChange("operator", request.id()));
    afterCommit.run();
    return awaitChange(network, submission);
  }

  ChangeStatus applyNetworkWithInputLoss(Network network) {
    ChangeRequest request =
        new ChangeRequest("change-" + nextId++, network, null, false, "").withInputLoss(true);
    return awaitChange(network, service -> service.submitChange("operator", request));
  }

  void waitUntil(BooleanSupplier condition, String description) {
    long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowNs()).as(description).isLessThan(deadlineNs);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  ClusterStatus fetchStatus() {
    return callLeader(OperatorService::getStatus);
  }

  void waitForNextCut() {
    long tick = NetworkGenerator.TIMING.getTickAt(simulation.getUnixUs());
    waitUntil(() -> fetchStatus().regions().getFirst().cutTick() > tick, "a cut completes");
  }

  /** Returns the workers that run the only component. */
  List<SimulatedNode> fetchHosts() {
    String region = fetchStatus().regions().getFirst().name();
    List<ComponentStatus> components = callLeader(service -> service.listComponents(region));
    return components.getFirst().nodes().stream().map(simulation::getNode).toList();
  }

  ChangeStatus restoreState(ChangeStatus reverted, Network expectedNetwork) {
    return revertChange(reverted, expectedNetwork, true);
  }

  ChangeStatus revertChange(ChangeStatus reverted, Network expectedNetwork, boolean restoreState) {
    RevertRequest request =
        new RevertRequest("change-" + nextId++, reverted.id(), false, restoreState, "");
    return awaitChange(expectedNetwork, service -> service.revertChange("operator", request));
  }

  StateExport createExport() {
    return createExport(Duration.ofSeconds(1));
  }

  /** Starts an export, and describes it after {@code copyTime}. */
  StateExport createExport(Duration copyTime) {
    return createExport(COMPONENT, copyTime);
  }

  byte[] exportSnapshot(String component) {
    return downloadExport(createExport(component, Duration.ofSeconds(1)), () -> {});
  }

  private StateExport createExport(String component, Duration copyTime) {
    StateExportRequest request = new StateExportRequest(nextId++, component);
    String worker = callStateService(service -> service.startExport("operator", request)).worker();
    simulation.runFor(copyTime);
    return callStateService(service -> service.describeExport(worker, request.id()));
  }

  /** Reads an export, and runs {@code afterChunk} between its chunks. */
  byte[] downloadExport(StateExport export, Runnable afterChunk) {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    while (snapshot.size() < export.sizeBytes()) {
      long offset = snapshot.size();
      snapshot.writeBytes(
          callStateService(service -> service.readExport(export.worker(), export.id(), offset)));
      afterChunk.run();
    }
    assertThat(computeCrc32c(snapshot.toByteArray())).isEqualTo(export.crc32c());
    return snapshot.toByteArray();
  }

  long importSnapshot(byte[] snapshot) {
    return importSnapshot(snapshot, computeCrc32c(snapshot));
  }

  long importSnapshot(byte[] snapshot, long crc32c) {
    StateImport request = new StateImport(nextId++, snapshot.length, crc32c);
    callStateService(service -> service.startImport("operator", request));
    for (int next = 0; next < snapshot.length; next += StateService.CHUNK_BYTES) {
      int offset = next;
      byte[] chunk =
          Arrays.copyOfRange(
              snapshot, offset, Math.min(snapshot.length, offset + StateService.CHUNK_BYTES));
      callStateService(service -> service.writeImport(request.id(), offset, chunk));
    }
    return request.id();
  }

  <T> T callStateService(Function<StateService, CompletableFuture<? extends T>> call) {
    return callLeader(service -> call.apply(service.getStateService()));
  }

  void runBeforeTick(long tick, Consumer<Interpreter> action) {
    actionsByTick.merge(tick, action, Consumer::andThen);
  }

  /** Returns the interpreter's state before any change of {@code tick}, once it has got there. */
  CompletableFuture<byte[]> captureState(long tick) {
    CompletableFuture<byte[]> snapshot = new CompletableFuture<>();
    Consumer<Interpreter> capture =
        interpreter -> snapshot.complete(StateCopies.copyToBytes(interpreter.getState(COMPONENT)));
    actionsByTick.merge(tick, capture, (changes, _) -> capture.andThen(changes));
    return snapshot;
  }

  /**
   * Expects {@code component} to start from {@code snapshot} at the activation of {@code change}.
   */
  void expectState(ChangeStatus change, String component, Supplier<byte[]> snapshot) {
    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
    runBeforeTick(
        change.activationTick(),
        interpreter ->
            interpreter.replaceState(component, StateCopies.restoreState(snapshot.get())));
  }

  /**
   * Compares every command with the sequential interpreter's, and returns the count of late ones.
   */
  int checkHistory() {
    simulation.runFor(Duration.ofSeconds(2));
    feed.drainCycles();
    assertThat(feed.getLastTick()).isGreaterThan(actionsByTick.lastKey());
    int lateCount = 0;
    try (Interpreter interpreter = new Interpreter(_ -> ComponentCode.getBuiltIn())) {
      for (long tick = actionsByTick.firstKey(); tick <= feed.getLastTick(); tick++) {
        actionsByTick.getOrDefault(tick, _ -> {}).accept(interpreter);
        SubstationFeed.CycleId id = new SubstationFeed.CycleId(SUBSTATION, tick);
        CycleResult result = feed.getResults().get(id);
        if (result == null || result.input() != InputAnswer.ACCEPTED) {
          interpreter.runTick(tick, _ -> null, (_, _) -> false);
          continue;
        }
        interpreter.runTick(tick, _ -> feed.getSentPayloads().get(id), (_, _) -> false);
        var command = requireNonNull(result.command());
        assertThat(command.payload())
            .as("tick %d", tick)
            .isEqualTo(interpreter.getCommand(SUBSTATION).copyPayload());
        lateCount += command.receivedUs() > NetworkGenerator.TIMING.deadlineUs() ? 1 : 0;
      }
    }
    return lateCount;
  }

  private static long computeCrc32c(byte[] snapshot) {
    CRC32C checksum = new CRC32C();
    checksum.update(snapshot);
    return checksum.getValue();
  }

  private ChangeStatus awaitChange(
      Network network,
      Function<OperatorService, CompletableFuture<? extends ChangeStatus>> submission) {
    long deadlineNs = simulation.getNowNs() + TIMEOUT.toNanos();
    ChangeStatus status = callLeader(submission);
    while (!status.state().isFinal()) {
      assertThat(simulation.getNowNs()).as(status.reason()).isLessThan(deadlineNs);
      simulation.runFor(Duration.ofMillis(20));
      status = callLeader(submission);
    }
    if (status.state() == ChangeState.APPLIED) {
      runBeforeTick(status.activationTick(), interpreter -> interpreter.switchNetwork(network));
      feed.setSubstations(List.of(SUBSTATION));
    }
    return status;
  }

  /** Repeats {@code call} on every manager until one gives an answer other than unavailable. */
  <T> T callLeader(Function<OperatorService, CompletableFuture<? extends T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    for (long second = 0; second < TIMEOUT.toSeconds() && !answer.isDone(); second++) {
      cluster.callManagers(
          service -> {
            var _ =
                call.apply(service)
                    .whenComplete(
                        (value, failure) -> {
                          if (failure == null) {
                            answer.complete(value);
                          } else if (!(failure.getCause() instanceof ApiException error
                              && error.getCode() == ApiException.Code.UNAVAILABLE)) {
                            answer.completeExceptionally(failure);
                          }
                        });
          });
      simulation.runUntil(answer::isDone, Duration.ofSeconds(1));
    }
    assertThat(answer).isDone();
    return answer.join();
  }
}
