package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;

/** One production manager with fake gateways and workers, in simulated time. */
final class ManagerFixture {
  static final String MANAGER = "manager-0";
  static final String USER = "operator";
  static final Duration REPAIR_DELAY = ManagerSettings.DEFAULT.repairDelay();
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  final Simulation simulation = new Simulation(1);
  final FakeLog log = new FakeLog();
  final List<FakeWorker> workers = new ArrayList<>();
  final List<FakeGateway> gateways = new ArrayList<>();
  final Map<Long, Epoch> decisions = new HashMap<>();
  final TestNetwork network = new TestNetwork(2);
  OperatorService service;
  private final List<Topology.Node> nodes = new ArrayList<>();
  private final List<Topology.Node> removedNodes = new ArrayList<>();
  private Manager manager;

  /** Starts the nodes. Worker N is in zone N % 2. */
  ManagerFixture(int workerCount) {
    nodes.add(new Topology.Node(MANAGER, NodeRole.MANAGER, "zone-0", 0));
    for (int index = 0; index < 3; index++) {
      gateways.add(new FakeGateway(decisions));
      nodes.add(new Topology.Node("gateway-" + index, NodeRole.GATEWAY, "zone-" + index, 0));
      simulation.addNode("gateway-" + index, gateways.getLast()::attachTo).start();
    }
    for (int index = 0; index < workerCount; index++) {
      workers.add(new FakeWorker());
      nodes.add(
          new Topology.Node("worker-" + index, NodeRole.WORKER, "zone-" + index % 2, 1L << 30));
      simulation.addNode("worker-" + index, workers.getLast()::attachTo).start();
    }
    Topology topology = new Topology(List.copyOf(nodes), List.of());
    simulation.addNode(MANAGER, environment -> createManager(environment, topology)).start();
  }

  static ManagerFixture createRunning() {
    ManagerFixture fixture = new ManagerFixture(4);
    fixture.applyChange("initial");
    return fixture;
  }

  ChangeStatus submitChange(String id) {
    return awaitResult(
        service.submitChange(USER, new ChangeRequest(id, network.build(), null, false, "")));
  }

  /** Returns the initial network with {@code edit}. */
  static Network editNetwork(Consumer<TestNetwork> edit) {
    TestNetwork edited = new TestNetwork(2);
    edit.accept(edited);
    return edited.build();
  }

  /** Submits {@code edit} with the initial network as its base. */
  ChangeStatus submitEdit(String id, boolean hold, Consumer<TestNetwork> edit) {
    return awaitResult(
        service.submitChange(
            USER,
            new ChangeRequest(id, editNetwork(edit), null, hold, "")
                .withBase(editNetwork(_ -> {}))));
  }

  /** Submits {@code edit} of {@link #network}, with that network as its base. */
  ChangeStatus submitNextEdit(String id, boolean hold, Consumer<TestNetwork> edit) {
    Network base = network.build();
    edit.accept(network);
    return awaitResult(
        service.submitChange(
            USER, new ChangeRequest(id, network.build(), null, hold, "").withBase(base)));
  }

  ChangeStatus holdChange(String id) {
    awaitResult(service.submitChange(USER, new ChangeRequest(id, network.build(), null, true, "")));
    return awaitState(id, ChangeState.HELD);
  }

  ChangeStatus applyChange(String id) {
    submitChange(id);
    return awaitState(id, ChangeState.APPLIED);
  }

  void submitRevert(String id, String revertedId, boolean resetState) {
    awaitResult(service.revertChange(USER, new RevertRequest(id, revertedId, resetState, "")));
  }

  /** Appends the entry that a release with log format 2 stored for {@code request}. */
  void logFormatTwoRevert(RevertRequest request) {
    log.propose(
        encodeInFormatTwo(
            new LogEntry.Revert(request, new LogEntry.Origin(USER, simulation.getUnixUs()))));
    runSeconds(1);
  }

  static byte[] encodeInFormatTwo(LogEntry entry) {
    return encodeInFormat(2, entry);
  }

