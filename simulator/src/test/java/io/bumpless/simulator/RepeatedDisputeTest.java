package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One worker repeatedly computes from a corrupt input while a second is dead. Its copies must not
 * count alone while the healthy replicas recompute.
 */
class RepeatedDisputeTest {
  private static final String WRONG_WORKER = "worker-0";
  private static final String DEAD_WORKER = "worker-1";
  private static final List<String> SUBSTATIONS = List.of("s0", "s1", "s2");
  private static final int COMPONENT_COUNT = 9;
  private static final int CORRUPTION_COUNT = 7;
  private static final long SNAPSHOT_DELAY_NS = 1_000_000_000;

  private final Map<String, Long> delayEndNsByWorker = new HashMap<>();
  private boolean isCorruptionDue;

  /** Set {@code seedCount} to run further ones. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.concat(
        LongStream.of(7, 14, 101, 107),
        LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 0)));
  }

  /** With odd seeds, a healthy worker takes a second to find a snapshot after a dispute. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noCommandIsWrong(long seed) {
    Simulation simulation = new Simulation(seed);
    // The first values of Random are similar for consecutive seeds.
    Random random = new Random(seed * 7919);
    simulation.getNetwork().addFilter(this::corruptInput);
    simulation
        .getNetwork()
        .addFilter(
            new AssignmentFilter()
                .observeWorkers(
                    (worker, assignment) -> startDelay(worker, assignment, simulation.getNowNs())));
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) ->
                !isSnapshotDelayed(receiver, message, simulation.getNowNs()) || seed % 2 == 0);
    int workerCount = seed % 3 == 0 ? 4 : 3;
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, workerCount);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    operator.applyNetwork(createNetwork(random, workerCount));
    simulation.runFor(Duration.ofMillis(random.nextInt(500, 12_000)));

    simulation.getNode(DEAD_WORKER).crash();
    for (int index = 0; index < CORRUPTION_COUNT; index++) {
      isCorruptionDue = true;
      simulation.runFor(Duration.ofMillis(random.nextInt(1_500, 5_500)));
    }
    simulation.getNode(DEAD_WORKER).start();
    simulation.runFor(Duration.ofSeconds(15));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    // About one unlisted seed in forty has no dispute, and so tests nothing.
    assertThat(delayEndNsByWorker).as("healthy workers with a dispute").isNotEmpty();
  }

  /** Creates a random acyclic graph, whose last components produce the commands. */
  private static Network createNetwork(Random random, int workerCount) {
    List<ComponentSpec> components = new ArrayList<>();
    for (int index = 0; index < COMPONENT_COUNT; index++) {
      String thirdHost = "worker-" + random.nextInt(2, workerCount);
      List<String> hosts = new ArrayList<>(List.of(WRONG_WORKER, DEAD_WORKER, thirdHost));
      Collections.shuffle(hosts, random);
      List<String> inputs = index == 0 ? SUBSTATIONS : chooseInputs(random, index);
      components.add(new ComponentSpec(createProbe("c" + index, inputs), hosts.size(), hosts));
    }
    List<SubstationSpec> substations = new ArrayList<>();
    int producerIndex = COMPONENT_COUNT - SUBSTATIONS.size();
    for (String name : SUBSTATIONS) {
      substations.add(new SubstationSpec(name, "c" + producerIndex++, "group"));
    }
    return new Network(NetworkGenerator.TIMING, substations, components);
  }

  private static List<String> chooseInputs(Random random, int producerCount) {
    return Stream.of("c" + random.nextInt(producerCount), "c" + random.nextInt(producerCount))
        .distinct()
        .sorted()
        .toList();
  }

  private static ComponentDefinition createProbe(String name, List<String> inputs) {
    return new ComponentDefinition(
        name,
        "probe",
        null,
        "1",
        inputs,
        List.of(),
        10,
        new TreeMap<>(),
        ComponentDefinition.FailedInputPolicy.FAIL,
        false);
  }

  private boolean corruptInput(String sender, String receiver, Message message) {
    if (isCorruptionDue
        && sender.startsWith("gateway")
        && receiver.equals(WRONG_WORKER)
        && message instanceof StreamMessage.Entries(byte[] batch, _)) {
      batch[batch.length - 1] ^= 1;
      isCorruptionDue = false;
    }
    return true;
  }

  /** A dispute starts a delay, unless the previous one has just ended. */
  private void startDelay(String worker, WorkerAssignment assignment, long nowNs) {
    if (assignment.regions().stream()
            .flatMap(region -> region.components().stream())
            .anyMatch(plan -> plan.getHaltTick() != Long.MAX_VALUE && plan.restartGeneration() != 0)
        && !worker.equals(WRONG_WORKER)
        && nowNs > getDelayEndNs(worker) + SNAPSHOT_DELAY_NS) {
      delayEndNsByWorker.put(worker, nowNs + SNAPSHOT_DELAY_NS);
    }
  }

  private boolean isSnapshotDelayed(String receiver, Message message, long nowNs) {
    return message instanceof TransferMessage.Reply && nowNs < getDelayEndNs(receiver);
  }

  private long getDelayEndNs(String worker) {
    return delayEndNsByWorker.getOrDefault(worker, Long.MIN_VALUE);
  }
}
