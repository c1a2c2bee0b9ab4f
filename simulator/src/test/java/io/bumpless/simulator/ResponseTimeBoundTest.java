package io.bumpless.simulator;

import static io.bumpless.model.plan.Fragments.HOP_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CriticalPath;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the analysis with production workers whose steps take their declared time. */
@Tag("slow")
class ResponseTimeBoundTest {
  /**
   * Workers hold frames within the input wait, which a tick that is sealed early can afford. So the
   * wait ends before every seal, as in the worst case, and 60 ms of the deadline follow it.
   */
  private static final Timing TIMING = new Timing(20, 60_500, 500);

  private static final int GRAPH_COUNT = 200;
  private static final int LONG_WAIT_GRAPH_COUNT = 60;
  private static final int MAX_BACKLOG_TICKS = 4;
  private static final long TURN_NS = 5_000;

  /** With the turns at both ends, a hop takes at most the 0.2 ms that the analysis allows. */
  private static final SimulatedNetwork.Conditions HOPS =
      new SimulatedNetwork.Conditions(150_000, 190_000, 0, 0);

  private record Cycle(String substation, long tick) {}

  /** The admitted path of a graph, and its simulated cycles that have a command. */
  private record Run(
      CriticalPath path,
      List<CycleResult> results,
      SortedMap<Long, Long> sealedTimesUs,
      Map<Cycle, Long> readyTimesUs) {

    /**
     * A tick that is sealed early gains nothing while it queues behind one that was sealed late.
     */
    long findSealedUs(long tick) {
      return Collections.max(sealedTimesUs.subMap(tick - MAX_BACKLOG_TICKS, tick + 1).values());
    }
  }

  @Test
  void noCycleExceedsItsBoundAndTheMedianBoundIsTight() {
    double[] ratios =
        IntStream.range(0, GRAPH_COUNT)
            .mapToDouble(ResponseTimeBoundTest::compareBound)
            .sorted()
            .toArray();

    assertThat(ratios[GRAPH_COUNT / 2]).isLessThanOrEqualTo(1.1);
  }

  /**
   * A gateway holds a command while others are pending, as when a tick that has waited for a
   * missing input overlaps one that was sealed at once. Only the former are shifted to their seal,
   * because workers hold frames within the input wait.
   */
  @Test
  void noCommandArrivesAfterItsBoundWithALongInputWait() {
    Timing timing = NetworkGenerator.TIMING;
    long holdEndUs = timing.computeCommandHoldEndUs() + HOP_US;
    for (int seed = 0; seed < LONG_WAIT_GRAPH_COUNT; seed++) {
      Run run = runGraph(seed, timing);
      long boundUs = run.path().deliveredUs();
      for (CycleResult result : run.results()) {
        boolean hasWaited =
            requireNonNull(run.sealedTimesUs().get(result.tick())) >= timing.inputWaitUs();
        long shiftedUs =
            hasWaited ? run.findSealedUs(result.tick()) + boundUs - run.path().sealedUs() : boundUs;
        // A cycle that is sealed before its bound can be held, although the bound is too late for
        // that.
        assertThat(requireNonNull(result.command()).receivedUs())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(boundUs)
            .isLessThanOrEqualTo(boundUs < holdEndUs ? shiftedUs : Math.max(shiftedUs, holdEndUs));
      }
    }
  }

  /** Returns the bound after sealing, as a multiple of the worst simulated cycle after sealing. */
  private static double compareBound(int seed) {
    Run run = runGraph(seed, TIMING);
    long worstUs = 0;
    for (CycleResult result : run.results()) {
      // Whether a gateway holds a command depends on the time in the tick, so that is apart.
      long unheldUs =
          requireNonNull(run.readyTimesUs().get(new Cycle(result.substation(), result.tick())))
              + HOP_US;
      assertThat(requireNonNull(result.command()).receivedUs())
          .as("seed %d", seed)
          .isLessThanOrEqualTo(unheldUs + TIMING.computeMaxCommandHoldUs());
      worstUs = Math.max(worstUs, unheldUs - run.findSealedUs(result.tick()));
    }
    long boundUs = run.path().deliveredUs() - run.path().holdUs() - run.path().sealedUs();
    assertThat(worstUs).as("seed %d", seed).isBetween(1L, boundUs);
    return (double) boundUs / worstUs;
  }

