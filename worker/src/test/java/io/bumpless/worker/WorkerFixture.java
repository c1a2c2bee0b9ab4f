package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.DOWNSTREAM;
import static io.bumpless.worker.ScriptedEdge.FIRST_TICK;
import static io.bumpless.worker.ScriptedEdge.INPUT;
import static io.bumpless.worker.ScriptedEdge.UPSTREAM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Simulates real workers that run the chain: substation, upstream, downstream. */
final class WorkerFixture {
  static final Timing TIMING = new Timing(20, 100_000, 40_000);
  static final WorkerAssignment.CheckpointSchedule CHECKPOINTS =
      new WorkerAssignment.CheckpointSchedule(ScriptedEdge.SNAPSHOT_INTERVAL_TICKS, 0, 10_000_000);
  private static final List<String> WORKERS = List.of("a", "b", "c", "d");

  private record Configuration(
      Epoch epoch, ComponentDefinition upstream, ComponentDefinition downstream) {}

  final Simulation simulation = new Simulation(1);
  final List<String> upstreamHosts = new ArrayList<>(List.of("a"));
  final List<String> downstreamHosts = List.of("d");
  int activationDelayTicks;
  int retainedRevisionCount = 2;
  private final List<Configuration> configurations = new ArrayList<>();
  private @Nullable ScriptedEdge edge;
  private final Map<Integer, Integer> cutDigests = new TreeMap<>();
  private long cutTick;
  private long nextTick = FIRST_TICK;

  WorkerFixture() {
    List<Topology.Node> nodes = new ArrayList<>();
    nodes.add(new Topology.Node(ScriptedEdge.NAME, NodeRole.MANAGER, "zone", 0));
    WORKERS.forEach(
        worker -> nodes.add(new Topology.Node(worker, NodeRole.WORKER, worker, 1 << 30)));
    simulation.addNode(ScriptedEdge.NAME, this::createEdge).start();
    for (String worker : WORKERS) {
      simulation
          .addNode(worker, environment -> new Worker(environment, new Topology(nodes, List.of())))
          .start();
    }
    simulation.runFor(Duration.ofMillis(1));
  }

  static ComponentDefinition createDefinition(
      String name, String type, @Nullable String sha256, int version, Map<String, String> params) {
    List<String> inputs = List.of(name.equals("upstream") ? "substation" : "upstream");
    return new ComponentDefinition(
        name,
        type,
        sha256,
        Integer.toString(version),
        inputs,
        List.of(),
        1_000,
        new TreeMap<>(params),
        ComponentDefinition.FailedInputPolicy.FAIL,
        false);
  }