  static byte[] encodeInFormat(int version, LogEntry entry) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(version);
    try (DeflaterOutputStream compressed = new DeflaterOutputStream(bytes)) {
      compressed.write(Codec.of(LogEntry.class, version).encode(entry));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Logs a resolution that replaces the trust of the component {@code name}. */
  void logTrust(String name, ComponentTrust trust) {
    log.propose(
        VersionedCodec.ENTRY.encode(
            new LogEntry.Resolve(
                log.readState().desired().version(),
                Map.of(),
                Map.of(getComponent(name).streamId(), trust),
                List.of(),
                new LogEntry.Origin(LogEntry.Origin.MANAGER, simulation.getUnixUs()),
                List.of(),
                Map.of())));
    runSeconds(1);
    assertThat(getComponent(name).trust()).isEqualTo(trust);
  }

  ChangeStatus getChange(String id) {
    return awaitResult(service.awaitChange(id, null, 0));
  }

  ChangeStatus awaitState(String id, ChangeState expected) {
    ChangeStatus status = getChange(id);
    for (ChangeState known = null;
        status.state() != known && status.state() != expected && !status.state().isFinal(); ) {
      known = status.state();
      status = awaitResult(service.awaitChange(id, known, TIMEOUT.toMillis() - 1000));
    }
    assertThat(status.state()).as("state of %s", status).isEqualTo(expected);
    return status;
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    assertThat(simulation.runUntil(result::isDone, TIMEOUT)).isTrue();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ApiException cause ? cause : e;
    }
  }

  void runSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  void crashNodes(String... names) {
    Stream.of(names).forEach(name -> simulation.getNode(name).crash());
  }

  void startNodes(String... names) {
    Stream.of(names).forEach(name -> simulation.getNode(name).start());
  }

  /** Adds a worker in revision 1. A restarted manager has the initial topology again. */
  void addWorker(String name) {
    FakeWorker worker = new FakeWorker();
    worker.clusterRevision = 1;
    workers.add(worker);
    simulation.addNode(name, worker::attachTo).start();
    nodes.add(new Topology.Node(name, NodeRole.WORKER, name, 1L << 30, 1));
    updateTopology();
  }

  void removeNode(String name) {
    crashNodes(name);
    nodes.stream().filter(node -> node.name().equals(name)).forEach(removedNodes::add);
    nodes.removeAll(removedNodes);
    updateTopology();
  }

  void updateTopology() {
    manager.updateTopology(getTopology());
  }

  Topology getTopology() {
    return new Topology(List.copyOf(nodes), List.of(), List.copyOf(removedNodes));
  }

  void replaceLeader() {
    crashNodes(MANAGER);
    startNodes(MANAGER);
    simulation.runFor(Duration.ofMillis(1));
  }

  /** Makes every worker report snapshots of the current tick, and returns that tick. */
  long takeCheckpoint() {
    long tick = getTick();
    workers.forEach(worker -> worker.checkpointTick = tick);
    runSeconds(7);
    return tick;
  }

  /** Makes {@code replicaCount} replicas report a problem that lasts a second from now. */
  void reportProblem(String name, StepStatistics.ProblemKind kind, int replicaCount) {
    reportProblem(name, kind, replicaCount, getTick());
  }

  void reportProblem(
      String name, StepStatistics.ProblemKind kind, int replicaCount, long firstTick) {
    DeployedComponent component = getComponent(name);
    var problem =
        new StepStatistics.Problem(
            component.streamId(),
            component.revisions().getLast().epoch(),
            kind,
            firstTick,
            getTick() + 20,
            "test problem",
            2_000_000);
    for (String host : getHosts(name).subList(0, replicaCount)) {
      workers.get(Integer.parseInt(host.substring("worker-".length()))).steps =
          new StepStatistics(0, List.of(problem), List.of());
    }
  }

  long getTick() {
    return TestNetwork.TIMING.getTickAt(simulation.getUnixUs());
  }

  Deployment getDeployment() {
    return log.readState().desired().deployment();
  }

  DeployedComponent getComponent(String name) {
    return getDeployment().components().values().stream()
        .filter(component -> component.spec().name().equals(name) && !component.isRemoved())
        .findFirst()
        .orElseThrow();
  }

  List<String> getHosts(String name) {
    return getComponent(name).hosting().hosts();
  }

  private Manager createManager(Environment environment, Topology topology) {
    manager =
        new Manager(environment, topology, log.attachTo(environment), ManagerSettings.DEFAULT);
    service = manager.createOperatorService(action -> environment.scheduler().schedule(0, action));
    return manager;
  }
}