  /** Runs a random graph, and crashes a worker half way. */
  private static Run runGraph(int seed, Timing timing) {
    Random random = new Random(seed);
    int workerCount = 3 * random.nextInt(3, 8);
    long linkDelayUs = 1_000L * random.nextInt(5);
    Topology topology = SimulatedCluster.createTopology(3, workerCount, 3, linkDelayUs);
    Network graph = IrregularNetworks.createNetwork(random);
    Network network = new Network(timing, graph.substations(), graph.components());

    Simulation simulation = new Simulation(seed);
    simulation.getNetwork().setConditions(HOPS);
    SimulatedCluster cluster = new SimulatedCluster(simulation, topology);
    SubstationFeed feed =
        new SubstationFeed(simulation, topology.getNames(NodeRole.GATEWAY), timing);
    for (Topology.Node node : topology.nodes()) {
      simulation.getNode(node.name()).setStepTimeFactor(1);
      simulation.getNode(node.name()).setTurnNs(TURN_NS);
    }
    SortedMap<Long, Long> sealedTimesUs = recordSealedTimes(simulation, linkDelayUs);
    new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation)).applyNetwork(network);
    simulation.runFor(Duration.ofMillis(500));

    long firstTick = timing.getTickAt(simulation.getUnixUs()) + 1;
    simulation.runFor(Duration.ofMillis(400));
    simulation.getNode("worker-" + random.nextInt(6)).crash();
    simulation.runFor(Duration.ofMillis(400));
    feed.drainCycles();

    List<CycleResult> results =
        feed.getResults().values().stream()
            .filter(result -> result.tick() >= firstTick && result.command() != null)
            .toList();
    assertThat(results).isNotEmpty();
    return new Run(
        computePath(topology, network),
        results,
        sealedTimesUs,
        readCommandTimesUs(simulation, topology));
  }

  /** Placement is deterministic, so this is the bound that admitted the network. */
  private static CriticalPath computePath(Topology topology, Network network) {
    List<Mode.Task> tasks =
        network.components().stream().map(spec -> new Mode.Task(spec, List.of(), 0, "")).toList();
    Mode mode = new Mode(network.timing(), network.substations(), tasks);
    return requireNonNull(Placement.planInitialNetwork(topology, mode).admission().criticalPath());
  }

  /** Returns when, from the start of its tick, the first gateway had each command's quorum. */
  private static Map<Cycle, Long> readCommandTimesUs(Simulation simulation, Topology topology) {
    Map<Cycle, Long> timesUs = new HashMap<>();
    long originUs = simulation.getUnixUs() - simulation.getNowNs() / 1000;
    for (String gateway : topology.getNames(NodeRole.GATEWAY)) {
      Tracer tracer = simulation.getNode(gateway).getTracer();
      tracer.readEvents(
          tracer.getFirstIndex(),
          tracer.publishEvents(),
          (kind, _, tick, substation, timeNs) -> {
            if (kind == EventKind.COMMAND_SENT) {
              long timeUs = originUs + timeNs / 1000 - TIMING.getStartUs(tick);
              timesUs.merge(new Cycle(substation, tick), timeUs, Math::min);
            }
          });
    }
    return timesUs;
  }

  /** Returns a map that gets, by tick, the time at which the last gateway starts to publish it. */
  private static SortedMap<Long, Long> recordSealedTimes(Simulation simulation, long linkDelayUs) {
    SortedMap<Long, Long> sealedTimesUs = new TreeMap<>();
    Map<String, Long> lastTicksByGateway = new HashMap<>();
    var _ =
        simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, message) -> {
                  // Sealing takes at least one link delay, and can end just after the next tick
                  // starts.
                  long tick = TIMING.getTickAt(simulation.getUnixUs() - linkDelayUs);
                  if (message instanceof StreamMessage.Entries
                      && sender.startsWith("gateway")
                      && !Objects.equals(lastTicksByGateway.put(sender, tick), tick)) {
                    sealedTimesUs.put(tick, simulation.getUnixUs() - TIMING.getStartUs(tick));
                  }
                  return true;
                });
    return sealedTimesUs;
  }
}