  /** Returns a probe, or its removal if {@code inputIds} is empty. */
  static Revision createRevision(
      int streamId, long epoch, List<Integer> inputIds, Map<String, String> params) {
    var definition =
        new ComponentDefinition(
            "stream-" + streamId,
            "probe",
            null,
            Long.toString(epoch),
            inputIds.stream().map(inputId -> "stream-" + inputId).toList(),
            List.of(),
            100,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Revision(epoch, inputIds.isEmpty() ? null : definition, inputIds);
  }

  WorkerReport.Status pollWorker(String worker) {
    getEdge().sendMessage(worker, new WorkerCommand.Poll(0, true));
    simulation.runFor(Duration.ofMillis(5));
    return requireNonNull(getEdge().statuses.get(worker));
  }

  ScriptedEdge getEdge() {
    return requireNonNull(edge);
  }

  /**
   * Prepares an epoch that activates after {@link #activationDelayTicks}. Workers learn that tick
   * from the gateway.
   */
  void prepareEpoch(ComponentDefinition upstream, ComponentDefinition downstream) {
    Epoch epoch = new Epoch(configurations.size() + 1L, nextTick + activationDelayTicks);
    configurations.add(new Configuration(epoch, upstream, downstream));
    sendAssignments();
    simulation.runFor(Duration.ofMillis(250));
  }

  /** Sends the latest {@link #retainedRevisionCount} revisions; the older ones count as retired. */
  void sendAssignments() {
    List<Configuration> retained =
        configurations.subList(
            Math.max(0, configurations.size() - retainedRevisionCount), configurations.size());
    List<Epoch> epochs =
        retained.stream()
            .map(Configuration::epoch)
            .map(
                epoch ->
                    epoch.activationTick() < nextTick
                        ? epoch
                        : new Epoch(epoch.number(), Epoch.NOT_ACTIVATED))
            .toList();
    List<ComponentPlan> plans =
        List.of(
            createPlan(
                UPSTREAM, upstreamHosts, createRevisions(retained, Configuration::upstream, INPUT)),
            createPlan(
                DOWNSTREAM,
                downstreamHosts,
                createRevisions(retained, Configuration::downstream, UPSTREAM)));
    List<StreamRoute> routes = new ArrayList<>();
    routes.add(
        StreamRoute.createUnvoted(List.of(ScriptedEdge.NAME), List.of(INPUT, ScriptedEdge.GROUP)));
    for (ComponentPlan plan : plans) {
      int hostCount = plan.hosts().size();
      routes.add(
          new StreamRoute(
              plan.hosts(),
              IntStream.range(0, hostCount).boxed().toList(),
              hostCount < 3 ? 1 : 2,
              false,
              0,
              List.of(plan.streamId())));
    }
    for (String worker : WORKERS) {
      var region =
          createRegionPlan(
              plans.stream().filter(plan -> plan.hosts().contains(worker)).toList(), epochs);
      var assignment =
          new WorkerAssignment(
              TIMING, configurations.size(), epochs, List.of(region), routes, List.of());
      simulation
          .getNode(ScriptedEdge.NAME)
          .execute(() -> getEdge().sendAssignment(worker, assignment));
    }
  }

  /** Declares the last snapshot tick a cut, with the digests of each component's last host. */
  void recordCut() {
    WORKERS.forEach(worker -> getEdge().sendMessage(worker, new WorkerCommand.Poll(0, true)));
    simulation.runFor(Duration.ofMillis(5));
    cutTick = CHECKPOINTS.getLastTick(nextTick - 1);
    Map.of(UPSTREAM, upstreamHosts, DOWNSTREAM, downstreamHosts)
        .forEach(
            (streamId, hosts) ->
                cutDigests.put(
                    streamId,
                    requireNonNull(
                        requireNonNull(getEdge().statuses.get(hosts.getLast()))
                            .findDigest(streamId, cutTick))));
    sendAssignments();
    getEdge().discardInputsBefore(cutTick + 1);
    runTicks(1);
  }

  private ComponentPlan createPlan(int streamId, List<String> hosts, List<Revision> revisions) {
    var baseSnapshot =
        cutTick == 0
            ? null
            : new TransferMessage.Selector(streamId, cutTick, cutTick, cutDigests.get(streamId));
    return new ComponentPlan(
        streamId,
        List.copyOf(hosts),
        List.of(),
        null,
        true,
        revisions,
        cutTick,
        baseSnapshot,
        List.of(),
        0,
        0,
        null);
  }

  private static WorkerAssignment.RegionPlan createRegionPlan(
      List<ComponentPlan> plans, List<Epoch> epochs) {
    List<WorkerAssignment.FragmentPlan> fragments = new ArrayList<>();
    for (int index = 0; index < epochs.size(); index++) {
      long endEpoch = index + 1 < epochs.size() ? epochs.get(index + 1).number() : Long.MAX_VALUE;
      for (ComponentPlan plan : plans) {
        fragments.add(
            new WorkerAssignment.FragmentPlan(
                epochs.get(index).number(), endEpoch, 0, List.of(plan.streamId())));
      }
    }
    var preparations =
        epochs.stream()
            .filter(epoch -> epoch.activationTick() == Epoch.NOT_ACTIVATED)
            .map(
                epoch ->
                    new WorkerAssignment.Preparation(
                        epoch.number(), List.of(ScriptedEdge.GROUP), List.of()))
            .toList();
    return new WorkerAssignment.RegionPlan(
        ScriptedEdge.GROUP, CHECKPOINTS, 0, plans, fragments, preparations, List.of());
  }

  void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      long tick = nextTick++;
      Epoch epoch = findEpoch(tick);
      simulation.getNode(ScriptedEdge.NAME).execute(() -> getEdge().publishInput(tick, epoch));
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  /** Checks that downstream has an output for every tick, equal to the sequential interpreter's. */
  void assertSequentialOutputs() {
    List<String> expected = new ArrayList<>();
    Deque<Configuration> pending = new ArrayDeque<>(configurations);
    try (Interpreter interpreter = new Interpreter(_ -> ComponentCode.getBuiltIn())) {
      for (long tick = FIRST_TICK; tick < nextTick; tick++) {
        if (!pending.isEmpty() && pending.getFirst().epoch().activationTick() == tick) {
          interpreter.switchNetwork(createNetwork(pending.removeFirst()));
        }
        byte[] input = ScriptedEdge.createInput(tick);
        interpreter.runTick(tick, _ -> input, (_, _) -> false);
        expected.add(HexFormat.of().formatHex(interpreter.getOutput("downstream").copyPayload()));
      }
    }
    List<ScriptedEdge.Output> actual = getEdge().getOutputs(DOWNSTREAM);
    assertThat(actual.size()).as("output count").isEqualTo(expected.size());
    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index).payloadHex())
          .as("output %d", index)
          .isEqualTo(expected.get(index));
    }
  }

  private Epoch findEpoch(long tick) {
    return configurations.reversed().stream()
        .map(Configuration::epoch)
        .filter(epoch -> epoch.activationTick() <= tick)
        .findFirst()
        .orElseThrow();
  }

  private ScriptedEdge createEdge(Environment environment) {
    edge = new ScriptedEdge(environment);
    return edge;
  }

  private static List<Revision> createRevisions(
      List<Configuration> retained,
      Function<Configuration, ComponentDefinition> definitions,
      int inputStreamId) {
    return retained.stream()
        .map(
            each ->
                new Revision(
                    each.epoch().number(), definitions.apply(each), List.of(inputStreamId)))
        .toList();
  }

  private static Network createNetwork(Configuration configuration) {
    return new Network(
        TIMING,
        List.of(new SubstationSpec("substation", "downstream", null)),
        List.of(
            new ComponentSpec(configuration.upstream(), 1, List.of()),
            new ComponentSpec(configuration.downstream(), 1, List.of())));
  }
}
